"""Calls on a mount while another client replaces, moves or removes their target."""

import contextlib
import errno
import itertools
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from mounts import (get_errno, open_descriptor, pause_process, run_mount_process,
                    start_blocking_call)


@contextlib.contextmanager
def repeat_call(function):
    """Calls `function` in another thread until the context ends."""
    stop_event = threading.Event()

    def run_loop():
        while not stop_event.is_set():
            function()

    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(run_loop)
        try:
            yield
        finally:
            stop_event.set()
        result.result()


def test_attributes_of_a_replaced_file_can_change(mount, other_mount):
    def replace_file():
        (other_mount / "next").touch()
        os.rename(other_mount / "next", other_mount / "file")

    replace_file()
    with repeat_call(replace_file):
        for _ in range(50):
            os.chmod(mount / "file", 0o600)
            os.utime(mount / "file")
            os.truncate(mount / "file", 0)


def test_node_of_a_purged_file_is_stale(shared_cluster, directory, mount):
    """After ESTALE, the kernel repeats a call on a path with a new lookup."""
    (mount / "file").touch()
    with open_descriptor(mount / "file", os.O_PATH) as descriptor:
        shared_cluster.run_command("rm", "--purge", f"{directory}/file")
        path = f"/proc/self/fd/{descriptor}"
        assert get_errno(os.stat, path) == errno.ESTALE
        assert get_errno(os.chmod, path, 0o600) == errno.ESTALE
        assert get_errno(os.open, path, os.O_RDONLY) == errno.ESTALE


def test_directory_that_escapes_a_replacing_rename_keeps_its_entries(mount, other_mount):
    def try_replacing(parent):
        with contextlib.suppress(OSError):
            os.rename(mount / parent / "next", mount / parent / "current")

    for parent in map(str, range(20)):
        (mount / parent / "next").mkdir(parents=True)
        (mount / parent / "current").mkdir()
        (mount / parent / "current/file").touch()
        with open_descriptor(mount / parent / "current", os.O_RDONLY) as descriptor:
            with repeat_call(lambda: try_replacing(parent)):
                os.rename(other_mount / parent / "current", other_mount / parent / "old")
            try:
                assert os.listdir(descriptor) == ["file"]
            except OSError as error:
                assert error.errno in (errno.EIO, errno.ESTALE)


@pytest.mark.parametrize("is_remote", [False, True])
def test_current_directory_keeps_its_path_beside_lookups(mount, other_mount, is_remote):
    renaming_mount = other_mount if is_remote else mount
    (mount / "0").mkdir()
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, cwd=mount / "0") as process:
        for index in range(30):
            with repeat_call((mount / str(index)).exists):
                os.rename(renaming_mount / str(index), renaming_mount / str(index + 1))
            wait_until(lambda: os.readlink(f"/proc/{process.pid}/cwd") == f"{mount}/{index + 1}")


def test_late_move_does_not_fail_unrelated_paths(shared_cluster, directory, mount, tmp_path):
    (mount / "old/moved").mkdir(parents=True)
    (mount / "unrelated").write_bytes(b"content")
    with (run_mount_process(shared_cluster, tmp_path / "paused", "--path", directory) as process,
          ThreadPoolExecutor(1) as executor,
          subprocess.Popen(["cat"], stdin=subprocess.PIPE, cwd=tmp_path / "paused/old/moved")):
        with pause_process(process):
            os.rename(mount / "old/moved", mount / "moved")
            content = start_blocking_call(executor, (tmp_path / "paused/unrelated").read_bytes)
        assert content.result() == b"content"


def test_rotation_of_entered_directories_starts_few_threads(shared_cluster, directory, tmp_path):
    names = ["blue", "green", "red"]
    mount = tmp_path / "mount"
    with (run_mount_process(shared_cluster, mount, "--path", directory) as process,
          contextlib.ExitStack() as stack):
        for name in names:
            (mount / name).mkdir()
            stack.enter_context(subprocess.Popen(["cat"], stdin=subprocess.PIPE, cwd=mount / name))
        for destination, source in 2 * list(itertools.pairwise(["spare", *names, "spare"])):
            os.rename(mount / source, mount / destination)
        for _ in range(200):
            os.stat(mount / names[0])
            if len(os.listdir(f"/proc/{process.pid}/task")) > 200:
                process.kill()


def test_undeleted_directory_does_not_appear_empty(shared_cluster, directory, mount):
    (mount / "work").mkdir()
    (mount / "work/file").touch()
    with open_descriptor(mount / "work", os.O_RDONLY) as descriptor:
        shared_cluster.run_command("rm", "-r", f"{directory}/work")
        assert os.listdir(descriptor) == []
        shared_cluster.run_command("undelete", f"{directory}/work")
        assert get_errno(os.listdir, descriptor) == errno.ESTALE
    assert os.listdir(mount / "work") == ["file"]
