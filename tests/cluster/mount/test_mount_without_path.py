"""Files that stay open on a mount to which no path leads."""

import os

import pytest

import io_uring
from local_cluster import wait_until
from mounts import open_descriptor, pause_process, run_mount_process, run_program
from test_mount_coherence import append_bytes
from test_mount_expiry import get_cached_size, has_extended_size

pytestmark = pytest.mark.root


@pytest.mark.parametrize("is_covered", [False, True], ids=["lazily_unmounted", "covered"])
def test_open_file_stays_current(shared_cluster, directory, mount, tmp_path, is_covered):
    (mount / "file").write_bytes(b"first,")
    mount_point = tmp_path / "hidden"
    with run_mount_process(shared_cluster, mount_point, "--path", directory) as process:
        with open_descriptor(mount_point / "file", os.O_RDONLY | os.O_DIRECT) as descriptor:
            command = ["mount", "-t", "tmpfs", "cover"] if is_covered else ["umount", "--lazy"]
            run_program(*command, mount_point)
            try:
                append_bytes(mount / "file", b"second")
                assert io_uring.read_range(descriptor, 100, 6) == b"second"
                assert os.lseek(descriptor, 0, os.SEEK_END) == 12
                with pause_process(process):
                    wait_until(lambda: has_extended_size(descriptor))
                wait_until(lambda: get_cached_size(descriptor) == 12)
            finally:
                if is_covered:
                    run_program("umount", mount_point)
        if not is_covered:
            assert process.wait(60) == 0
