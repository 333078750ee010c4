"""Limits of the mount below feature level 3, without ptrace permission, and of truncations."""

import contextlib
import errno
import itertools
import os
import random
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import CommandLine
from mounts import open_descriptor, run_mount
from test_mount_writes import RWF_NOAPPEND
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
@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_write_without_append_needs_no_ptrace_permission(shared_cluster, directory, tmp_path):
    (tmp_path / "probe").touch()
    with open_descriptor(tmp_path / "probe", os.O_WRONLY | os.O_APPEND) as descriptor:
        try:
            os.pwritev(descriptor, [b"probe"], 0, RWF_NOAPPEND)
        except (NotImplementedError, OSError):
            pytest.skip("needs Linux 6.9")
    shared_cluster.write_file(f"{directory}/file", b"header,body")
    client = CommandLine(shared_cluster.config_file)
    client.program[:0] = ["setpriv", "--bounding-set=-sys_ptrace"]
    with (run_mount(client, tmp_path / "mount", "--path", directory) as mount,
          open_descriptor(mount / "file", os.O_WRONLY | os.O_APPEND) as descriptor):
        try:
            os.pwritev(descriptor, [b"HEADER"], 0, RWF_NOAPPEND)
        except OSError as error:
            assert error.errno == errno.EINVAL

    content = shared_cluster.read_file(f"{directory}/file")
    check_promise(content == b"HEADER,body", f"RWF_NOAPPEND at offset 0 left {content!r}")


@pytest.mark.root
@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_refused_truncation_keeps_the_set_user_id_bit(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("team", "add", "team", "--client-config", tmp_path / "team.toml")
    cluster.run_command("team", "quota", "team", "--bytes=1MiB")
    client = CommandLine(tmp_path / "team.toml")
    client.write_file("/team/file", b"content")
    with run_mount(client, tmp_path / "mount", "--path=/team") as mount:
        (mount / "file").chmod(0o4755)

        result = subprocess.run(["setpriv", "--bounding-set=-fsetid", "truncate", "--size=2M",
                                 mount / "file"], check=False)

        mode = stat.S_IMODE((mount / "file").stat().st_mode)
    assert result.returncode == 1
    assert client.read_file("/team/file") == b"content"
    check_promise(mode == 0o4755, f"a truncation above the quota changed mode 4755 to {mode:o}")
