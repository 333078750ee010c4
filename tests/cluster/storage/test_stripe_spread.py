"""Encoded data among enough chunkservers that none holds two members of a stripe."""

import os
import shutil
import signal
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import MIB, generate_bytes, wait_until


def list_holders(cluster, paths):
    """Returns (path, {server: rack}) for each chunk of `paths`."""
    return [(path, {replica["server"]: replica["rack"] for replica in extent["replicas"]})
            for path in paths for extent in cluster.get_report("locate", path)]


def choose_victims(holders):
    """Returns the two racks and two further servers that destroy the most chunks."""
    servers_by_rack_pair = {}
    for _, racks in holders:
        for server in racks:
            pair = frozenset(rack for other, rack in racks.items() if other != server)
            servers_by_rack_pair.setdefault(pair, Counter())[server] += 1
    pair, servers = max(servers_by_rack_pair.items(),
                        key=lambda item: sum(count for _, count in item[1].most_common(2)))
    return pair, {server for server, _ in servers.most_common(2)}


@pytest.mark.long
def test_every_read_succeeds_after_destruction_of_two_racks_and_two_of_200_servers(cluster):
    cluster.start_nodes("--racks=20", "--chunkservers-per-rack=10", "--chunk-size=1MiB",
                        "--timeout=3m",
                        settings={"parity.enable": "true", "liveness.dead_timeout": "15s"})
    contents = {f"/file{seed}": generate_bytes(48 * MIB, seed) for seed in range(12)}
    for path, content in contents.items():
        cluster.write_file(path, content)
    cluster.run_command("wait-healthy", "--encoded", "--for=0s", "--timeout=4m")
    wait_until(lambda: cluster.get_report("status")["parity"]["tolerated_server_failures"] == 8)
    holders = list_holders(cluster, contents)
    racks, servers = choose_victims(holders)
    victims = [node for node in cluster.get_nodes() if node.rack in racks or node.name in servers]
    victim_names = {node.name for node in victims if node.role == "chunkserver"}
    destroyed_paths = [path for path, names in holders if names.keys() <= victim_names]
    assert len(victim_names) == 22 and len(destroyed_paths) >= 2
    stop_event = threading.Event()

    def read_continuously(paths):
        read_count = 0
        while not stop_event.is_set():
            path = paths[read_count % len(paths)]
            assert cluster.read_file(path) == contents[path]
            read_count += 1
        return read_count

    def write_continuously():
        # New data has no parity, so the destruction may take it.
        while not stop_event.wait(0.2):
            cluster.try_command("put", "--overwrite", "-", "/load", stdin=generate_bytes(MIB))

    def is_repaired():
        holders = list_holders(cluster, contents)
        return all(len({rack for server, rack in racks.items() if server not in victim_names}) == 3
                   for _, racks in holders)

    with ThreadPoolExecutor() as executor:
        try:
            readers = [executor.submit(read_continuously, paths)
                       for paths in (destroyed_paths, list(contents))]
            writer = executor.submit(write_continuously)
            for node in victims:
                os.kill(node.pid, signal.SIGKILL)
            for node in victims:
                shutil.rmtree(node.data_directory, ignore_errors=True)
            wait_until(is_repaired, 180)
        finally:
            stop_event.set()
        assert all(reader.result() > 0 for reader in readers)
        writer.result()

    assert cluster.find_underreplicated_chunks(contents) == []
    for path, content in contents.items():
        assert cluster.read_file(path) == content
    assert cluster.get_report("status")["parity"]["tolerated_server_failures"] == 8
