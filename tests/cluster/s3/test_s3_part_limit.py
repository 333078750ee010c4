"""A multipart upload with the greatest number of parts."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import MIB, CommandLine, generate_bytes
from s3_gateway import Gateway

PART_COUNT = 10_000
PART_SIZE = 5 * MIB


@pytest.mark.long
def test_upload_of_10000_parts_needs_only_the_quota_of_its_object(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("team", "add", "team", "--client-config", tmp_path / "team.toml")
    cluster.run_command("team", "quota", "team", f"--bytes={(PART_COUNT + 1) * PART_SIZE}")
    team, content = CommandLine(tmp_path / "team.toml"), generate_bytes(PART_SIZE)
    team.write_file("/team/source", content)
    with Gateway(team) as gateway, ThreadPoolExecutor(16) as executor:
        s3, upload = gateway.create_client(), {"Bucket": "team", "Key": "key"}
        upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]

        def copy_part(number):
            """A copy stores no bytes."""
            status, body = gateway.send_request(
                "PUT", f"/team/key?partNumber={number}&uploadId={upload['UploadId']}", b"",
                {"x-amz-copy-source": "/team/source"})
            assert status == 200, body
            return {"PartNumber": number, "ETag": re.search("[0-9a-f]{32}(-1)?", body.decode())[0]}

        parts = list(executor.map(copy_part, range(1, PART_COUNT + 1)))
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})

        last_part = s3.get_object(Bucket="team", Key="key", PartNumber=PART_COUNT)
        assert (last_part["PartsCount"], last_part["Body"].read()) == (PART_COUNT, content)
    [usage] = team.get_report("team", "list")
    assert (usage["used_bytes"], usage["used_files"], usage["trash_bytes"]) == (
        (PART_COUNT + 1) * PART_SIZE, 2, 0)
