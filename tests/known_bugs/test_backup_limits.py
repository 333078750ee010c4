"""Data that only a backup, or the state of a stopped master, references."""

import subprocess
import time

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import BINARY, MIB, generate_bytes, wait_until
from test_recovery_limits import (
    RELEASED_BINARIES, TOPOLOGY, check_content, empty_disks, get_backup_command, get_chunk_ids,
    kill_nodes, recover_from_survivor, restore_backup, start_nodes_except, wait_for_deletion)

# Not strict, because each depends on the timing of a background task.
pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=False)]

SETTINGS = {"gc.deletion_delay": "100ms", "compaction.interval": "200ms", "scrub.period": "2s"}
CONTENT = generate_bytes(MIB // 4)
PART = generate_bytes(MIB)


def write_file_in_sparse_chunk(cluster):
    """Pauses compaction, and returns the replica files of the chunk that holds /file."""
    cluster.run_command("background", "--set", "rebalance=0%")
    cluster.write_file("/file", CONTENT * 4)
    cluster.run_command("truncate", "/file", f"--size={len(CONTENT)}")
    return cluster.wait_for_sealed_replicas("/file", 0)


def compact_file(cluster):
    """Returns the ids of the chunks that held /file before the compaction."""
    chunk_ids = get_chunk_ids(cluster, "/file")
    cluster.run_command("background", "--set", "rebalance=100%")
    wait_until(lambda: get_chunk_ids(cluster, "/file").isdisjoint(chunk_ids))
    return chunk_ids


def back_up_a_growing_chunk(cluster):
    """Writes the files backup and later, where /first has 1 and 2 MiB. Returns its chunk ids."""
    backup_path = cluster.directory / "backup"
    cluster.write_file("/first", b"")
    with cluster.start_command("write", "--non-atomic", "-", "/first", "--offset=0",
                               stdin=subprocess.PIPE) as appender:
        def append_part(expected_size):
            appender.stdin.write(PART)
            appender.stdin.flush()
            wait_until(lambda: cluster.get_report("stat", "/first")["size"] == expected_size)

        append_part(MIB)
        cluster.run_command(*get_backup_command(cluster))
        backup_path.rename(cluster.directory / "older")
        append_part(2 * MIB)
    cluster.run_command(*get_backup_command(cluster))
    backup_path.rename(cluster.directory / "later")
    (cluster.directory / "older").rename(backup_path)
    return get_chunk_ids(cluster, "/first")


def test_status_reports_a_lost_chunk_of_the_latest_backup(cluster):
    cluster.start_nodes(*TOPOLOGY, settings=SETTINGS)
    replica_files = write_file_in_sparse_chunk(cluster)
    cluster.run_command(*get_backup_command(cluster))
    compact_file(cluster)
    cluster.stop_nodes()
    for replica_file in replica_files:
        replica_file.unlink()

    cluster.start_nodes()
    is_healthy = cluster.try_command("wait-healthy", "--for=1s", "--allow-write-outage",
                                     "--timeout=10s").returncode == 0

    if is_healthy and cluster.get_report("status")["chunks"]["lost"] == 0:
        restore_backup(cluster)
        check_content(cluster, "/file", CONTENT)


def test_survivor_that_was_down_beyond_the_trash_lifetime_keeps_a_compacted_file(cluster):
    cluster.start_nodes(*TOPOLOGY, settings={**SETTINGS, "trash.lifetime": "2s"})
    write_file_in_sparse_chunk(cluster)
    leader = cluster.get_leader()
    survivor = next(node for node in cluster.get_nodes(role="master") if node.name != leader.name)
    kill_nodes(cluster, name=survivor.name)
    wait_for_deletion(cluster, compact_file(cluster))

    recover_from_survivor(cluster, survivor)

    check_content(cluster, "/file", CONTENT)


def test_dead_server_with_bytes_of_a_later_backup_is_not_safe_to_remove(cluster):
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1",
                        settings={"liveness.dead_timeout": "3s", "liveness.suspect_timeout": "1s"})
    backup_path = cluster.directory / "backup"
    cluster.run_command(*get_backup_command(cluster))
    backup_path.rename(cluster.directory / "older")
    cluster.write_file("/file", CONTENT)
    [chunk_id] = get_chunk_ids(cluster, "/file")
    cluster.run_command(*get_backup_command(cluster))
    (cluster.directory / "older").replace(backup_path)
    restore_backup(cluster)

    def find_holder_names():
        return [node.name for node, replica in cluster.audit_disks()
                if replica["chunk_id"] == chunk_id]

    name = find_holder_names()[0]
    kill_nodes(cluster, name=name)
    wait_until(lambda: cluster.get_report("status")["chunkservers"]["dead"] == 1)

    result = cluster.try_command("remove-server", name)

    check_promise(result.returncode != 0 or len(find_holder_names()) >= 3,
                  f"remove-server succeeded, but chunk_id={chunk_id} has under three replicas left")


def test_purge_frees_a_chunk_that_grew_after_the_restored_state(cluster):
    cluster.start_nodes(*TOPOLOGY, settings=SETTINGS)
    chunk_ids = back_up_a_growing_chunk(cluster)
    restore_backup(cluster)
    cluster.wait_for_sealed_replicas("/first", 0)

    cluster.run_command("rm", "--purge", "/first")
    wait_until(lambda: cluster.get_report("status")["chunks"]["total"] == 0)
    wait_until(lambda: cluster.get_report("status")["chunks"]["pending_deletions"] == 0)
    (cluster.directory / "backup").unlink()
    cluster.run_command(*get_backup_command(cluster))

    wait_for_deletion(cluster, chunk_ids, timeout_seconds=5)
    check_promise(not cluster.audit_disks(), "the replicas of a purged file stay on the disks")


def test_chunkservers_of_0_2_0_keep_the_bytes_of_a_later_backup(cluster):
    cluster.program = [RELEASED_BINARIES[2]]
    cluster.start_nodes(*TOPOLOGY, settings=SETTINGS)

    def start_mixed_nodes():
        cluster.program = [BINARY]
        start_nodes_except(cluster, cluster.get_nodes(role="chunkserver"))
        cluster.program = [RELEASED_BINARIES[2]]
        start_nodes_except(cluster)
        cluster.program = [BINARY]

    back_up_a_growing_chunk(cluster)
    cluster.stop_nodes()
    masters = cluster.get_nodes(role="master")
    empty_disks(masters)
    cluster.program = [BINARY]
    cluster.run_command("master-state", "restore", cluster.directory / "backup",
                        "--config", masters[0].config_file)
    start_mixed_nodes()
    cluster.run_command("accept-restore")
    # Correct chunkservers never shorten a replica, so the timeout is no error.
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline and any(
            replica["length"] > MIB for _, replica in cluster.audit_disks()):
        time.sleep(0.2)
    (cluster.directory / "later").replace(cluster.directory / "backup")

    restore_backup(cluster)

    check_content(cluster, "/first", 2 * PART)
