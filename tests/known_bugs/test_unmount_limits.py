"""A probe of the mount is still running when the last call has returned."""

import ctypes

import pytest

from broken_promise import BrokenPromiseError, check_promise
from mounts import run_abortable_mount

pytestmark = [pytest.mark.known_bug, pytest.mark.root]


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_unmount_succeeds_directly_after_a_stat(shared_cluster, directory, tmp_path):
    shared_cluster.run_command("mkdir", f"{directory}/subdirectory")
    unmount = ctypes.CDLL(None).umount2
    for index in range(40):
        root = tmp_path / f"mount{index}"
        with run_abortable_mount(shared_cluster, root, "--path", directory):
            (root / "subdirectory").stat()
            check_promise(unmount(bytes(root), 0) == 0, "the unmount failed")
