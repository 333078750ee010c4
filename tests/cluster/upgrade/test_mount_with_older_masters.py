"""A current mount whose masters run an earlier release."""

import contextlib
import errno
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import BINARY
from mounts import open_descriptor, run_mount
from test_mount_expiry import CLUSTER_OPTIONS
from test_upgrade import get_release_binary

pytestmark = pytest.mark.upgrade


def try_delayed_rename(source, destination, delay_seconds):
    time.sleep(delay_seconds)
    with contextlib.suppress(OSError):
        os.rename(source, destination)


def is_marked_as_removed(directory_descriptor):
    try:
        os.mkdir("child", dir_fd=directory_descriptor)
    except OSError as error:
        return error.errno == errno.ENOENT
    return False


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_directory_that_escapes_a_replacing_rename_is_not_removed(cluster, tmp_path, release):
    cluster.program = [get_release_binary(release)]
    cluster.start_nodes(*CLUSTER_OPTIONS)
    cluster.program = [BINARY]
    cluster.run_command("mkdir", "/bucket")
    with (run_mount(cluster, tmp_path / "mount", "--path=/bucket") as mount,
          run_mount(cluster, tmp_path / "other", "--path=/bucket") as other_mount,
          ThreadPoolExecutor(1) as executor):
        for parent in map(str, range(30)):
            (mount / parent / "next/marker").mkdir(parents=True)
            (mount / parent / "current").mkdir()
            with open_descriptor(mount / parent / "current", os.O_RDONLY) as descriptor:
                move = executor.submit(try_delayed_rename, other_mount / parent / "current",
                                       other_mount / parent / "old", random.uniform(0, 0.003))
                try_delayed_rename(mount / parent / "next", mount / parent / "current",
                                   random.uniform(0, 0.003))
                move.result()
                has_escaped = (sorted(cluster.list_names(f"/bucket/{parent}")) == ["current", "old"]
                               and not cluster.list_names(f"/bucket/{parent}/old"))
                assert not (has_escaped and is_marked_as_removed(descriptor))
        for name in ("next", "current"):
            (mount / name).mkdir()
        os.rename(mount / "next", mount / "current")
        (mount / "current").rmdir()
