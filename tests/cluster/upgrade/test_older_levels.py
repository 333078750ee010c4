"""Answers that the log of feature level 1 or 2 cannot give alone."""

import os
import re
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import BINARY, COMMAND_TIMEOUT_SECONDS, MIB, wait_until
from mounts import run_mount
from s3_gateway import Gateway, read_response
from stored_cluster import RELEASE_LEVELS
from test_upgrade import get_release_binary
from traced_commands import TracedCommands

pytestmark = pytest.mark.upgrade


def start_released_cluster(cluster, release):
    """Starts the servers of `release` with a directory /bucket, and selects the current client."""
    cluster.program = [get_release_binary(release)]
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("mkdir", "/bucket")
    cluster.program = [BINARY]


def start_upgraded_cluster(cluster, release):
    """Starts the current binary at the feature level of `release`, with a directory /bucket."""
    start_released_cluster(cluster, release)
    cluster.stop_nodes()
    cluster.start_nodes()


def list_directory_keys_during_deletes(gateway, round_count):
    """Returns the keys ending in "/" that listings and HEAD show, although none is put."""
    directory_keys = set()

    def put_and_delete():
        for _ in range(round_count):
            assert gateway.send_request("PUT", "/bucket/a/b/object")[0] == 200
            assert gateway.send_request("DELETE", "/bucket/a/b/object")[0] == 204

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(put_and_delete)
        while not writer.done():
            for query in "", "&prefix=a%2Fb%2F":
                status, body = gateway.send_request("GET", "/bucket?list-type=2" + query)
                assert status == 200, body
                directory_keys.update(re.findall(rb"<Key>([^<]*/)</Key>", body))
            if gateway.send_request("HEAD", "/bucket/a/b/")[0] != 404:
                directory_keys.add(b"HEAD a/b/")
        writer.result()
    return directory_keys


def test_status_claims_no_readable_data_under_a_leader_of_0_1_0(cluster):
    start_released_cluster(cluster, "0.1.0")
    cluster.write_file("/bucket/file", b"content")
    cluster.signal_nodes(role="chunkserver")

    def find_report_without_live_servers():
        report = cluster.get_report("status")
        return (report["chunkservers"]["live"] == 0 and report["chunks"]["under_replicated"] > 0
                and report)

    safety = wait_until(find_report_without_live_servers)["safety"]
    assert (safety["is_all_data_readable"], safety["tolerated_rack_failures"]) == (False, 0)


@pytest.mark.parametrize("release", RELEASE_LEVELS)
def test_listing_has_only_keys_that_were_put(cluster, release):
    start_upgraded_cluster(cluster, release)
    with Gateway(cluster) as gateway:
        assert list_directory_keys_during_deletes(gateway, 100) == set()
    assert cluster.list_names("/bucket") == []


def test_abandoned_delete_at_level_2_keeps_a_newer_object(cluster):
    start_upgraded_cluster(cluster, "0.2.0")
    target = "/bucket/key"
    with Gateway(cluster) as gateway, Gateway(cluster) as paused_gateway:
        # Some pauses fall between the check of the connection and the removal.
        for delay_microseconds in range(0, 2000, 20):
            connection = paused_gateway.start_request("DELETE", target)
            time.sleep(delay_microseconds / 1e6)
            paused_gateway.process.send_signal(signal.SIGSTOP)
            try:
                connection.sock.shutdown(socket.SHUT_WR)
                assert gateway.send_request("PUT", target, b"")[0] == 200
            finally:
                paused_gateway.process.send_signal(signal.SIGCONT)
            read_response(connection)
            assert gateway.send_request("HEAD", target)[0] == 200


def test_replacement_at_level_1_does_not_decrease_last_modified(cluster, tmp_path):
    start_upgraded_cluster(cluster, "0.1.0")
    key = {"Bucket": "bucket", "Key": "key"}
    (tmp_path / "old").write_bytes(b"old")
    os.utime(tmp_path / "old", (1e9, 1e9))
    cluster.run_command("put", tmp_path / "old", "/bucket/old")
    cluster.write_file("/bucket/key", b"first")
    with Gateway(cluster) as gateway:
        s3 = gateway.create_client()
        times = [s3.head_object(**key)["LastModified"]]
        for command in (("put", "--overwrite", tmp_path / "old", "/bucket/key"),
                        ("mv", "--overwrite", "/bucket/old", "/bucket/key")):
            cluster.run_command(*command)
            [entry] = s3.list_objects_v2(Bucket="bucket", Prefix="key")["Contents"]
            times += [s3.head_object(**key)["LastModified"],
                      s3.get_object(**key)["LastModified"],
                      entry["LastModified"].replace(microsecond=0)]
    assert times == sorted(times)


def test_put_detects_an_edit_of_a_source_without_a_change_time(cluster, tmp_path):
    start_upgraded_cluster(cluster, "0.1.0")
    with (run_mount(cluster, tmp_path / "mount") as mount,
          TracedCommands(cluster, tmp_path / "trace") as commands):
        source = mount / "source"

        def edit_source(byte):
            with open(source, "r+b") as file:
                file.write(byte * 12 * MIB)
            os.utime(source, (1e9, 1e9))

        source.touch()
        edit_source(b"1")
        with commands.suspend_command("pread64", 2, [], "put", source, "/copy", traced_path=source,
                                      stderr=subprocess.PIPE) as upload:
            edit_source(b"2")
        error = upload.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[1]

    assert upload.returncode == 1 and b"changed during the upload" in error


def test_overwrite_at_level_2_recreates_no_purged_directory_path(cluster):
    start_upgraded_cluster(cluster, "0.2.0")

    def purge_directory():
        cluster.run_command("mkdir", "/bucket/name")
        cluster.run_command("rm", "--purge", "/bucket/name")

    def delete_key(key):
        assert gateway.send_request("PUT", f"/bucket/{key}", b"")[0] == 200
        assert gateway.send_request("DELETE", f"/bucket/{key}")[0] == 204

    def run_upload(path, apply_removal):
        with cluster.start_command("put", "-p", "--overwrite", "-", path,
                                   stdin=subprocess.PIPE) as put:
            # This exceeds the capacity of the pipe, and `put` reads only after its lookup.
            put.stdin.write(bytes(4 * MIB))
            apply_removal()
        return put.returncode, cluster.list_names("/bucket")

    with Gateway(cluster) as gateway:
        assert run_upload("/bucket/name", purge_directory) == (1, [])
        assert run_upload("/bucket/name/file", purge_directory) == (1, [])
        assert run_upload("/bucket/name", lambda: delete_key("name/")) == (1, [])
        assert run_upload("/bucket/name/file", lambda: delete_key("name/other")) == (0, ["name"])
