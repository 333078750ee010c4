"""Calls that Linux answers alone on a mount that gets no recalls (docs/mount.md)."""

import contextlib
import errno
import os
import subprocess
from pathlib import Path

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import wait_until
from mounts import open_descriptor, pause_process, run_mount, run_mount_process
from test_mount_coherence import append_bytes, get_kernel_size
from test_mount_expiry import has_extended_size

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=True)]


def test_stopped_mount_reports_the_unread_bytes(shared_cluster, directory, mount, tmp_path):
    (mount / "file").write_bytes(b"first,")
    with (run_mount_process(shared_cluster, tmp_path / "paused", "--path", directory) as process,
          open_descriptor(tmp_path / "paused/file", os.O_RDONLY) as descriptor,
          pause_process(process)):
        append_bytes(mount / "file", b"second")
        size = get_kernel_size(descriptor)
    check_promise(size == 12, f"FIONREAD is {size} for a file of 12 bytes")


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


def has_mount_clone(process):
    with contextlib.suppress(FileNotFoundError):
        return any(os.readlink(link) == "/" for link in Path(f"/proc/{process.pid}/fd").iterdir())
    return True


def test_lazily_unmounted_mount_seeks_to_the_new_end(shared_cluster, directory, mount, tmp_path):
    """The file is opened once the mount has no clone, as one without CAP_SYS_ADMIN never has."""
    (mount / "file").write_bytes(b"first,")
    with (run_mount_process(shared_cluster, tmp_path / "old", "--path", directory) as process,
          open_descriptor(tmp_path / "old", os.O_PATH) as root,
          contextlib.ExitStack() as stack):
        subprocess.run(["fusermount3", "-uz", tmp_path / "old"], check=True)
        wait_until(lambda: not has_mount_clone(process))
        descriptor = stack.enter_context(open_descriptor(f"/proc/self/fd/{root}/file", os.O_RDONLY))
        append_bytes(mount / "file", b"second")
        try:
            size = os.lseek(descriptor, 0, os.SEEK_END)
        except OSError as error:
            assert error.errno == errno.EIO
            size = None
    assert size in (None, 12)
    check_promise(size == 12, "lseek(SEEK_END) failed with EIO")
