"""A master returns with a disk from another restore epoch."""

import time
from pathlib import Path

import pytest

from local_cluster import wait_until
from test_backup_data import TOPOLOGY, create_backup, seed_masters
from test_master_recovery import empty_data_directories
from test_server_quorum import roll_back_disks, save_disks, start_nodes_except


def kill_nodes(cluster, **fields):
    cluster.signal_nodes(**fields)
    wait_until(lambda: all(node.pid is None for node in cluster.get_nodes(**fields)))


@pytest.mark.parametrize("rack_count, has_old_server_disk", [(4, False), (5, False), (4, True)])
def test_masters_restart_without_a_rack_and_with_a_disk_from_before_a_recovery(
        cluster, rack_count, has_old_server_disk):
    cluster.start_nodes(f"--racks={rack_count}", "--chunkservers-per-rack=1")
    survivor, faulty, absent, *others = cluster.get_nodes(role="master")
    old_nodes = cluster.get_nodes(rack=faulty.rack) if has_old_server_disk else [faulty]
    cluster.stop_nodes()
    save_disks(old_nodes)
    empty_data_directories([faulty, absent, *others])
    cluster.run_command("master-state", "recover", "--uncommitted=keep",
                        "--config", survivor.config_file)
    start_nodes_except(cluster)
    cluster.run_command("accept-restore")
    cluster.write_file("/file", b"content")
    cluster.run_command("wait-healthy")
    kill_nodes(cluster)
    roll_back_disks(old_nodes)

    start_nodes_except(cluster, cluster.get_nodes(rack=absent.rack))

    cluster.run_command("mkdir", "/directory")
    assert cluster.read_file("/file") == b"content"
    assert (Path(faulty.data_directory) / "superseded-0/paxos/manifest").exists()


@pytest.mark.parametrize("has_power_cut", [False, True])
def test_old_master_disk_joins_after_servers_were_replaced(cluster, has_power_cut):
    """The old disk knows four chunkservers, of which two are no quorum."""
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1",
                        settings={"liveness.dead_timeout": "4s"})
    survivor, faulty, absent, other = cluster.get_nodes(role="master")
    cluster.stop_nodes()
    save_disks([faulty])
    empty_data_directories([faulty, absent, other])
    cluster.run_command("master-state", "recover", "--uncommitted=keep",
                        "--config", survivor.config_file)
    start_nodes_except(cluster)
    cluster.run_command("accept-restore")
    lost_nodes = cluster.get_nodes(role="chunkserver")[:2]
    for node in lost_nodes:
        kill_nodes(cluster, name=node.name)
    wait_until(lambda: cluster.get_report("status")["chunkservers"]["dead"] == 2)
    cluster.run_command("mkdir", "/before")
    # Exceeds the delay with which an idle master stores its commit index.
    time.sleep(2)
    if has_power_cut:
        kill_nodes(cluster)
    else:
        for node in faulty, absent:
            kill_nodes(cluster, name=node.name)
    roll_back_disks([faulty])

    start_nodes_except(cluster, [absent, *lost_nodes])

    cluster.run_command("mkdir", "/after")
    assert cluster.list_names("/") == ["after", "before"]


def test_disk_of_a_failed_acceptance_does_not_replace_the_state_of_the_group(cluster):
    cluster.start_nodes(*TOPOLOGY)
    masters = cluster.get_nodes(role="master")
    create_backup(cluster, "backup")
    cluster.stop_nodes()
    save_disks(masters)
    seed_masters(cluster, "backup")
    start_nodes_except(cluster)
    wait_until(lambda: cluster.get_report("status")["freeze_reason"])
    time.sleep(1)
    kill_nodes(cluster, role="chunkserver")
    assert cluster.try_command("accept-restore", "--timeout=4s").returncode != 0
    cluster.stop_nodes()
    roll_back_disks(masters[:-1])

    start_nodes_except(cluster)
    time.sleep(4)

    assert all(node.pid for node in cluster.get_nodes())
    assert not [path for node in masters for path in Path(node.data_directory).glob("superseded*")]
