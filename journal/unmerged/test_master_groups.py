"""Master groups and `master-state recover`. Run with tests/cluster/conftest.py as a plugin."""

import shutil
import time
from pathlib import Path

import pytest

from test_master_groups import kill_nodes
from test_master_recovery import empty_data_directories


@pytest.mark.parametrize("disk_fault", ["empty", "old"])
@pytest.mark.parametrize("rack_count, master_count", [(4, 4), (3, 6)])
def test_group_restarts_without_a_rack(cluster, rack_count, master_count, disk_fault):
    cluster.start_nodes("--racks", rack_count, "--masters", master_count,
                        "--chunkservers-per-rack=1")
    [faulty] = cluster.get_nodes(name="master2")
    with cluster.pause_nodes(name=faulty.name):
        shutil.copytree(faulty.data_directory, cluster.directory / "old_disk")
    kill_nodes(cluster, rack="rack1", role="master")
    cluster.run_command("put", __file__, "/file")
    kill_nodes(cluster)
    if disk_fault == "empty":
        empty_data_directories([faulty])
    else:
        shutil.rmtree(faulty.data_directory)
        (cluster.directory / "old_disk").rename(faulty.data_directory)

    cluster.try_command("cluster", "up", cluster.directory, "--except-rack=rack3", "--timeout=8s")

    assert cluster.run_command("cat", "/file", "--timeout=4s") == Path(__file__).read_bytes()


@pytest.mark.parametrize("trigger", ["none", "failover", "damage"])
def test_recovery_keeps_an_acknowledged_file_that_the_survivor_stores(cluster, trigger):
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1")
    [survivor] = cluster.get_nodes(name="master2")
    kill_nodes(cluster, name="master1")
    cluster.run_command("put", __file__, "/file")
    if trigger == "damage":
        for index in range(20):
            cluster.run_command("mkdir", f"/{index}")
    kill_nodes(cluster, role="master")
    if trigger == "failover":
        cluster.start_nodes("--except-rack=rack2")
        time.sleep(2)
        kill_nodes(cluster, role="master")
    if trigger == "damage":
        log_path = max(Path(survivor.data_directory).rglob("*.log"),
                       key=lambda path: len(path.read_bytes().rstrip(b"\0")))
        with log_path.open("r+b") as file:
            file.seek(len(file.read().rstrip(b"\0")) - 10 * 4096)
            file.write(b"\xff" * 8192)
    config = ("--config", survivor.config_file)
    print(cluster.get_report("master-state", "inspect", *config))

    cluster.run_command("master-state", "recover", "--allow-damage", *config)

    empty_data_directories(node for node in cluster.get_nodes(role="master")
                           if node.name != survivor.name)
    cluster.try_command("cluster", "up", cluster.directory, "--timeout=8s")
    assert cluster.run_command("cat", "/file", "--timeout=4s") == Path(__file__).read_bytes()
