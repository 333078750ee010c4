"""Reads of damaged files through the mount."""

import errno
import os
import shutil

from local_cluster import KIB, MIB, generate_bytes
from mounts import get_errno, open_descriptor, run_mount


def read_in_steps(path):
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        while os.read(descriptor, 128 * KIB):
            pass


def test_sequential_read_reports_a_wrong_extent_checksum(cluster, second_cluster, tmp_path):
    """Both clusters allocate the same chunk ids, so each accepts the other's replicas."""
    replicas = []
    for seed, each_cluster in enumerate((cluster, second_cluster)):
        each_cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=1MiB")
        each_cluster.write_file("/file", generate_bytes(MIB, seed))
        each_cluster.run_command("append", "-", "/file", stdin=generate_bytes(MIB, seed + 2))
        replicas.append(each_cluster.wait_for_sealed_replicas("/file", MIB))
        each_cluster.stop_nodes()
    for path in replicas[0]:
        shutil.copyfile(replicas[1][0], path)
    cluster.start_nodes()
    with run_mount(cluster, tmp_path / "mount", "--timeout=10s") as mount:
        assert get_errno(read_in_steps, mount / "file") == errno.EIO
