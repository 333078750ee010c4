"""Calls that Linux answers alone on a mount that gets no recalls (docs/mount.md)."""

import contextlib
import errno
import os

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import wait_until
from mounts import open_descriptor, pause_process, run_mount
from test_mount_coherence import append_bytes
from test_mount_expiry import has_extended_size
from test_mount_without_path import run_unreachable_mount

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=True)]


def test_append_flag_succeeds_during_an_outage(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    has_failed = False
    with (run_mount(cluster, tmp_path / "mount") as mount,
          open_descriptor(mount / "file", os.O_CREAT | os.O_RDWR) as descriptor,
          contextlib.ExitStack() as pauses):
        for node in cluster.get_nodes(role="master"):
            pauses.enter_context(pause_process(node))
        wait_until(lambda: has_extended_size(descriptor))
        try:
            os.pwritev(descriptor, [b"content"], -1, os.RWF_APPEND)
        except OSError as error:
            assert error.errno == errno.ESTALE
            has_failed = True
    check_promise(not has_failed, "RWF_APPEND failed with ESTALE before the timeout")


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
