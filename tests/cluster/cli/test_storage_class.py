"""The command and the S3 headers of storage classes, in a cluster that is too small for cold."""

import pytest

from local_cluster import MIB, generate_bytes


def test_rule_is_inherited_until_it_is_removed(shared_cluster, directory):
    shared_cluster.write_file(f"{directory}/file", b"x")
    output = shared_cluster.run_command("storage-class", directory, "standard")
    assert output.decode() == f"standard (set on {directory})\n"
    assert shared_cluster.get_report("storage-class", f"{directory}/file") == {
        "path": f"{directory}/file", "class": "standard", "after_seconds": 0, "set_on": directory}
    output = shared_cluster.run_command("storage-class", directory, "inherit")
    assert output == b"standard (default)\n"


@pytest.mark.parametrize("name, arguments, message", [
    ("", ["warm"], "must be standard, cold or inherit"),
    ("", ["standard", "--after=1d"], "--after needs the class cold"),
    ("", ["--after=1d"], "--after needs the class cold"),
    ("/file", ["standard"], "not a directory"),
    ("/absent", [], "no such file")])
def test_invalid_request_is_refused(shared_cluster, directory, name, arguments, message):
    shared_cluster.write_file(f"{directory}/file", b"x")
    result = shared_cluster.try_command("storage-class", directory + name, *arguments)
    assert result.returncode != 0 and message in result.stderr.decode()


def test_stat_and_du_count_three_copies_without_holes(shared_cluster, directory):
    shared_cluster.write_file(f"{directory}/file", generate_bytes(3 * MIB))
    shared_cluster.run_command("truncate", f"{directory}/file", "--size=5MiB")
    expected = {"size": 5 * MIB, "standard_bytes": 3 * MIB, "cold_bytes": 0, "disk_bytes": 9 * MIB}
    report = shared_cluster.get_report("stat", f"{directory}/file")
    assert report.items() >= {**expected, "storage_class": "standard"}.items()
    assert shared_cluster.get_report("du", "--stored", directory).items() >= expected.items()


def test_s3_accepts_a_class_and_reports_the_stored_one(s3, bucket, expect_error):
    s3.put_object(Bucket=bucket, Key="put", Body=b"x", StorageClass="GLACIER")
    for key in ("copy", "put"):
        s3.copy_object(Bucket=bucket, Key=key, CopySource=f"{bucket}/put",
                       StorageClass="STANDARD_IA")
    target = {"Bucket": bucket, "Key": "parts"}
    target["UploadId"] = s3.create_multipart_upload(**target, StorageClass="GLACIER_IR")["UploadId"]
    etag = s3.upload_part(**target, PartNumber=1, Body=b"x")["ETag"]
    s3.complete_multipart_upload(**target,
                                 MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    objects = s3.list_objects_v2(Bucket=bucket)["Contents"]
    assert [entry["StorageClass"] for entry in objects] == ["STANDARD"] * 3
    assert "StorageClass" not in s3.head_object(Bucket=bucket, Key="put")
    with expect_error("InvalidStorageClass"):
        s3.put_object(Bucket=bucket, Key="other", Body=b"x", StorageClass="WARM")
