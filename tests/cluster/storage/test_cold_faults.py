"""Cold files on ten racks of three chunkservers, of which some are destroyed or drained."""

import json
import os
import shutil
import signal

import pytest

from local_cluster import MIB, generate_bytes, wait_until

FILE_BYTES = 12 * MIB


@pytest.fixture
def contents(cluster):
    """Returns four files, each of which has one replica of each chunk on the disks."""
    cluster.start_nodes("--racks=10", "--chunkservers-per-rack=3", "--chunk-size=1MiB",
                        settings={"gc.deletion_delay": "1s", "liveness.dead_timeout": "5s"})
    files = {f"/cold/{name}": generate_bytes(FILE_BYTES, name) for name in "abcd"}
    cluster.run_command("mkdir", "/cold")
    for path, content in files.items():
        cluster.write_file(path, content)
    cluster.run_command("storage-class", "/cold", "cold")
    cluster.run_command("wait-healthy", "--encoded", "--for=0s", "--timeout=3m")
    assert cluster.get_report("status")["cold"]["cold_bytes"] == len(files) * FILE_BYTES
    wait_until(lambda: cluster.get_report("status")["chunks"]["pending_deletions"] == 0)
    return files


def list_replicas(cluster, path):
    return [replica for extent in cluster.get_report("locate", path)
            for replica in extent["replicas"]]


def destroy_servers(cluster, is_selected):
    nodes = [node for node in cluster.get_nodes(role="chunkserver") if is_selected(node)]
    for node in nodes:
        os.kill(node.pid, signal.SIGKILL)
    for node in nodes:
        shutil.rmtree(node.data_directory, ignore_errors=True)
    wait_until(lambda: cluster.get_report("status")["chunkservers"]["dead"] >= len(nodes), 120)


def check_recovery(cluster, contents):
    wait_until(lambda: cluster.get_report("status")["chunks"]["under_replicated"] == 0, 180)
    assert {path: cluster.read_file(path) for path in contents} == contents
    report = cluster.get_report("fsck", "--deep", "/")
    assert report["recoverable_files"] + report["under_replicated_files"] == 0


@pytest.mark.long
def test_six_destroyed_servers_lose_nothing(cluster, contents):
    names = {replica["server"] for replica in list_replicas(cluster, "/cold/a")[:6]}
    assert len(names) == 6
    destroy_servers(cluster, lambda node: node.name in names)
    check_recovery(cluster, contents)


@pytest.mark.long
def test_three_destroyed_racks_lose_nothing(cluster, contents):
    racks = [replica["rack"] for replica in list_replicas(cluster, "/cold/a")]
    fullest_racks = sorted(set(racks), key=racks.count)[-3:]
    destroy_servers(cluster, lambda node: node.rack in fullest_racks)
    check_recovery(cluster, contents)
    assert b"too many members share a server, rack or zone" in wait_until(
        lambda: b"too many" in (text := cluster.try_command("status").stdout) and text)
    assert "too many members" in cluster.get_error("wait-healthy", "--for=0s", "--timeout=1s")


@pytest.mark.long
def test_reports_tell_a_degraded_stripe_from_a_lost_one(cluster, contents):
    names = [replica["server"] for replica in list_replicas(cluster, "/cold/a")]
    status = cluster.get_report("status")
    assert status["safety"]["tolerated_rack_failures"] == 2
    cluster.run_command("background", "--set=repair=0%")
    destroy_servers(cluster, lambda node: node.name in names[:2])
    text = wait_until(
        lambda: b"NOT CHECKED" not in (text := cluster.try_command("status").stdout) and text)
    assert b"4 more members" in text
    assert text.startswith(b"Data is safe but degraded")
    assert "under-replicated" in cluster.get_error("wait-healthy", "--for=0s", "--timeout=1s")
    assert b"recoverable from parity" in cluster.run_command("fsck", "/cold/a")

    destroy_servers(cluster, lambda node: node.name in names[2:7])
    wait_until(lambda: cluster.try_command("status").stdout.startswith(b"DATA IS UNAVAILABLE"))
    assert "no good replica" in cluster.get_error("fsck", "/cold/a")
    assert cluster.run_command("cat", "/cold/a", "--offset", 7 * MIB) == (
        contents["/cold/a"][7 * MIB:])

    # The remaining members now need three copies, which the paused repair does not make.
    wait_until(lambda: cluster.get_report("status")["chunks"]["single_replica"] >= 5)
    [file] = json.loads(cluster.try_command("fsck", "--json", "/cold/a").stdout)["affected_files"]
    assert file["under_replicated_ranges"] == [{"offset": 7 * MIB, "length": 5 * MIB}]


@pytest.mark.long
def test_drained_rack_can_be_removed_without_a_rebuild(cluster, contents):
    rack = list_replicas(cluster, "/cold/a")[0]["rack"]
    cluster.run_command("background", "--set=repair=0%")
    cluster.run_command("drain", rack)
    destroy_servers(cluster, lambda node: node.rack == rack)
    check_recovery(cluster, contents)
    cluster.run_command("wait-healthy", "--encoded", "--for=0s", "--timeout=1m")
