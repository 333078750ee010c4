"""A power cut with a lost rack and one faulty disk, for each size of the master group."""

import shutil
from pathlib import Path

import pytest

from local_cluster import wait_until
from replica_damage import overwrite_bytes
from test_master_recovery import empty_data_directories, start_restored_cluster

LOG_BLOCK_BYTES = 4096


def kill_nodes(cluster, **fields):
    cluster.signal_nodes(**fields)
    wait_until(lambda: all(node.pid is None for node in cluster.get_nodes(**fields)))


def lose_commit_on_one_disk(cluster):
    """Stops the cluster with /acknowledged on no master of rack1, and not on master2."""
    [faulty] = cluster.get_nodes(name="master2")
    with cluster.pause_nodes(name=faulty.name):
        shutil.copytree(faulty.data_directory, cluster.directory / "old_disk")
    kill_nodes(cluster, rack="rack1", role="master")
    cluster.run_command("mkdir", "/acknowledged")
    kill_nodes(cluster)
    shutil.rmtree(faulty.data_directory)
    (cluster.directory / "old_disk").rename(faulty.data_directory)


@pytest.mark.parametrize("disk_fault", ["old", "empty"])
@pytest.mark.parametrize("rack_count, master_count", [(3, 6), (4, 4)])
def test_default_group_restarts_without_a_rack_and_keeps_the_commit(cluster, rack_count,
                                                                    master_count, disk_fault):
    cluster.run_command("cluster", "up", cluster.directory, "--racks", rack_count,
                        "--chunkservers-per-rack=1")
    assert len(cluster.get_nodes(role="master")) == master_count
    assert b"Too few masters" not in cluster.run_command("status")
    lose_commit_on_one_disk(cluster)
    if disk_fault == "empty":
        empty_data_directories(cluster.get_nodes(name="master2"))

    cluster.start_nodes("--except-rack=rack3")

    assert cluster.list_names("/") == ["acknowledged"]


@pytest.mark.parametrize("master_count", [4, 6])
def test_even_group_loses_nothing_with_half_of_its_disks(cluster, master_count):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--masters", master_count)
    masters = cluster.get_nodes(role="master")
    for node in masters[master_count // 2 + 1:]:
        kill_nodes(cluster, name=node.name)
    cluster.run_command("mkdir", "/acknowledged")
    kill_nodes(cluster)
    empty_data_directories(masters[:master_count // 2])

    cluster.start_nodes()

    assert cluster.list_names("/") == ["acknowledged"]


def test_three_masters_wait_for_the_lost_rack_and_keep_the_commit(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--masters=3")
    lose_commit_on_one_disk(cluster)

    cluster.try_command("cluster", "up", cluster.directory, "--except-rack=rack3", "--timeout=3s")

    assert cluster.try_command("ls", "/", "--timeout=1s").returncode != 0
    cluster.start_nodes()
    assert cluster.list_names("/") == ["acknowledged"]
    assert b"Too few masters" in cluster.run_command("status")


def test_recovery_keeps_a_file_that_precedes_the_damage_in_the_log(cluster):
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1")
    absent_master, survivor, *other_masters = cluster.get_nodes(role="master")
    # Each commit now needs `survivor`.
    kill_nodes(cluster, name=absent_master.name)
    cluster.write_file("/file", b"content")
    for index in range(20):
        cluster.run_command("mkdir", f"/{index}")
    kill_nodes(cluster, role="master")
    log_sizes = {path: len(path.read_bytes().rstrip(b"\0"))
                 for path in Path(survivor.data_directory).rglob("*.log")}
    log_path = max(log_sizes, key=log_sizes.get)
    overwrite_bytes(log_path, log_sizes[log_path] - 10 * LOG_BLOCK_BYTES,
                    b"\xff" * 2 * LOG_BLOCK_BYTES)
    empty_data_directories([absent_master, *other_masters])
    command = ("master-state", "recover", "--config", survivor.config_file)
    assert "damaged" in cluster.get_error(*command)

    cluster.run_command(*command, "--allow-damage")

    start_restored_cluster(cluster)
    assert cluster.read_file("/file") == b"content"
