"""Calls that Linux answers alone on a mount that gets no recalls (docs/mount.md)."""

import errno
import os

import pytest

from broken_promise import BrokenPromiseError, check_promise
from mounts import open_descriptor
from test_mount_coherence import append_bytes
from test_mount_without_path import run_unreachable_mount

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=True)]


def test_lazily_unmounted_mount_seeks_to_the_new_end(shared_cluster, directory, mount, tmp_path):
    (mount / "file").write_bytes(b"first,")
    with (run_unreachable_mount(shared_cluster, tmp_path / "old", directory) as root,
          open_descriptor(root / "file", os.O_RDONLY) as descriptor):
        append_bytes(mount / "file", b"second")
        try:
            size = os.lseek(descriptor, 0, os.SEEK_END)
        except OSError as error:
            assert error.errno == errno.EIO
            size = None
    assert size in (None, 12)
    check_promise(size == 12, "lseek(SEEK_END) failed with EIO")
