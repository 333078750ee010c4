"""The mount on a cluster that is still at feature level 1."""

import errno
import os

import pytest

import io_uring
from mounts import get_errno, open_descriptor, run_mount
from test_stored_cluster import stored_cluster  # noqa: F401

pytestmark = pytest.mark.parametrize("stored_cluster", ["0.1.0"], indirect=True)


def append_with_flag(descriptor, content):
    os.pwritev(descriptor, [content], 0, os.RWF_APPEND | os.RWF_SYNC)


def test_append_flag_does_not_overwrite_another_client(stored_cluster, tmp_path):  # noqa: F811
    stored_cluster.start_nodes()
    with run_mount(stored_cluster, tmp_path / "mount", "--path=/early") as mount:
        descriptor = os.open(mount / "log", os.O_CREAT | os.O_WRONLY)
        append_with_flag(descriptor, b"first,")
        append_with_flag(descriptor, b"second,")
        stored_cluster.run_command("append", "-", "/early/log", stdin=b"third,")
        assert get_errno(append_with_flag, descriptor, b"stale") == errno.ESTALE
        assert get_errno(os.close, descriptor) == errno.ESTALE
        with open_descriptor(mount / "log", os.O_WRONLY) as descriptor:
            append_with_flag(descriptor, b"fourth")
    assert stored_cluster.read_file("/early/log") == b"first,second,third,fourth"


def test_directories_can_be_replaced_and_removed(stored_cluster, tmp_path):  # noqa: F811
    stored_cluster.start_nodes()
    with run_mount(stored_cluster, tmp_path / "mount", "--path=/early") as mount:
        for name in ("next", "current"):
            (mount / name).mkdir()
        os.rename(mount / "next", mount / "current")
        (mount / "current").rmdir()
    assert not {"next", "current"} & set(stored_cluster.list_names("/early"))


def test_io_uring_reads_the_append_of_another_client(stored_cluster, tmp_path):  # noqa: F811
    stored_cluster.start_nodes()
    stored_cluster.write_file("/early/growing", b"first,")
    with (run_mount(stored_cluster, tmp_path / "mount", "--path=/early") as mount,
          open_descriptor(mount / "growing", os.O_RDONLY | os.O_DIRECT) as descriptor):
        stored_cluster.run_command("append", "-", "/early/growing", stdin=b"second")
        assert io_uring.read_range(descriptor, 100, 6) == b"second"


def test_renamed_directory_does_not_appear_empty(stored_cluster, tmp_path):  # noqa: F811
    stored_cluster.start_nodes()
    with run_mount(stored_cluster, tmp_path / "mount", "--path=/early") as mount:
        (mount / "old").mkdir()
        (mount / "old/file").touch()
        with open_descriptor(mount / "old", os.O_RDONLY) as descriptor:
            stored_cluster.run_command("mv", "/early/old", "/early/new")
            assert get_errno(os.listdir, descriptor) == errno.ESTALE
            assert get_errno(lambda: os.stat("file", dir_fd=descriptor)) == errno.ESTALE
        assert get_errno(os.stat, mount / "old/file") == errno.ENOENT


def test_mkdir_stores_its_mode(stored_cluster, tmp_path):  # noqa: F811
    stored_cluster.start_nodes()
    with run_mount(stored_cluster, tmp_path / "mount", "--path=/early") as mount:
        (mount / "new").mkdir(0o700)
    assert stored_cluster.get_report("stat", "/early/new")["attributes"] == {"posix.mode": "700"}
