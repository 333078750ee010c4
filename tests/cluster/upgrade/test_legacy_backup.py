"""The backup that precedes a migration is not older than itself."""

import time

import pytest

from local_cluster import BINARY
from test_master_recovery import empty_data_directories
from test_upgrade import get_release_binary

pytestmark = pytest.mark.upgrade


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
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
