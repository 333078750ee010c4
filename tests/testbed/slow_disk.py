"""A chunkserver disk whose rate the blkio controller of cgroup v1 limits."""

import os
import shutil
from pathlib import Path

from local_cluster import GIB, Node, wait_until
from loop_file_system import LoopFileSystem
from shaped_cluster import ShapedCluster
from shaped_network import BLKIO_DIRECTORY


class SlowDisk:
    """Restarts `node` on an ext4 image. Its disk must not hold a replica yet."""

    def __init__(self, cluster: ShapedCluster, node: Node) -> None:
        cluster.signal_nodes(name=node.name)
        wait_until(lambda: cluster.get_nodes(name=node.name, pid=None))
        mount_point = Path(node.data_directory)
        old_directory = mount_point.rename(cluster.directory / "replaced_disk")
        LoopFileSystem(cluster.directory / "disk.img", mount_point, 4 * GIB).mount_image()
        shutil.copytree(old_directory, mount_point, dirs_exist_ok=True)
        cluster.start_processes()
        device = mount_point.stat().st_dev
        self.device = f"{os.major(device)}:{os.minor(device)}"
        self.group = BLKIO_DIRECTORY / cluster.network.name
        self.group.mkdir()
        (self.group / "cgroup.procs").write_text(str(cluster.processes[node.name].pid))

    def set_bandwidth(self, bytes_per_second: int) -> None:
        for direction in ("read", "write"):
            (self.group / f"blkio.throttle.{direction}_bps_device").write_text(
                f"{self.device} {bytes_per_second}")
