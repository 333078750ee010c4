"""cluster up, ps and down, and the master and chunkserver commands."""

import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from local_cluster import MIB, CommandLine, LocalCluster, generate_bytes, wait_until

SMALL_CLUSTER = ("--racks=3", "--chunkservers-per-rack=1")
CONTENT = generate_bytes(3 * MIB)


def test_default_cluster_has_five_racks(cluster):
    cluster.start_nodes()

    assert len({node.rack for node in cluster.get_nodes(role="master")}) == 5
    assert len({node.pid for node in cluster.get_nodes()} - {None}) == 15
    for node in cluster.get_nodes():
        assert Path(node.data_directory).parent == cluster.directory / node.rack
    status = cluster.get_report("status")
    assert status["chunkservers"] == {"live": 10, "suspect": 0, "dead": 0}
    assert {"total": 0, "under_replicated": 0, "lost": 0}.items() <= status["chunks"].items()
    assert cluster.run_command("status").startswith(b"Data is safe:")


@pytest.mark.parametrize("option, expected_text", [
    ("--racks=2", "at least 3"),
    ("--chunkservers-per-rack=0", "1 chunkserver per rack"),
    ("--masters=2", "3 to 9"),
    ("--masters=10", "3 to 9"),
    ("--racks=100000", "1000"),
    ("--zones=6", "one of the 5 racks"),
    ("--chunk-size=4KiB", "1MiB"),
    ("--set=scrub.perod=1d", "scrub.perod"),
    ("--set=network.host_bandwidth=100mb/s", "ambiguous"),
])
def test_invalid_option_creates_nothing(cluster, option, expected_text):
    assert expected_text in cluster.get_error("cluster", "up", cluster.directory, option)
    assert not cluster.directory.exists()


@pytest.mark.parametrize("command", ["ps", "down"])
def test_directory_without_cluster_is_error(tmp_path, command):
    assert "no local cluster" in CommandLine().get_error("cluster", command, tmp_path)


def test_restart_keeps_data_addresses_and_settings(cluster):
    cluster.start_nodes(*SMALL_CLUSTER, "--chunk-size=1MiB")
    cluster.write_file("/before", CONTENT)
    addresses = [node.address for node in cluster.get_nodes()]
    cluster.signal_nodes(signal.SIGSTOP, rack="rack1")

    cluster.stop_nodes()
    assert {node.pid for node in cluster.get_nodes()} == {None}
    cluster.start_nodes(settings={"scrub.period": "1h"})

    assert [node.address for node in cluster.get_nodes()] == addresses
    assert cluster.read_file("/before") == CONTENT
    cluster.write_file("/after", CONTENT)
    # A writer that leaves a stalled chain uses an additional chunk.
    assert max(extent["chunk_offset"] + extent["length"]
               for extent in cluster.get_report("locate", "/after")) == MIB
    assert cluster.get_report("status")["scrub"]["period_seconds"] == 3600


def test_up_starts_only_stopped_nodes(cluster):
    cluster.start_nodes(*SMALL_CLUSTER)
    running_nodes = cluster.get_nodes(rack="rack1")
    cluster.signal_nodes(rack="rack2")

    cluster.start_nodes(*SMALL_CLUSTER)

    assert cluster.get_nodes(rack="rack1") == running_nodes
    assert cluster.get_nodes(pid=None) == []
    assert "--racks 3" in cluster.get_error("cluster", "up", cluster.directory, "--racks=4")
    assert "rack3" in cluster.get_error("cluster", "up", cluster.directory, "--except-rack=rack9")


def test_emptied_rack_is_formatted_and_refilled(cluster):
    cluster.start_nodes(*SMALL_CLUSTER, settings={"liveness.dead_timeout": "2s"})
    cluster.write_file("/file", CONTENT)
    cluster.signal_nodes(rack="rack2")
    wait_until(lambda: len(cluster.get_nodes(pid=None)) == 2)
    shutil.rmtree(cluster.directory / "rack2")

    cluster.start_nodes()

    wait_until(lambda: cluster.find_underreplicated_chunks(["/file"]) == [])
    assert cluster.read_file("/file") == CONTENT


def test_up_names_log_of_node_that_cannot_start(cluster):
    cluster.start_nodes(*SMALL_CLUSTER)
    cluster.stop_nodes()
    [node] = cluster.get_nodes(name="chunkserver2")
    host, port = node.address.split(":")

    with socket.create_server((host, int(port))):
        error = cluster.get_error("cluster", "up", cluster.directory)

    assert node.log_file in error and "in use" in error


@pytest.mark.parametrize("role", ["master", "chunkserver"])
def test_second_server_on_same_directory_is_refused(shared_cluster, role):
    node = shared_cluster.get_nodes(role=role)[0]
    assert node.data_directory in shared_cluster.get_error(role, "--config", node.config_file)


@pytest.mark.parametrize("role", ["master", "chunkserver"])
def test_server_exits_cleanly_on_sigterm(cluster, role, tmp_path):
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1", "--except-rack=rack1")
    node = cluster.get_nodes(role=role, rack="rack1")[0]
    log_file = tmp_path / "server.log"

    with open(log_file, "wb") as log:
        server = cluster.start_command(role, "--config", node.config_file, stderr=log)
    try:
        wait_until(lambda: f"rackfs status --config {cluster.config_file}" in log_file.read_text())
    finally:
        server.terminate()

    assert server.wait(timeout=10) == 0
    assert node.address in log_file.read_text()


def test_empty_disk_is_not_formatted_without_option(cluster):
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1", "--except-rack=rack4")
    [node] = cluster.get_nodes(rack="rack4", role="chunkserver")
    shutil.rmtree(node.data_directory)
    Path(node.data_directory).mkdir()

    assert "rackfs format" in cluster.get_error("chunkserver", "--config", node.config_file)
    assert not any(path.is_file() and path.stat().st_size
                   for path in Path(node.data_directory).rglob("*"))


def test_encryption_is_default_of_servers_and_clients(cluster):
    cluster.start_nodes(*SMALL_CLUSTER)

    def remove_encryption_key(config_file):
        config_file.write_text(config_file.read_text().replace("encryption = false", ""))

    remove_encryption_key(cluster.config_file)
    assert "encrypt" in cluster.get_error("ls", "/")
    cluster.stop_nodes()
    for node in cluster.get_nodes():
        remove_encryption_key(Path(node.config_file))
    cluster.start_nodes()

    cluster.write_file("/file", CONTENT)
    assert cluster.read_file("/file") == CONTENT


def test_concurrently_started_clusters_use_distinct_ports(tmp_path):
    clusters = [LocalCluster(tmp_path / str(index)) for index in range(8)]
    try:
        with ThreadPoolExecutor(len(clusters)) as executor:
            list(executor.map(lambda cluster: cluster.start_nodes("--racks=3"), clusters))
        addresses = [address for cluster in clusters for node in cluster.get_nodes()
                     for address in (node.address, node.http_address)]
    finally:
        for cluster in clusters:
            cluster.stop_nodes()

    assert len(set(addresses)) == len(addresses)
