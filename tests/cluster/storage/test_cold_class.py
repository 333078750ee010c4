"""Conversions between the storage classes, and every interface on cold files."""

import json
import signal
from pathlib import Path

import pytest

from local_cluster import MIB, generate_bytes, wait_until
from monitoring import get_metrics
from mounts import run_mount
from s3_gateway import Gateway
from test_disk_decoder import create_decoder

FILE_BYTES = 12 * MIB


def wait_for_conversion(cluster):
    cluster.run_command("wait-healthy", "--encoded", "--for=0s", "--timeout=3m")


def get_class(cluster, path):
    return cluster.get_report("stat", path)["storage_class"]


def count_replica_files(cluster):
    return sum(len(list(Path(node.data_directory).glob("**/replicas/*")))
               for node in cluster.get_nodes(role="chunkserver"))


@pytest.fixture
def contents(cluster):
    """Starts `cluster` with room for RS(12,6), and returns the two files of the team "archive"."""
    cluster.start_nodes("--racks=10", "--chunkservers-per-rack=2", "--chunk-size=1MiB",
                        settings={"gc.deletion_delay": "1s"})
    cluster.run_command("team", "add", "archive", "--client-config", cluster.directory / "team")
    files = {f"/archive/{name}": generate_bytes(FILE_BYTES, name) for name in "ab"}
    for path, content in files.items():
        cluster.write_file(path, content)
    return files


@pytest.fixture
def cold_contents(cluster, contents):
    cluster.run_command("storage-class", "/archive", "cold")
    wait_for_conversion(cluster)
    return contents


def test_small_cluster_says_what_is_missing(shared_cluster, directory):
    error = shared_cluster.get_error("storage-class", directory, "cold")
    assert "has 3 servers in 3 racks, and needs 12 servers" in error


def test_conversion_frees_half_of_the_space_and_is_reversible(cluster, contents):
    wait_for_conversion(cluster)
    output = cluster.run_command("storage-class", "/archive", "cold", "--after=1h")
    assert output == b"cold after 1h (set on /archive)\n"
    wait_for_conversion(cluster)
    assert get_class(cluster, "/archive/a") == "standard"

    cluster.run_command("storage-class", "/archive", "cold")
    wait_for_conversion(cluster)
    assert get_class(cluster, "/archive/a") == "cold"
    report = cluster.get_report("du", "--stored", "/archive")
    assert (report["cold_bytes"], report["disk_bytes"]) == (2 * FILE_BYTES, 3 * FILE_BYTES)
    wait_until(lambda: count_replica_files(cluster) == 36)
    assert cluster.get_report("status")["cold"]["cold_bytes"] == 2 * FILE_BYTES
    assert b"24MiB with one copy in 2 stripes" in cluster.run_command("status")
    wait_until(lambda: get_metrics(cluster.get_leader().http_address)[
        "rackfs_cluster_cold_bytes"] == 2 * FILE_BYTES)

    cluster.run_command("storage-class", "/archive", "inherit")
    wait_for_conversion(cluster)
    status = cluster.get_report("status")
    assert (status["cold"]["stripes"], status["parity"]["bytes_with_parity"]) == (0, 2 * FILE_BYTES)
    assert cluster.find_underreplicated_chunks(contents) == []
    assert {path: cluster.read_file(path) for path in contents} == contents


def test_conversion_continues_after_a_failover(cluster, contents):
    cluster.run_command("background", "--set=rebalance=0%")
    cluster.run_command("storage-class", "/archive", "cold")
    assert "24MiB to encode" in wait_until(
        lambda: "to encode" in (text := cluster.run_command("status").decode()) and text)
    with cluster.pause_nodes(name=cluster.get_leader().name):
        cluster.run_command("background", "--set=rebalance=100%")
        wait_until(lambda: cluster.get_report("status")["cold"]["stripes"] == 2)
    wait_for_conversion(cluster)
    assert get_class(cluster, "/archive/b") == "cold"


