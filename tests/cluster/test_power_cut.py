"""Power cuts of the whole cluster, with each rack on its own ext4 image."""

import pytest

from local_cluster import GIB
from loop_file_system import LoopFileSystem
from workload import Workload

pytestmark = pytest.mark.root


@pytest.fixture
def file_systems(cluster, tmp_path):
    images = [LoopFileSystem(tmp_path / f"rack{number}.img", cluster.directory / f"rack{number}",
                             4 * GIB) for number in range(1, 6)]
    try:
        for image in images:
            image.mount_image()
        yield images
    finally:
        cluster.stop_nodes()
        for image in images:
            image.unmount_image()


def remount_images(file_systems):
    for file_system in file_systems:
        file_system.unmount_image()
        file_system.mount_image()


def test_power_cut_discards_unsynced_file(file_systems):
    """The control: without it, the test below could pass with no fsync at all."""
    unsynced_file = file_systems[0].mount_point / "unsynced"
    unsynced_file.write_text("content")

    file_systems[0].cut_power()
    remount_images(file_systems[:1])

    assert not unsynced_file.exists()


@pytest.mark.parametrize("chunk_size", ["1MiB", "256MiB"])
def test_acknowledged_operations_survive_with_one_rack_left_off(cluster, file_systems, chunk_size):
    cluster.start_nodes("--chunk-size", chunk_size)
    workloads = []
    for cut_index in range(2):
        lost_rack = cluster.get_leader().rack
        with Workload(cluster, f"/load{cut_index}", command_timeout="5s") as workload:
            workload.wait_for_steps(15)
            for file_system in file_systems:
                file_system.cut_power()
            cluster.signal_nodes()
        workloads.append(workload)
        cluster.stop_nodes()
        remount_images(file_systems)

        cluster.start_nodes("--except-rack", lost_rack)

        assert {node.rack for node in cluster.get_nodes(pid=None)} == {lost_rack}
        for earlier_workload in workloads:
            earlier_workload.verify_results()
        cluster.start_nodes()
