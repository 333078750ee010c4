"""Limits of the mount below feature level 3 and without ptrace permission."""

import contextlib
import errno
import itertools
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import CommandLine
from mounts import open_descriptor, run_mount
from test_mount_races import repeat_call
from test_s3_limits import RACE_SECONDS, start_upgraded_cluster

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
def test_directory_that_escapes_a_replacing_rename_at_level_2_stays_usable(cluster, tmp_path):
    start_upgraded_cluster(cluster, "0.2.0")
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


@pytest.mark.root
@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_overwrite_of_an_append_needs_no_ptrace_permission(shared_cluster, directory, mount,
                                                           tmp_path):
    (mount / "file").write_bytes(bytes(8))
    client = CommandLine(shared_cluster.config_file)
    client.program[:0] = ["setpriv", "--bounding-set=-sys_ptrace"]
    stale_offsets = []

    def overwrite_byte(offset):
        try:
            with open_descriptor(tmp_path / "writer/file", os.O_WRONLY | os.O_SYNC) as descriptor:
                os.pwrite(descriptor, b"b", offset)
        except OSError as error:
            assert error.errno == errno.ESTALE
            stale_offsets.append(offset)

    with (run_mount(client, tmp_path / "writer", "--path", directory) as writer,
          open_descriptor(writer / "file", os.O_RDONLY),
          open_descriptor(mount / "file", os.O_WRONLY | os.O_APPEND | os.O_SYNC) as appender,
          contextlib.ExitStack() as stack):
        for _ in range(4):
            stack.enter_context(repeat_call(lambda: overwrite_byte(0)))
        for offset in range(8, 308):
            os.write(appender, b"a")
            overwrite_byte(offset)
            check_promise(not stale_offsets, f"overwrites gave ESTALE at offsets {stale_offsets}")
