"""The audit log under a flood of refusals and on a full disk."""

import os

from local_cluster import KIB, CommandLine
from s3_gateway import Gateway

SMALL_CLUSTER = ("--racks=3", "--chunkservers-per-rack=1")


def test_refusals_of_a_read_only_key_take_bounded_space(cluster, tmp_path):
    cluster.start_nodes(*SMALL_CLUSTER)
    cluster.run_command("team", "add", "team", "--client-config", tmp_path / "team.toml")
    cluster.run_command("team", "key", "create", "team", "--read-only",
                        "--client-config", tmp_path / "reader.toml")
    keys = [{"Key": f"{index}/" + "/".join(["x" * 200] * 4)} for index in range(1000)]

    with Gateway(CommandLine(tmp_path / "reader.toml")) as gateway:
        result = gateway.create_client().delete_objects(Bucket="team", Delete={"Objects": keys})

    assert {error["Code"] for error in result["Errors"]} == {"AccessDenied"}
    text = "".join(path.read_text() for path in (cluster.directory / "audit").iterdir())
    assert "read-only" in text and len(text) < 400 * KIB


def test_record_goes_to_the_process_log_if_its_file_is_full(cluster):
    audit_directory = cluster.directory / "audit"
    audit_directory.mkdir(parents=True)
    for index in (1, 2, 3):
        (audit_directory / f"master{index}.log").symlink_to("/dev/full")
    cluster.start_nodes(*SMALL_CLUSTER)
    cluster.write_file("/purged-file", b"content")

    cluster.run_command("rm", "--purge", "/purged-file")

    assert any("/purged-file" in path.read_text()
               for path in (cluster.directory / "logs").glob("master*"))


def test_abort_of_an_upload_is_recorded(cluster):
    cluster.start_nodes(*SMALL_CLUSTER)
    cluster.run_command("mkdir", "/bucket")
    with Gateway(cluster) as gateway:
        gateway.create_client().create_multipart_upload(Bucket="bucket", Key="key")

    cluster.run_command("uploads", "abort", "/bucket/key")

    assert any("DiscardStagingFiles" in path.read_text()
               for path in (cluster.directory / "audit").iterdir())


def test_truncation_on_a_mount_is_recorded_with_its_path(shared_cluster, directory, mount):
    shared_cluster.write_file(f"{directory}/file", b"content")

    os.truncate(mount / "file", 1)

    assert any("operation=Truncate" in line and f"{directory}/file" in line
               for path in (shared_cluster.directory / "audit").iterdir()
               for line in path.read_text().splitlines())
