"""A gap in the power cut of tests/cluster/test_power_cut.py."""

import mmap
import os

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import KIB, MIB
from mounts import open_descriptor

pytestmark = [pytest.mark.known_bug, pytest.mark.root]

SECTOR_BYTES = 4 * KIB


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_power_cut_discards_an_unsynced_direct_overwrite(create_file_system, tmp_path):
    """Otherwise the power-cut tests cannot detect a missing fdatasync() after such a write."""
    file_system = create_file_system(tmp_path / "disk", 64 * MIB)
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

    content = path.read_bytes()
    assert content in (b"S" * SECTOR_BYTES, b"U" * SECTOR_BYTES)
    check_promise(content == b"S" * SECTOR_BYTES, "an unsynced O_DIRECT write survived the cut")
