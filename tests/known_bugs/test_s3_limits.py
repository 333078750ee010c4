"""Limits of the S3 gateway (docs/s3.md)."""

import os

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import MIB, wait_until
from mounts import pause_process
from s3_gateway import Gateway, read_response
from test_older_levels import (list_directory_keys_during_deletes, start_released_cluster,
                               start_upgraded_cluster)
from test_s3_interleavings import advance_until, recreate_directory_during_delete, upgrade_followers
from test_s3_races import count_undone_requests

pytestmark = pytest.mark.known_bug

# The time for which an expected failure tries to win a race.
RACE_SECONDS = 10


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_listing_by_masters_of_0_2_0_has_only_keys_that_were_put(cluster):
    start_released_cluster(cluster, "0.2.0")
    with Gateway(cluster) as gateway:
        directory_keys = list_directory_keys_during_deletes(gateway, 100)
    check_promise(not directory_keys, f"listed keys that were never put: {directory_keys}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_abandoned_request_under_masters_of_0_2_0_undoes_no_later_one(cluster):
    start_released_cluster(cluster, "0.2.0")
    with Gateway(cluster) as gateway:
        undone_count = count_undone_requests(cluster, gateway, "/bucket/key/", "DELETE",
                                             has_entry=False, step_microseconds=10)
    check_promise(undone_count == 0, f"abandoned deletes undid puts: undone_count={undone_count}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_purge_at_level_1_does_not_decrease_last_modified(cluster, tmp_path):
    start_upgraded_cluster(cluster, "0.1.0")
    key = {"Bucket": "bucket", "Key": "key"}
    (tmp_path / "old").write_bytes(b"second")
    os.utime(tmp_path / "old", (1e9, 1e9))
    cluster.write_file("/bucket/key", b"first")
    with Gateway(cluster) as gateway:
        s3 = gateway.create_client()
        first_time = s3.head_object(**key)["LastModified"]

        cluster.run_command("put", "--overwrite", tmp_path / "old", "/bucket/key")
        cluster.run_command("trash", "purge", "/bucket")

        second_time = s3.head_object(**key)["LastModified"]
    check_promise(second_time >= first_time,
                  f"Last-Modified went from {first_time} to {second_time}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_part_of_a_killed_gateway_at_level_1_holds_no_quota(cluster, tmp_path):
    start_upgraded_cluster(cluster, "0.1.0")
    cluster.run_command("team", "add", "team", "--client-config", tmp_path / "team")
    cluster.run_command("team", "quota", "team", "--bytes=10MiB")
    with Gateway(cluster) as gateway:
        upload = gateway.create_client().create_multipart_upload(Bucket="team", Key="key")
        target, content = f"/team/key?partNumber=1&uploadId={upload['UploadId']}", bytes(8 * MIB)
        killed_gateway = Gateway(cluster)
        try:
            connection = killed_gateway.start_request("PUT", target, None,
                                                      {"Content-Length": str(len(content))})
            connection.send(content[:6 * MIB])
            wait_until(lambda: cluster.get_report("uploads", "list", "/team")[0]["size"] > 2 * MIB)
        finally:
            killed_gateway.process.kill()
            killed_gateway.process.wait()
        status = gateway.send_request("PUT", target, content)[0]
    assert status in (200, 403, 503)
    check_promise(status != 403, "the part of a killed gateway holds the quota")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_delete_under_masters_of_0_2_0_keeps_a_later_directory(cluster):
    start_released_cluster(cluster, "0.2.0")
    check_promise(recreate_directory_during_delete(cluster) == ["directory"],
                  "the delete removed a directory that was made after it had emptied another")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_delete_keeps_a_later_directory_after_a_failover_from_0_2_0(cluster):
    start_released_cluster(cluster, "0.2.0")
    upgrade_followers(cluster)
    with Gateway(cluster) as gateway:
        assert gateway.send_request("PUT", "/bucket/directory/key", b"")[0] == 200
        with pause_process(gateway.process):
            connection = gateway.start_request("DELETE", "/bucket/directory/key")
            advance_until(cluster, lambda: cluster.get_report("trash", "list", "/bucket"), gateway)
            cluster.signal_nodes(name=cluster.get_leader().name)
            # The new leader can already have pruned the directory.
            cluster.try_command("rm", "-r", "/bucket/directory")
            cluster.run_command("mkdir", "/bucket/directory")
        assert read_response(connection)[0] == 204
    check_promise(cluster.list_names("/bucket") == ["directory"],
                  "the delete removed a directory that was made after the failover")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_recreated_bucket_has_no_multipart_upload(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    with Gateway(cluster) as gateway:
        s3 = gateway.create_client()
        s3.create_bucket(Bucket="bucket")
        s3.create_multipart_upload(Bucket="bucket", Key="key")

        s3.delete_bucket(Bucket="bucket")
        s3.create_bucket(Bucket="bucket")

        uploads = s3.list_multipart_uploads(Bucket="bucket").get("Uploads")
    check_promise(not uploads, f"a new bucket lists multipart uploads: {uploads}")
