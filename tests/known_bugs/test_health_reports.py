"""Limits of `status` and `wait-healthy`."""

import fcntl
import os
import struct
import time

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import GIB

pytestmark = pytest.mark.known_bug

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_LOGFLUSH = 1
DETECTION_SECONDS = 15


@pytest.mark.root
@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_idle_master_reports_its_failed_disk(cluster, create_file_system):
    """Not strict, because a commit of a background task reveals the failure."""
    file_systems = {rack: create_file_system(cluster.directory / rack, 4 * GIB)
                    for rack in ["rack1", "rack2"]}
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    leader_name = cluster.get_report("status")["leader"]
    follower = next(node for node in cluster.get_nodes(role="master")
                    if node.rack in file_systems and node.name != leader_name)
    time.sleep(DETECTION_SECONDS)

    assert os.path.ismount(file_systems[follower.rack].mount_point)
    descriptor = os.open(file_systems[follower.rack].mount_point, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_LOGFLUSH))
    os.close(descriptor)
    time.sleep(DETECTION_SECONDS)

    faults = cluster.get_report("status")["faults"]
    check_promise(follower.name in str(faults), f"{follower.name} is absent from faults={faults}")
