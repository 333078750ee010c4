"""A probe of the mount is still running when the last file has been closed."""

import os

import pytest

from broken_promise import BrokenPromiseError, check_promise
from test_mount_unmount import try_unmount_after_close

pytestmark = [pytest.mark.known_bug, pytest.mark.root]


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_unmount_succeeds_directly_after_a_truncation(shared_cluster, directory, tmp_path):
    for index in range(40):
        shared_cluster.write_file(f"{directory}/file{index}", b"a")
        path = tmp_path / f"mount{index}/file{index}"
        check_promise(
            try_unmount_after_close(shared_cluster, directory, path, os.O_WRONLY | os.O_TRUNC),
            "the unmount failed with EBUSY")
