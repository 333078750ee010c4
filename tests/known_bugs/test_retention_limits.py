"""Chunks that are retained for a stopped master or for a backup.

The tests are not strict, because they depend on the timing of background tasks.
"""

import subprocess
import time

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import KIB, MIB, generate_bytes, wait_until
from replica_damage import overwrite_bytes
from test_recovery_limits import get_chunk_ids, kill_nodes, wait_for_deletion

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=False)]

TOPOLOGY = ("--racks=4", "--chunkservers-per-rack=1")
SETTINGS = {"gc.deletion_delay": "100ms", "compaction.interval": "200ms", "trash.lifetime": "1s"}


def compact_file_without_a_follower(cluster):
    """Returns the ids and the replica files of the chunks that /file no longer references."""
    cluster.run_command("background", "--set", "rebalance=0%")
    cluster.write_file("/file", generate_bytes(MIB))
    cluster.run_command("truncate", "/file", f"--size={MIB // 4}")
    chunk_ids = get_chunk_ids(cluster, "/file")
    replica_files = cluster.wait_for_sealed_replicas("/file", 0)
    leader = cluster.get_leader()
    follower = next(node for node in cluster.get_nodes(role="master") if node.name != leader.name)
    kill_nodes(cluster, name=follower.name)
    cluster.run_command("background", "--set", "rebalance=100%")
    wait_until(lambda: get_chunk_ids(cluster, "/file").isdisjoint(chunk_ids))
    return chunk_ids, replica_files


def drain_server(cluster, server_name, timeout_seconds):
    """Also returns after `timeout_seconds`, which leaves the server draining."""
    with cluster.start_command("drain", server_name, stdout=subprocess.DEVNULL) as process:
        try:
            process.wait(timeout_seconds)
        except subprocess.TimeoutExpired:
            process.kill()


def test_purge_frees_a_compacted_chunk_while_a_master_is_down(cluster):
    cluster.start_nodes(*TOPOLOGY, settings=SETTINGS)
    chunk_ids, _ = compact_file_without_a_follower(cluster)

    cluster.run_command("rm", "--purge", "/file")
    wait_for_deletion(cluster, chunk_ids, timeout_seconds=6)

    check_promise(chunk_ids.isdisjoint(replica["chunk_id"] for _, replica in cluster.audit_disks()),
                  "replicas of the compacted chunk remain after trash.lifetime=1s")


def test_damaged_compacted_chunk_blocks_no_drain_while_a_master_is_down(cluster):
    cluster.start_nodes(*TOPOLOGY, settings={**SETTINGS, "scrub.period": "1s"})
    _, replica_files = compact_file_without_a_follower(cluster)
    server = next(node for node in cluster.get_nodes(role="chunkserver")
                  if replica_files[0].is_relative_to(node.data_directory))
    for replica_file in replica_files:
        overwrite_bytes(replica_file, 600 * KIB, bytes(100))
    # Exceeds scrub.period and trash.lifetime.
    time.sleep(3)

    drain_server(cluster, server.name, timeout_seconds=5)

    result = cluster.try_command("remove-server", server.name)
    assert result.returncode == 0 or b"drain it first" in result.stderr, result.stderr
    check_promise(result.returncode == 0, f"an unused chunk blocks the removal: {result.stderr}")
