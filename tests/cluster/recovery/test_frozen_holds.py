"""Holds of compacted chunks that end while the cluster is frozen."""

import time

from local_cluster import wait_until
from test_backup_data import (CONTENT, SETTINGS, TOPOLOGY, compact_file, create_backup,
                              kill_follower, write_file_in_sparse_chunk)
from test_master_recovery import empty_data_directories, start_restored_cluster


def test_recovery_frees_the_chunks_held_for_a_lost_master(cluster):
    cluster.start_nodes(*TOPOLOGY, settings=SETTINGS)
    replica_files = write_file_in_sparse_chunk(cluster)
    kill_follower(cluster)
    compact_file(cluster)
    survivor = cluster.get_leader()
    cluster.stop_nodes()
    empty_data_directories(node for node in cluster.get_nodes(role="master")
                           if node.name != survivor.name)
    cluster.run_command("master-state", "recover", "--uncommitted=keep",
                        "--config", survivor.config_file)
    cluster.try_command("cluster", "up", cluster.directory)
    # The new masters catch up meanwhile, which ends the hold.
    time.sleep(2)

    start_restored_cluster(cluster)
    assert all(path.exists() for path in replica_files)
    create_backup(cluster, "backup")

    wait_until(lambda: not any(path.exists() for path in replica_files))
    assert cluster.read_file("/file") == CONTENT
