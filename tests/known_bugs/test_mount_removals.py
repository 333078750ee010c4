"""Directories that are in use on a mount when they are removed."""

import errno
import os

import pytest

from broken_promise import BrokenPromiseError, check_promise
from mounts import open_descriptor, run_mount

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=True)]


def test_directory_that_the_mount_removed_is_not_empty_after_an_undeletion(shared_cluster,
                                                                           directory, mount):
    (mount / "work").mkdir()
    with open_descriptor(mount / "work", os.O_RDONLY) as descriptor:
        (mount / "work").rmdir()
        shared_cluster.run_command("undelete", f"{directory}/work")
        (mount / "work/file").touch()
        try:
            names = os.listdir(descriptor)
        except OSError as error:
            assert error.errno == errno.ESTALE
            return
    check_promise(names == ["file"], f"the directory has the entries {names}")


def test_mount_writes_after_the_purge_of_its_root(shared_cluster, directory, tmp_path):
    shared_cluster.run_command("mkdir", f"{directory}/prefix")
    with run_mount(shared_cluster, tmp_path / "mount", "--path", f"{directory}/prefix") as mount:
        shared_cluster.run_command("rm", "-r", "--purge", f"{directory}/prefix")
        try:
            (mount / "file").write_bytes(b"content")
        except OSError as error:
            assert error.errno in (errno.ENOENT, errno.ESTALE)
            raise BrokenPromiseError(f"the write failed: {error}") from error
