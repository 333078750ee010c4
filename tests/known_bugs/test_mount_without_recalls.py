"""Calls that Linux answers alone on a mount that gets no recalls (docs/mount.md)."""

import errno
import os
import subprocess

import pytest

import io_uring
from broken_promise import BrokenPromiseError, check_promise
from mounts import open_descriptor, pause_process, run_mount, run_mount_process
from test_mount_coherence import append_bytes, get_kernel_size
from test_stored_cluster import stored_cluster  # noqa: F401

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=True)]


def test_stopped_mount_reports_the_unread_bytes(shared_cluster, directory, mount, tmp_path):
    (mount / "file").write_bytes(b"first,")
    with (run_mount_process(shared_cluster, tmp_path / "paused", "--path", directory) as process,
          open_descriptor(tmp_path / "paused/file", os.O_RDONLY) as descriptor,
          pause_process(process)):
        append_bytes(mount / "file", b"second")
        size = get_kernel_size(descriptor)
    check_promise(size == 12, f"FIONREAD is {size} for a file of 12 bytes")


def test_lazily_unmounted_mount_seeks_to_the_new_end(shared_cluster, directory, mount, tmp_path):
    (mount / "file").write_bytes(b"first,")
    with (run_mount(shared_cluster, tmp_path / "old", "--path", directory) as old_mount,
          open_descriptor(old_mount / "file", os.O_RDONLY) as descriptor):
        subprocess.run(["fusermount3", "-uz", old_mount], check=True)
        append_bytes(mount / "file", b"second")
        try:
            size = os.lseek(descriptor, 0, os.SEEK_END)
        except OSError as error:
            assert error.errno == errno.EIO
            size = None
    assert size in (None, 12)
    check_promise(size == 12, "lseek(SEEK_END) failed with EIO")


@pytest.mark.parametrize("stored_cluster", ["0.1.0"], indirect=True)
def test_mount_at_level_1_gives_no_false_end(stored_cluster, tmp_path):  # noqa: F811
    stored_cluster.start_nodes()
    stored_cluster.write_file("/early/growing", b"first,")
    with (run_mount(stored_cluster, tmp_path / "mount", "--path=/early") as mount,
          open_descriptor(mount / "growing", os.O_RDONLY | os.O_DIRECT) as descriptor):
        stored_cluster.run_command("append", "-", "/early/growing", stdin=b"second")
        content = io_uring.read_range(descriptor, 100, 6)
    check_promise(content == b"second", f"a read of an acknowledged append returned {content!r}")
