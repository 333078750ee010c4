"""ext4 file systems in image files."""

import errno
import os
import subprocess
from pathlib import Path

from local_cluster import BINARY


class LoopFileSystem:
    def __init__(self, image_file: Path, mount_point: Path, size: int) -> None:
        self.image_file = image_file
        self.mount_point = mount_point
        with open(image_file, "wb") as image:
            image.truncate(size)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image_file], check=True)
        mount_point.mkdir(parents=True)

    def mount_image(self) -> None:
        self._mount_file(self.image_file)

    def _mount_file(self, path: Path) -> None:
        # The long commit interval keeps the journal from making unsynced changes durable.
        subprocess.run(["mount", "-o", "loop,commit=600,noinit_itable", path, self.mount_point],
                       check=True)

    def unmount_image(self) -> None:
        if os.path.ismount(self.mount_point):
            subprocess.run(["umount", self.mount_point], check=True)

    def fill_space(self) -> None:
        """Allocates every free block, including those reserved for root."""
        with open(self.mount_point / "filler", "wb") as filler:
            size = 0
            for step_bytes in [1 << 20, 1 << 10]:
                try:
                    while True:
                        os.posix_fallocate(filler.fileno(), size, step_bytes)
                        size += step_bytes
                except OSError as error:
                    assert error.errno == errno.ENOSPC
        assert os.statvfs(self.mount_point).f_bavail == 0

    def release_space(self) -> None:
        (self.mount_point / "filler").unlink()


class VolatileFileSystem(LoopFileSystem):
    """Its disk has a write cache, so a power cut also discards unsynced direct writes."""

    def mount_image(self) -> None:
        disk_file = self.image_file.with_suffix(".disk")
        disk_file.touch()
        self._server = subprocess.Popen(
            [Path(BINARY).with_name("volatile_disk_server"), self.image_file, disk_file],
            stdout=subprocess.PIPE)
        assert self._server.stdout is not None
        with self._server.stdout as output:
            assert output.readline(), f"volatile_disk_server cannot mount {disk_file}"
        try:
            self._mount_file(disk_file)
        finally:
            # The loop device keeps the file open.
            subprocess.run(["umount", "--lazy", disk_file], check=True)

    def cut_power(self) -> None:
        """Fails all further I/O of the disk."""
        self._server.kill()
        self._server.wait()

    def unmount_image(self) -> None:
        super().unmount_image()
        self.cut_power()

    def remount_image(self) -> None:
        self.unmount_image()
        self.mount_image()
