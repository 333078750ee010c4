"""Limits of the S3 gateway, mostly on clusters below feature level 3 (docs/s3.md)."""

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import BINARY
from s3_gateway import Gateway
from test_upgrade import get_release_binary

pytestmark = pytest.mark.known_bug

RACE_SECONDS = 10


def start_upgraded_cluster(cluster, release):
    """Starts the current binary at the feature level of `release`, with a directory /bucket."""
    cluster.program = [get_release_binary(release)]
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("mkdir", "/bucket")
    cluster.stop_nodes()
    cluster.program = [BINARY]
    cluster.start_nodes()


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_listing_at_level_2_has_only_keys_that_were_put(cluster):
    start_upgraded_cluster(cluster, "0.2.0")
    directory_keys = []

    def put_and_delete():
        while time.monotonic() < deadline and not directory_keys:
            assert gateway.send_request("PUT", "/bucket/a/b/object")[0] == 200
            assert gateway.send_request("DELETE", "/bucket/a/b/object")[0] == 204

    with Gateway(cluster) as gateway, ThreadPoolExecutor(1) as executor:
        deadline = time.monotonic() + RACE_SECONDS
        writer = executor.submit(put_and_delete)
        while not writer.done():
            status, body = gateway.send_request("GET", "/bucket?list-type=2")
            assert status == 200, body
            directory_keys += re.findall(rb"<Key>([^<]*/)</Key>", body)
        writer.result()
    check_promise(not directory_keys, f"listed keys that were never put: {set(directory_keys)}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_replacement_at_level_1_does_not_decrease_last_modified(cluster, tmp_path):
    start_upgraded_cluster(cluster, "0.1.0")
    key = {"Bucket": "bucket", "Key": "key"}
    (tmp_path / "old").write_bytes(b"second")
    os.utime(tmp_path / "old", (1e9, 1e9))
    cluster.write_file("/bucket/key", b"first")
    with Gateway(cluster) as gateway:
        s3 = gateway.create_client()
        first_time = s3.head_object(**key)["LastModified"]

        cluster.run_command("put", "--overwrite", tmp_path / "old", "/bucket/key")

        second_time = s3.head_object(**key)["LastModified"]
    check_promise(second_time >= first_time,
                  f"Last-Modified went from {first_time} to {second_time}")
