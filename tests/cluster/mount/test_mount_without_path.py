"""Files that stay open on a mount to which no path leads."""

import contextlib
import os
import time
from pathlib import Path

import pytest

import io_uring
from local_cluster import wait_until
from mounts import (create_unprivileged_client, open_descriptor, pause_process, run_mount_process,
                    run_program)
from test_mount_coherence import append_bytes
from test_mount_directories import get_parent_inode_number
from test_mount_expiry import get_cached_size, has_extended_size
from test_mount_write_offsets import pause_processes

pytestmark = pytest.mark.root


@pytest.mark.parametrize("is_covered", [False, True], ids=["lazily_unmounted", "covered"])
@pytest.mark.parametrize("is_privileged", [True, False], ids=["privileged", "unprivileged"])
def test_open_file_stays_current(shared_cluster, directory, mount, tmp_path, is_covered,
                                 is_privileged):
    (mount / "file").write_bytes(b"first,")
    mount_point = tmp_path / "hidden"
    # pause_process() does not support a traced process.
    masters = shared_cluster.get_nodes(role="master")
    client = (shared_cluster if is_privileged
              else create_unprivileged_client(shared_cluster, tmp_path / "trace"))
    with run_mount_process(client, mount_point, "--path", directory) as process:
        with open_descriptor(mount_point / "file", os.O_RDONLY | os.O_DIRECT) as descriptor:
            command = ["mount", "-t", "tmpfs", "cover"] if is_covered else ["umount", "--lazy"]
            run_program(*command, mount_point)
            try:
                append_bytes(mount / "file", b"second")
                assert io_uring.read_range(descriptor, 100, 6) == b"second"
                assert os.lseek(descriptor, 0, os.SEEK_END) == 12
                with (pause_process(process) if is_privileged else pause_processes(masters)):
                    wait_until(lambda: has_extended_size(descriptor))
                wait_until(lambda: get_cached_size(descriptor) == 12)
            finally:
                if is_covered:
                    run_program("umount", mount_point)
        if not is_covered:
            assert process.wait(60) == 0


def has_mount_clone(process):
    with contextlib.suppress(FileNotFoundError):
        return any(os.readlink(link) == "/" for link in Path(f"/proc/{process.pid}/fd").iterdir())
    return True


@contextlib.contextmanager
def run_unreachable_mount(cluster, mount_point, directory):
    """Yields a path to the root of a mount that has neither a mount point nor a clone.

    A mount without CAP_SYS_ADMIN and user namespaces never has a clone.
    """
    with (run_mount_process(cluster, mount_point, "--path", directory) as process,
          open_descriptor(mount_point, os.O_PATH) as root):
        run_program("fusermount3", "-uz", mount_point)
        wait_until(lambda: not has_mount_clone(process))
        yield Path(f"/proc/self/fd/{root}")


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR | os.O_APPEND], ids=["read", "append"])
def test_unreachable_mount_gives_no_false_end(shared_cluster, directory, mount, tmp_path, flags):
    (mount / "file").write_bytes(b"first,")
    with (run_unreachable_mount(shared_cluster, tmp_path / "hidden", directory) as root,
          open_descriptor(root / "file", flags | os.O_DIRECT) as descriptor):
        append_bytes(mount / "file", b"second")
        assert io_uring.read_range(descriptor, 100, 6) == b"second"


def test_unreachable_mount_shows_its_write_under_another_name(shared_cluster, directory, mount,
                                                              tmp_path):
    (mount / "old").write_bytes(b"first,")
    with (run_unreachable_mount(shared_cluster, tmp_path / "hidden", directory) as root,
          open_descriptor(root / "old", os.O_RDONLY | os.O_DIRECT) as descriptor):
        (mount / "old").rename(mount / "new")
        append_bytes(root / "new", b"second")
        assert io_uring.read_range(descriptor, 100, 6) == b"second"


def test_unreachable_mount_shows_no_old_parent(shared_cluster, directory, mount, tmp_path):
    (mount / "old/work").mkdir(parents=True)
    (mount / "new").mkdir()
    with (run_unreachable_mount(shared_cluster, tmp_path / "hidden", directory) as root,
          open_descriptor(root / "old/work", os.O_PATH) as descriptor):
        (mount / "old/work").rename(mount / "new/work")
        expected = None, (mount / "new").stat().st_ino
        assert get_parent_inode_number(descriptor) in expected
        # This outlasts the fence that follows a correction.
        time.sleep(2)
        assert get_parent_inode_number(descriptor) in expected
