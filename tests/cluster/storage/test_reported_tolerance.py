"""Destroys the worst servers that `status` calls survivable, and then reads every file."""

import collections
import os
import shutil
import signal
from pathlib import Path

import pytest

from local_cluster import MIB, CommandLine, generate_bytes, wait_until
from monitoring import get_metrics
from replica_damage import overwrite_bytes

pytestmark = pytest.mark.long

SETTINGS = {"gc.deletion_delay": "1s", "liveness.dead_timeout": "5s",
            "liveness.mass_silence_hold": "1s", "liveness.zone_timeout": "10s"}
COLD_CONTENT = generate_bytes(12 * MIB, "cold")


def list_holders(cluster):
    """Maps each chunk id to the running servers that have a sealed file of it, and to that file."""
    holders = collections.defaultdict(list)
    for node in cluster.get_nodes(role="chunkserver"):
        for path in Path(node.data_directory).glob("replicas/**/*.sealed"):
            holders[path.name[:16]].append((node, path))
    return holders


def store_cold_file(cluster, *options):
    """Returns the server and file of each data member, and of each parity member, of one stripe."""
    cluster.start_nodes("--racks=10", "--chunkservers-per-rack=3", "--chunk-size=1MiB", *options,
                        settings=SETTINGS)
    cluster.run_command("team", "add", "cold", "--client-config", cluster.directory / "team.toml")
    cluster.write_file("/cold/file", COLD_CONTENT)
    cluster.run_command("storage-class", "/cold", "cold")
    cluster.run_command("wait-healthy", "--encoded", "--for=0s", "--timeout=3m")
    wait_until(lambda: sum(map(len, list_holders(cluster).values())) == 18, 120)
    cluster.run_command("background", "--set=repair=0%", "--set=rebalance=0%", "--set=scrub=0%")
    holders = list_holders(cluster)
    data_ids = {extent["chunk_id"] for extent in cluster.get_report("locate", "/cold/file")}
    return ([holders[chunk_id][0] for chunk_id in sorted(data_ids)],
            [holders[chunk_id][0] for chunk_id in sorted(holders.keys() - data_ids)])


def destroy_servers(cluster, names):
    """Returns the status once it counts these and all earlier victims as dead."""
    for node in cluster.get_nodes(role="chunkserver"):
        if node.name in names and node.pid:
            os.kill(node.pid, signal.SIGKILL)
            shutil.rmtree(node.data_directory, ignore_errors=True)

    def get_settled_status():
        status = cluster.get_report("status")
        return (status["chunkservers"]["dead"] == len(names)
                and status["chunkservers"]["suspect"] == 0
                and status["safety"].get("level") != "not_checked"
                and status["parity"]["tolerated_server_failures"] is not None and status)

    return wait_until(get_settled_status, 120)


def check_files(cluster, contents):
    cluster.run_command("background", "--set=repair=100%")
    wait_until(lambda: cluster.get_report("status")["chunks"]["unavailable"] == 0, 120)
    assert {path: cluster.read_file(path) for path in contents} == contents


@pytest.mark.parametrize("section, field, domain, absent_count", [
    ("parity", "tolerated_server_failures", "name", 0),
    ("parity", "tolerated_server_failures", "name", 5),
    ("safety", "tolerated_rack_failures", "rack", 0),
    ("safety", "tolerated_rack_failures", "rack", 3),
    ("safety", "tolerated_zone_failures", "zone", 2),
])
def test_cold_file_survives_what_status_allows(cluster, section, field, domain, absent_count):
    data, parity = store_cold_file(cluster, *(["--zones=5"] if domain == "zone" else []))
    names = {node.name for node, _ in parity[:absent_count]}
    tolerated_count = destroy_servers(cluster, names)[section][field]
    assert tolerated_count > 0

    member_counts = collections.Counter(
        getattr(node, domain) for node, _ in data + parity[absent_count:])
    worst_domains = [name for name, _ in member_counts.most_common(tolerated_count)]
    names |= {node.name for node in cluster.get_nodes(role="chunkserver")
              if getattr(node, domain) in worst_domains}
    destroy_servers(cluster, names)

    check_files(cluster, {"/cold/file": COLD_CONTENT})


def test_standard_file_beside_cold_data_survives_what_status_allows(cluster):
    store_cold_file(cluster)
    cluster.write_file("/standard", b"new")
    [extent] = cluster.get_report("locate", "/standard")
    servers = [replica["server"] for replica in extent["replicas"]]
    tolerated_count = destroy_servers(cluster, servers[:1])["safety"]["tolerated_server_failures"]
    assert tolerated_count == 1
    assert cluster.run_command("status").splitlines()[0].endswith(b"1 more rack failure.")

    destroy_servers(cluster, servers[:2])

    check_files(cluster, {"/cold/file": COLD_CONTENT, "/standard": b"new"})


def test_metrics_show_a_stripe_without_parity(cluster):
    _, parity = store_cold_file(cluster)
    destroy_servers(cluster, {node.name for node, _ in parity})

    def get_gauges():
        metrics = get_metrics(cluster.get_leader().http_address)
        return [metrics.get("rackfs_cluster_" + name)
                for name in ("assured_racks", "tolerated_server_failures")]

    wait_until(lambda: get_gauges() == [1, 0])


def test_deep_fsck_reads_parity_only_for_the_administrator(cluster):
    _, parity = store_cold_file(cluster)
    for _, path in parity:
        overwrite_bytes(path, 300_000, bytes(4096))

    team = CommandLine(cluster.directory / "team.toml")
    team_report = team.get_report("fsck", "--deep", "/cold")
    assert not team_report["is_parity_verified"] and team_report["affected_files"] == []
    report = cluster.get_report("fsck", "--deep")

    assert report["is_parity_verified"] and report["under_replicated_files"] == 1
    [file] = report["affected_files"]
    assert {problem["chunk_id"] for problem in file["problems"]} == {
        path.name[:16] for _, path in parity}
