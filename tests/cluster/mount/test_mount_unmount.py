"""A mount without open files can be unmounted."""

import ctypes
import errno
import os

import pytest

from mounts import create_client_without_clone, run_abortable_mount

pytestmark = pytest.mark.root


def try_unmount_after_close(cluster, directory, path, open_flags):
    """Mounts `directory` at the parent of `path`. Returns False if the unmount gives EBUSY."""
    unmount = ctypes.CDLL(None, use_errno=True).umount2
    root = path.parent
    with run_abortable_mount(cluster, root, "--path", directory):
        os.close(os.open(path, open_flags))
        is_unmounted = unmount(bytes(root), 0) == 0
        assert is_unmounted or ctypes.get_errno() == errno.EBUSY
    return is_unmounted


def test_unmount_succeeds_directly_after_a_close(shared_cluster, directory, tmp_path):
    for index in range(20):
        # Every second mount opens the file that the previous one has created.
        path = tmp_path / f"mount{index}/file{index // 2}"
        assert try_unmount_after_close(shared_cluster, directory, path, os.O_WRONLY | os.O_CREAT)


def test_unmount_succeeds_directly_after_a_truncation(shared_cluster, directory, tmp_path):
    for index in range(40):
        shared_cluster.write_file(f"{directory}/file{index}", b"a")
        path = tmp_path / f"mount{index}/file{index}"
        assert try_unmount_after_close(shared_cluster, directory, path, os.O_WRONLY | os.O_TRUNC)


@pytest.mark.parametrize("call", [os.stat, os.listdir])
@pytest.mark.parametrize("has_clone", [True, False])
def test_unmount_succeeds_directly_after_a_lookup(shared_cluster, directory, tmp_path, call,
                                                  has_clone):
    shared_cluster.run_command("mkdir", f"{directory}/subdirectory")
    client = (shared_cluster if has_clone
              else create_client_without_clone(shared_cluster, tmp_path / "trace"))
    unmount = ctypes.CDLL(None).umount2
    for index in range(40):
        root = tmp_path / f"mount{index}"
        with run_abortable_mount(client, root, "--path", directory):
            call(root / "subdirectory")
            assert unmount(bytes(root), 0) == 0
