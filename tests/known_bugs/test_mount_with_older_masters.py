"""Limits of a current mount whose masters run release 0.2.0."""

import contextlib
import errno
import itertools
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import BINARY
from mounts import open_descriptor, run_mount
from test_recovery_limits import LEVEL_2_BINARY, TOPOLOGY
from test_s3_limits import RACE_SECONDS

pytestmark = pytest.mark.known_bug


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


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_directory_that_escapes_a_replacing_rename_under_0_2_0_stays_usable(cluster, tmp_path):
    cluster.program = [LEVEL_2_BINARY]
    cluster.start_nodes(*TOPOLOGY)
    cluster.program = [BINARY]
    cluster.run_command("mkdir", "/bucket")
    with (run_mount(cluster, tmp_path / "mount", "--path=/bucket") as mount,
          run_mount(cluster, tmp_path / "other", "--path=/bucket") as other_mount,
          ThreadPoolExecutor(1) as executor):
        deadline = time.monotonic() + RACE_SECONDS
        for parent in map(str, itertools.count()):
            if time.monotonic() > deadline:
                break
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
                check_promise(not (has_escaped and is_marked_as_removed(descriptor)),
                              f"mkdir in the existing directory {parent}/old gives ENOENT")
