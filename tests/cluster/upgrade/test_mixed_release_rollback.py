"""Old master disks are detected while the chunkservers still run the previous release."""

import time

import pytest

from local_cluster import BINARY, wait_until
from test_backup_data import TOPOLOGY, start_selected_nodes
from test_master_groups import kill_nodes
from test_master_recovery import empty_data_directories
from test_server_quorum import roll_back_disks, save_disks
from test_upgrade import PREVIOUS_RELEASE, get_release_binary

pytestmark = pytest.mark.upgrade

STAMP_SECONDS = 2


@pytest.fixture
def masters(cluster):
    previous_binary = get_release_binary(PREVIOUS_RELEASE)
    cluster.program = [previous_binary]
    cluster.start_nodes(*TOPOLOGY)
    cluster.stop_nodes()
    cluster.program = [BINARY]
    start_selected_nodes(cluster, previous_binary, cluster.get_nodes(role="chunkserver"))
    nodes = cluster.get_nodes(role="master")
    start_selected_nodes(cluster, BINARY, nodes)
    cluster.run_command("mkdir", "/first")
    time.sleep(STAMP_SECONDS)
    return nodes


def test_rollback_freezes_the_cluster(cluster, masters):
    with cluster.pause_nodes(role="master"):
        save_disks(masters)
    for index in range(10):
        cluster.run_command("mkdir", f"/{index}")
    time.sleep(STAMP_SECONDS)
    kill_nodes(cluster, role="master")
    roll_back_disks(masters)

    start_selected_nodes(cluster, BINARY, masters)

    assert cluster.try_command("mkdir", "/later", "--timeout=5s").returncode != 0
    wait_until(lambda: cluster.get_report("status")["freeze_reason"])


def test_acceptance_reaches_the_chunkservers(cluster, masters):
    kill_nodes(cluster, role="master")
    save_disks(masters)
    empty_data_directories(masters[1:])
    cluster.run_command("master-state", "recover", "--config", masters[0].config_file)
    start_selected_nodes(cluster, BINARY, masters)
    cluster.run_command("accept-restore")
    kill_nodes(cluster, role="master")
    roll_back_disks(masters)

    start_selected_nodes(cluster, BINARY, masters)

    assert cluster.try_command("mkdir", "/later", "--timeout=5s").returncode != 0
