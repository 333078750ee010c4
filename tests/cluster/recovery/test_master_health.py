"""What `status` and `wait-healthy` report about the masters."""

import fcntl
import os
import shutil
import struct
from pathlib import Path

import pytest

from local_cluster import GIB, wait_until
from test_master_recovery import empty_data_directories

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_LOGFLUSH = 1


@pytest.mark.root
def test_idle_master_reports_its_failed_disk(cluster, create_file_system):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.stop_nodes()
    masters = cluster.get_nodes(role="master")[:2]
    for master in masters:
        saved_directory = shutil.move(master.data_directory, f"{master.data_directory}.saved")
        create_file_system(Path(master.data_directory), GIB)
        shutil.copytree(saved_directory, master.data_directory, dirs_exist_ok=True)
    cluster.start_nodes()
    # The commits of the start-up end during this wait.
    cluster.run_command("wait-healthy", "--allow-write-outage")
    leader_name = cluster.get_report("status")["leader"]
    follower = next(master for master in masters if master.name != leader_name)

    assert os.path.ismount(follower.data_directory)
    descriptor = os.open(follower.data_directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_LOGFLUSH))
    os.close(descriptor)

    wait_until(lambda: [master["name"] for master in cluster.get_report("status")["masters"]
                        if not master["is_recovered"]] == [follower.name], timeout_seconds=15)
    assert follower.name in cluster.get_error("wait-healthy", "--allow-write-outage",
                                              "--timeout=1s")


def test_master_with_an_emptied_directory_acknowledges_nothing(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    leader = cluster.get_leader()
    first, second = (node for node in cluster.get_nodes(role="master") if node.name != leader.name)

    with cluster.pause_nodes(name=first.name):
        empty_data_directories([first])
    cluster.run_command("mkdir", "/on-two-masters")
    wait_until(lambda: [master["name"] for master in cluster.get_report("status")["masters"]
                        if not master["is_recovered"]] == [first.name], timeout_seconds=15)
    with cluster.pause_nodes(name=second.name):
        empty_data_directories([second])

    assert cluster.try_command("mkdir", "/on-one-master", "--timeout=2s").returncode != 0
