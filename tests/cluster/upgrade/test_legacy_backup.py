"""Backups that precede a migration keep their order."""

import time

import pytest

from local_cluster import BINARY, wait_until
from stored_cluster import MIN_SERVED_FEATURE_LEVEL
from test_master_recovery import empty_data_directories
from test_stored_cluster import get_feature_level
from test_upgrade import get_release_binary

pytestmark = pytest.mark.upgrade


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
def test_only_backup_is_accepted_after_the_migration(cluster, tmp_path, release):
    cluster.program = [get_release_binary(release)]
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.write_file("/old", b"content")
    masters = cluster.get_nodes(role="master")
    arguments = (tmp_path / "backup", "--config", masters[0].config_file)
    cluster.run_command("master-state", "backup", *arguments)
    cluster.stop_nodes()
    cluster.program = [BINARY]
    cluster.start_nodes()
    # Lets the chunkservers store the time of the backup.
    time.sleep(2)
    cluster.stop_nodes()
    empty_data_directories(masters)
    cluster.run_command("master-state", "restore", *arguments)
    assert "accept-restore" in cluster.get_error("cluster", "up", cluster.directory)

    cluster.run_command("accept-restore")

    assert cluster.read_file("/old") == b"content"


def test_backup_of_a_migrated_frozen_state_hides_no_later_backup(cluster, tmp_path):
    cluster.program = [get_release_binary("0.3.0")]
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    masters = cluster.get_nodes(role="master")
    config_option = ("--config", masters[0].config_file)
    for name in "older", "later":
        cluster.run_command("master-state", "backup", tmp_path / name, *config_option)
    cluster.stop_nodes()
    cluster.program = [BINARY]
    cluster.start_nodes()
    # Returns once the chunkservers have stored the backup in their stamps.
    cluster.run_command("master-state", "backup", tmp_path / "later", *config_option)
    cluster.stop_nodes()
    empty_data_directories(masters)
    cluster.run_command("master-state", "restore", tmp_path / "older", *config_option)
    assert "accept-restore" in cluster.get_error("cluster", "up", cluster.directory)
    wait_until(lambda: get_feature_level(cluster) == MIN_SERVED_FEATURE_LEVEL)

    cluster.try_command("master-state", "backup", tmp_path / "frozen", *config_option)

    assert "--discard-later-backup" in cluster.get_error("accept-restore")