def test_commands_change_cold_files(cluster, cold_contents):
    first, second = cold_contents.values()
    cluster.run_command("snapshot", "/archive", "/snapshot")
    cluster.run_command("concat", "/archive/a", "/archive/b", "/archive/joined")
    cluster.run_command("write", "-", "/archive/a", "--offset=5", stdin=b"new")
    cluster.run_command("append", "-", "/archive/a", stdin=b"end")
    cluster.run_command("truncate", "/archive/joined", "--size", FILE_BYTES + 7)
    cluster.run_command("rm", "/archive/b")
    wait_for_conversion(cluster)
    cluster.run_command("undelete", "/archive/b")
    expected = {"/archive/a": ("mixed", first[:5] + b"new" + first[8:] + b"end"),
                "/archive/b": ("cold", second),
                "/archive/joined": ("cold", first + second[:7]),
                "/snapshot/a": ("cold", first)}
    assert {path: (get_class(cluster, path), cluster.read_file(path))
            for path in expected} == expected
    assert b"parity chunks were read" in cluster.run_command("fsck", "--deep", "/")

    cluster.run_command("mv", "/archive/b", "/moved")
    wait_for_conversion(cluster)
    assert [get_class(cluster, path) for path in ("/moved", "/snapshot/b", "/snapshot/a")] == [
        "standard", "standard", "cold"]


def test_s3_reads_and_reports_cold_objects(cluster, cold_contents):
    with Gateway(cluster) as gateway:
        s3 = gateway.create_client()
        s3.put_object(Bucket="archive", Key="new", Body=b"x", StorageClass="STANDARD_IA")
        s3.copy_object(Bucket="archive", Key="copy", CopySource="archive/a")
        objects = s3.list_objects_v2(Bucket="archive")["Contents"]
        assert {entry["Key"]: entry["StorageClass"] for entry in objects} == {
            "a": "STANDARD_IA", "b": "STANDARD_IA", "copy": "STANDARD_IA", "new": "STANDARD"}
        target = {"Bucket": "archive", "Key": "copy"}
        response = s3.get_object(**target)
        assert response["Body"].read() == cold_contents["/archive/a"]
        for reply in (response, s3.head_object(**target),
                      s3.get_object_attributes(**target, ObjectAttributes=["StorageClass"])):
            assert reply["StorageClass"] == "STANDARD_IA"


def test_mount_reads_and_writes_cold_files(cluster, cold_contents, tmp_path):
    content = cold_contents["/archive/a"]
    with run_mount(cluster, tmp_path / "mount", "--path", "/archive") as mount_point:
        assert (mount_point / "a").read_bytes() == content
        with open(mount_point / "a", "r+b") as file:
            file.write(b"new")
    assert cluster.read_file("/archive/a") == b"new" + content[3:]


def test_sync_copies_cold_files_into_the_class_of_the_destination(cluster, cold_contents):
    report = json.loads(cluster.run_command("sync", "/archive", "/mirror", "--json",
                                            "--destination-config", cluster.config_file))
    assert report["copied_bytes"] == 2 * FILE_BYTES
    wait_for_conversion(cluster)
    assert cluster.read_file("/mirror/a") == cold_contents["/archive/a"]
    assert [get_class(cluster, path) for path in ("/mirror/a", "/archive/a")] == [
        "standard", "cold"]


def test_files_survive_six_servers_by_the_documented_formats(cluster, cold_contents):
    servers = [replica["server"] for extent in cluster.get_report("locate", "/archive/a")[:6]
               for replica in extent["replicas"]]
    assert len(set(servers)) == len(servers) == 6
    decoder = create_decoder(cluster, servers)
    assert {path: decoder.read_file(path) for path in cold_contents} == cold_contents
    assert len(decoder.decoded_chunk_ids) >= 6

    # A read needs one more member, which checks the decoded bytes.
    for name in servers[:5]:
        cluster.signal_nodes(signal.SIGKILL, name=name)
    assert {path: cluster.read_file(path) for path in cold_contents} == cold_contents
