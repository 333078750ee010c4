"""An ext4 file system in an image file, on which a power cut discards unsynced writes."""

import errno
import fcntl
import os
import struct
import subprocess
from pathlib import Path

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class LoopFileSystem:
    def __init__(self, image_file: Path, mount_point: Path, size: int) -> None:
        self.image_file = image_file
        self.mount_point = mount_point
        with open(image_file, "wb") as image:
            image.truncate(size)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image_file], check=True)
        mount_point.mkdir(parents=True)

    def mount_image(self) -> None:
        # The long commit interval keeps the journal from making unsynced changes durable.
        subprocess.run(["mount", "-o", "loop,commit=600", self.image_file, self.mount_point],
                       check=True)

    def unmount_image(self) -> None:
        if os.path.ismount(self.mount_point):
            subprocess.run(["umount", self.mount_point], check=True)

    def remount_image(self) -> None:
        """Mounts a copy, since a mount namespace of another test can keep the old mount alive."""
        self.unmount_image()
        copy_file = self.image_file.with_suffix(".copy")
        subprocess.run(["cp", "--sparse=always", self.image_file, copy_file], check=True)
        copy_file.replace(self.image_file)
        self.mount_image()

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

    def cut_power(self) -> None:
        """Fails all further I/O without writing the journal or the page cache."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            flags = struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)
