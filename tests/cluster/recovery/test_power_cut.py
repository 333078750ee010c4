"""Power cuts of the whole cluster, on ext4 images whose disks lose their write caches."""

import contextlib
import mmap
import os
import shutil

import pytest

from local_cluster import GIB, MIB, generate_bytes, wait_until
from loop_file_system import VolatileFileSystem
from mounts import open_descriptor, run_abortable_mount
from replica_damage import SECTOR_BYTES
from workload import Workload

pytestmark = pytest.mark.root


@pytest.fixture
def file_systems(cluster, create_file_system):
    return [create_file_system(cluster.directory / f"rack{number}", 4 * GIB, VolatileFileSystem)
            for number in range(1, 6)]


def cut_power_under_load(cluster, file_systems, root):
    """Returns the workload, with all nodes stopped and the images mounted again."""
    with Workload(cluster, root, command_timeout="5s") as workload:
        workload.wait_for_steps(15)
        for file_system in file_systems:
            file_system.cut_power()
        cluster.signal_nodes()
    cluster.stop_nodes()
    for file_system in file_systems:
        file_system.remount_image()
    return workload


def test_power_cut_discards_unsynced_file(file_systems):
    """The control: without it, the test below could pass with no fsync at all."""
    unsynced_file = file_systems[0].mount_point / "unsynced"
    unsynced_file.write_text("content")

    file_systems[0].cut_power()
    file_systems[0].remount_image()

    assert not unsynced_file.exists()


def test_power_cut_discards_an_unsynced_direct_overwrite(create_file_system, tmp_path):
    """The control for a missing fdatasync() after a write that changes no metadata."""
    file_system = create_file_system(tmp_path / "disk", 64 * MIB, VolatileFileSystem)
    path = file_system.mount_point / "file"
    with (open_descriptor(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT) as descriptor,
          mmap.mmap(-1, SECTOR_BYTES) as aligned_buffer):
        aligned_buffer[:] = b"S" * SECTOR_BYTES
        os.pwrite(descriptor, aligned_buffer, 0)
        os.fsync(descriptor)
        aligned_buffer[:] = b"U" * SECTOR_BYTES
        os.pwrite(descriptor, aligned_buffer, 0)

    file_system.cut_power()
    file_system.remount_image()

    assert path.read_bytes() == b"S" * SECTOR_BYTES


@pytest.mark.parametrize("chunk_size", ["1MiB", "256MiB"])
def test_acknowledged_operations_survive_with_one_rack_left_off(cluster, file_systems, chunk_size):
    cluster.start_nodes("--chunk-size", chunk_size)
    workloads = []
    for cut_index in range(2):
        lost_rack = cluster.get_leader().rack
        workloads.append(cut_power_under_load(cluster, file_systems, f"/load{cut_index}"))

        cluster.start_nodes("--except-rack", lost_rack)

        assert {node.rack for node in cluster.get_nodes(pid=None)} == {lost_rack}
        for earlier_workload in workloads:
            earlier_workload.verify_results()
        cluster.start_nodes()


@pytest.mark.parametrize("leader_fate", ["lost", "old"])
def test_nothing_is_lost_with_one_rack_lost_and_old_disks_in_another(cluster, file_systems,
                                                                     tmp_path, leader_fate):
    """The copy of the old rack is taken in mid-operation, and includes its master."""
    cluster.start_nodes("--chunkservers-per-rack=1", "--chunk-size=1MiB",
                        settings={"liveness.dead_timeout": "3s"})
    with Workload(cluster, "/early") as early_workload:
        early_workload.wait_for_steps(5)
        leader_rack = cluster.get_leader().rack
        other_rack = next(node.rack for node in cluster.get_nodes() if node.rack != leader_rack)
        old_rack, lost_rack = ((leader_rack, other_rack) if leader_fate == "old"
                               else (other_rack, leader_rack))
        with cluster.pause_nodes(rack=old_rack):
            for node in cluster.get_nodes(rack=old_rack):
                shutil.copytree(node.data_directory, tmp_path / node.name)
        early_workload.wait_for_steps(5)
    wait_until(lambda: cluster.get_report("status")["chunks"]["under_replicated"] == 0)
    late_workload = cut_power_under_load(cluster, file_systems, "/late")
    for node in cluster.get_nodes(rack=old_rack):
        shutil.rmtree(node.data_directory)
        shutil.move(tmp_path / node.name, node.data_directory)

    cluster.start_nodes("--except-rack", lost_rack)

    for workload in [early_workload, late_workload]:
        workload.verify_results()
    paths = [entry["path"] for entry in cluster.get_report("ls", "-r", "/")
             if entry["type"] == "file"]
    wait_until(lambda: cluster.find_underreplicated_chunks(paths) == [])
    assert cluster.get_report("fsck", "--deep")["lost_files"] == 0


def test_last_small_append_survives_with_a_disk_per_node(cluster, create_file_system, tmp_path):
    """Small appends and log records overwrite zeros, so only their own sync flushes them."""
    file_systems = [create_file_system(cluster.directory / f"rack{number}/{role}{number}",
                                       256 * MIB, VolatileFileSystem)
                    for number in range(1, 4) for role in ["master", "chunkserver"]]
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    assert ({str(file_system.mount_point) for file_system in file_systems}
            == {str(node.data_directory) for node in cluster.get_nodes()})
    records = [generate_bytes(1000, seed=index) for index in range(45)]
    with run_abortable_mount(cluster, tmp_path / "mount"):
        descriptor = os.open(tmp_path / "mount/file", os.O_CREAT | os.O_WRONLY | os.O_SYNC)
        for record in records:
            assert os.write(descriptor, record) == len(record)
        for file_system in file_systems:
            file_system.cut_power()
    with contextlib.suppress(OSError):
        os.close(descriptor)
    cluster.signal_nodes()
    cluster.stop_nodes()
    for file_system in file_systems:
        file_system.remount_image()

    cluster.start_nodes()

    assert cluster.read_file("/file") == b"".join(records)
