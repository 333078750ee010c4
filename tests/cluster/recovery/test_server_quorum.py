"""A quorum of the chunkservers witnesses the state, restores and backups of the masters."""

import os
import shutil
import time
from pathlib import Path

from local_cluster import wait_until
from test_backup_data import TOPOLOGY, create_backup, seed_masters
from test_master_recovery import empty_data_directories


def start_nodes_except(cluster, excluded_nodes=()):
    """Does not require the cluster to become healthy."""
    config_files = [Path(node.config_file) for node in excluded_nodes]
    for config_file in config_files:
        config_file.rename(cluster.directory / config_file.name)
    try:
        cluster.try_command("cluster", "up", cluster.directory, "--timeout=1s")
    finally:
        for config_file in config_files:
            (cluster.directory / config_file.name).rename(config_file)


def save_disks(nodes):
    for node in nodes:
        shutil.copytree(node.data_directory, f"{node.data_directory}.saved")


def roll_back_disks(nodes):
    for node in nodes:
        shutil.rmtree(node.data_directory)
        os.rename(f"{node.data_directory}.saved", node.data_directory)


def test_masters_that_a_recovery_superseded_acknowledge_no_change(cluster):
    cluster.start_nodes(*TOPOLOGY, "--masters=4")
    survivor, *superseded_masters = cluster.get_nodes(role="master")
    stopped_chunkserver, *other_chunkservers = cluster.get_nodes(role="chunkserver")
    cluster.stop_nodes()
    save_disks(superseded_masters)
    empty_data_directories(superseded_masters)
    cluster.run_command("master-state", "recover", "--uncommitted=keep",
                        "--config", survivor.config_file)
    start_nodes_except(cluster, [stopped_chunkserver])
    cluster.run_command("accept-restore")
    cluster.stop_nodes()
    roll_back_disks(superseded_masters)

    start_nodes_except(cluster, [survivor, *other_chunkservers])

    assert "too few chunkservers" in cluster.get_error("mkdir", "/directory", "--timeout=6s",
                                                       exit_status=75)
    assert cluster.get_report("status")["is_awaiting_server_quorum"]


def restore_the_older_of_two_backups(cluster):
    cluster.start_nodes(*TOPOLOGY)
    create_backup(cluster, "older")
    cluster.write_file("/file", b"content")
    create_backup(cluster, "later")
    seed_masters(cluster, "older")
    start_nodes_except(cluster)


def test_backup_of_the_frozen_state_does_not_hide_a_later_backup(cluster):
    restore_the_older_of_two_backups(cluster)

    create_backup(cluster, "frozen")

    assert "--discard-later-backup" in cluster.get_error("accept-restore")


def test_later_backup_is_given_up_only_with_the_option(cluster):
    restore_the_older_of_two_backups(cluster)

    assert "--discard-later-backup" in cluster.get_error("accept-restore")

    cluster.run_command("accept-restore", "--discard-later-backup")
    assert cluster.list_names("/") == []
    seed_masters(cluster, "later")
    start_nodes_except(cluster)
    cluster.run_command("accept-restore")
    cluster.start_nodes()
    assert cluster.read_file("/file") == b"content"


def test_restore_is_accepted_without_a_quorum_only_with_the_option(cluster):
    cluster.start_nodes(*TOPOLOGY)
    create_backup(cluster, "backup")
    seed_masters(cluster, "backup")
    start_nodes_except(cluster, cluster.get_nodes(role="chunkserver")[1:])
    wait_until(lambda: cluster.get_report("status")["freeze_reason"])

    assert b"--without-quorum" in cluster.try_command("accept-restore", "--timeout=4s").stderr
    assert cluster.get_report("status")["freeze_reason"]

    cluster.run_command("accept-restore", "--without-quorum")
    cluster.run_command("mkdir", "/directory")


def test_rollback_is_detected_after_the_old_masters_compacted_their_log(cluster):
    cluster.start_nodes(*TOPOLOGY, settings={"paxos.snapshot_log_size": "4KiB"})
    masters, chunkservers = (cluster.get_nodes(role=role) for role in ("master", "chunkserver"))
    cluster.stop_nodes()
    save_disks(masters)
    cluster.start_nodes()
    cluster.write_file("/acknowledged", b"content")
    cluster.stop_nodes()
    roll_back_disks(masters)
    for _ in range(20):
        start_nodes_except(cluster, chunkservers)
        time.sleep(1)
        cluster.signal_nodes(role="master")
        wait_until(lambda: all(node.pid is None for node in cluster.get_nodes(role="master")))

    start_nodes_except(cluster)

    wait_until(lambda: cluster.get_report("status")["freeze_reason"])
