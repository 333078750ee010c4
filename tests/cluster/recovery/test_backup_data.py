"""Data that only a backup, or the state of a stopped master, references."""

import os
import subprocess
import time

from local_cluster import BINARY, MIB, generate_bytes, wait_until
from test_master_recovery import empty_data_directories, start_restored_cluster

TOPOLOGY = ("--racks=3", "--chunkservers-per-rack=1")
SETTINGS = {"gc.deletion_delay": "100ms", "compaction.interval": "200ms"}
CONTENT = generate_bytes(MIB // 4)
PART = generate_bytes(MIB)


def create_backup(cluster, name):
    cluster.run_command("master-state", "backup", cluster.directory / name,
                        "--config", cluster.get_nodes(role="master")[0].config_file)


def seed_masters(cluster, backup_name):
    """Leaves all nodes stopped."""
    masters = cluster.get_nodes(role="master")
    cluster.stop_nodes()
    empty_data_directories(masters)
    cluster.run_command("master-state", "restore", cluster.directory / backup_name,
                        "--config", masters[0].config_file)


def restore_older_backup(cluster):
    seed_masters(cluster, "older")
    assert "accept-restore" in cluster.get_error("cluster", "up", cluster.directory)
    cluster.run_command("accept-restore", "--discard-later-backup")
    cluster.start_nodes()


def kill_follower(cluster):
    leader = cluster.get_leader()
    masters = cluster.get_nodes(role="master")
    survivor = next(node for node in masters if node.name != leader.name)
    cluster.signal_nodes(name=survivor.name)
    return survivor


def recover_masters(cluster, survivor):
    masters = cluster.get_nodes(role="master")
    cluster.stop_nodes()
    empty_data_directories(node for node in masters if node.name != survivor.name)
    cluster.run_command("master-state", "recover", "--uncommitted=keep",
                        "--config", survivor.config_file)
    start_restored_cluster(cluster)


def get_chunk_ids(cluster, path):
    return {extent["chunk_id"] for extent in cluster.get_report("locate", path)}


def get_chunk_counts(cluster):
    return cluster.get_report("status")["chunks"]


def write_file_in_sparse_chunk(cluster):
    """Pauses compaction, and returns the replica files of the chunk that holds /file."""
    cluster.run_command("background", "--set", "rebalance=0%")
    cluster.write_file("/file", CONTENT * 4)
    cluster.run_command("truncate", "/file", f"--size={len(CONTENT)}")
    return cluster.wait_for_sealed_replicas("/file", 0)


def compact_file(cluster):
    chunk_ids = get_chunk_ids(cluster, "/file")
    cluster.run_command("background", "--set", "rebalance=100%")
    wait_until(lambda: get_chunk_ids(cluster, "/file").isdisjoint(chunk_ids))


def write_file_around_a_backup(cluster):
    """Returns True if /first has one chunk. A writer leaves its chunk if a server stalls."""
    cluster.write_file("/first", b"")
    with cluster.start_command("write", "--non-atomic", "-", "/first", "--offset=0",
                               stdin=subprocess.PIPE) as appender:
        def append_part(expected_size):
            appender.stdin.write(PART)
            appender.stdin.flush()
            wait_until(lambda: cluster.get_report("stat", "/first")["size"] == expected_size)

        append_part(MIB)
        create_backup(cluster, "older")
        append_part(2 * MIB)
    if len(get_chunk_ids(cluster, "/first")) == 1:
        return True
    cluster.run_command("rm", "--purge", "/first")
    wait_until(lambda: not cluster.audit_disks())
    return False


def back_up_a_growing_chunk(cluster):
    """Creates the backups older and later, in which the one chunk of /first has 1 and 2 MiB."""
    wait_until(lambda: write_file_around_a_backup(cluster), timeout_seconds=120)
    wait_until(lambda: len(cluster.audit_disks()) == 3)
    create_backup(cluster, "later")


def start_selected_nodes(cluster, binary, nodes):
    """Starts `nodes` with `binary`. Does not require the cluster to become healthy."""
    names = {node.name for node in nodes}
    hidden_nodes = [node for node in cluster.get_nodes() if node.name not in names]
    for node in hidden_nodes:
        os.rename(node.config_file, cluster.directory / f"{node.name}.hidden")
    cluster.program = [binary]
    try:
        cluster.try_command("cluster", "up", cluster.directory, "--timeout=1s")
    finally:
        cluster.program = [BINARY]
        for node in hidden_nodes:
            os.rename(cluster.directory / f"{node.name}.hidden", node.config_file)


def test_status_reports_a_lost_chunk_of_the_latest_backup(cluster):
    cluster.start_nodes(*TOPOLOGY, settings=SETTINGS)
    replica_files = write_file_in_sparse_chunk(cluster)
    create_backup(cluster, "backup")
    compact_file(cluster)
    cluster.stop_nodes()
    for replica_file in replica_files:
        replica_file.unlink()

    cluster.start_nodes()

    wait_until(lambda: get_chunk_counts(cluster)["lost_for_backup"] == 1)
    assert get_chunk_counts(cluster)["lost"] == 0
    assert b"latest backup may need 1 lost chunk" in cluster.try_command("status").stdout
    create_backup(cluster, "backup")
    wait_until(lambda: get_chunk_counts(cluster)["lost_for_backup"] == 0)


def test_survivor_that_was_down_beyond_the_trash_lifetime_keeps_a_compacted_file(cluster):
    cluster.start_nodes(*TOPOLOGY, settings={**SETTINGS, "trash.lifetime": "1s"})
    write_file_in_sparse_chunk(cluster)
    survivor = kill_follower(cluster)
    compact_file(cluster)
    # Exceeds trash.lifetime and the time that a deletion takes.
    time.sleep(4)

    recover_masters(cluster, survivor)

    assert cluster.read_file("/file") == CONTENT


def test_dead_server_is_removable_after_a_restore_only_after_a_new_backup(cluster):
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1",
                        settings={"liveness.dead_timeout": "3s", "liveness.suspect_timeout": "1s"})
    create_backup(cluster, "older")
    cluster.write_file("/file", CONTENT)
    create_backup(cluster, "later")
    restore_older_backup(cluster)
    name = cluster.audit_disks()[0][0].name
    cluster.signal_nodes(name=name)
    wait_until(lambda: {"server": name, "disk_path": "", "state": "dead"}
               in cluster.get_report("status")["faults"])

    assert "take a new backup" in cluster.get_error("remove-server", name)

    create_backup(cluster, "new")
    cluster.run_command("remove-server", name)


def test_new_backup_frees_a_purged_chunk_that_grew_after_the_restored_state(cluster):
    cluster.start_nodes(*TOPOLOGY, settings=SETTINGS)
    back_up_a_growing_chunk(cluster)
    restore_older_backup(cluster)
    cluster.wait_for_sealed_replicas("/first", 0)
    cluster.run_command("rm", "--purge", "/first")
    wait_until(lambda: get_chunk_counts(cluster)["total"] == 0)
    # Exceeds the time that a deletion takes, including the delay after an election.
    time.sleep(4)
    assert len(cluster.audit_disks()) == 3

    create_backup(cluster, "new")

    wait_until(lambda: get_chunk_counts(cluster)["pending_deletions"] == 0)
    assert not cluster.audit_disks()


def test_frozen_cluster_reports_no_verification_of_missing_data(cluster):
    cluster.start_nodes(*TOPOLOGY)
    cluster.write_file("/file", CONTENT)
    create_backup(cluster, "backup")
    replicas = cluster.audit_disks()
    seed_masters(cluster, "backup")
    for node, replica in replicas:
        os.unlink(os.path.join(node.data_directory, replica["path"]))

    assert "accept-restore" in cluster.get_error("cluster", "up", cluster.directory)

    assert cluster.get_report("stat", "/file")["verified_since"] is None
