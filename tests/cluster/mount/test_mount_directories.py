"""getcwd() and ".." after another client's rename or removal, which send no request."""

import contextlib
import ctypes
import errno
import os
import signal
import struct
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest

import io_uring
from local_cluster import CommandLine, wait_until
from mounts import (create_injected_client, get_errno, open_descriptor, pause_process,
                    run_abortable_mount, run_mount, run_mount_process)

# Enters the directory in its first input line, and removes "../file" after the second.
REMOVAL_PROGRAM = """
import contextlib, os
print(flush=True)
os.chdir(input())
print(flush=True)
input()
with contextlib.suppress(OSError):
    os.unlink("../file")
print(flush=True)
input()
"""


def get_dot_inode_numbers(directory):
    entries = ctypes.create_string_buffer(4096)
    os.lseek(directory, 0, os.SEEK_SET)
    ctypes.CDLL(None).getdents64(directory, entries, len(entries))
    return struct.unpack_from("Q16xQ", entries)


def get_parent_inode_number(directory):
    """Returns None after an error."""
    with contextlib.suppress(OSError):
        return os.stat("..", dir_fd=directory).st_ino
    return None


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_PATH])
@pytest.mark.parametrize("parent", [".", "old"])
def test_parent_follows_a_remote_move(mount, other_mount, parent, flags):
    (mount / parent / "work").mkdir(parents=True)
    (mount / parent / "work/link").symlink_to("../file")
    (mount / parent / "file").write_bytes(b"old")
    (other_mount / "new").mkdir()
    (other_mount / "new/file").write_bytes(b"new")
    with open_descriptor(mount / parent / "work", flags) as directory:
        (other_mount / parent / "work").rename(other_mount / "new/work")
        (mount / parent / "work").mkdir()
        assert Path(f"/proc/self/fd/{directory}/link").read_bytes() == b"new"
        os.mkdir("../created", dir_fd=directory)
        io_uring.unlink_file(directory, b"../file")
        with contextlib.chdir(f"/proc/self/fd/{directory}"):
            os.rename("link", "../link")
            os.chdir("..")
            assert Path.cwd() == mount / "new"
    assert os.listdir(mount / "new") == ["created", "link", "work"]
    assert (mount / parent / "file").read_bytes() == b"old"


@pytest.mark.parametrize("options", [(), ("--metadata-cache=1h",)])
def test_current_directory_follows_its_ancestor(shared_cluster, directory, tmp_path, options):
    (tmp_path / "outside").write_bytes(b"outside")
    with run_mount(shared_cluster, tmp_path / "mount", "--path", directory, *options) as mount:
        for path in ("a/work", "sibling/old", "new/sibling/new"):
            (mount / path).mkdir(parents=True)
        with contextlib.chdir(mount / "a/work"), open_descriptor("..", os.O_RDONLY) as moved:
            inode_number = os.fstat(moved).st_ino
            assert get_dot_inode_numbers(moved) == (inode_number, mount.stat().st_ino)
            for source, destination in (("a", "b"), ("b", "new/c")):
                shared_cluster.run_command("mv", f"{directory}/{source}",
                                           f"{directory}/{destination}")
                assert Path.cwd() == mount / destination / "work"
            assert os.listdir("../../sibling") == ["new"]
            assert Path("../../../../outside").read_bytes() == b"outside"
            assert get_dot_inode_numbers(moved) == (inode_number, (mount / "new").stat().st_ino)


def test_mount_of_the_root_follows_a_granting_team(add_team, tmp_path):
    (owner_name, owner), (reader_name, reader) = add_team(), add_team()
    owner.run_command("mkdir", f"/{owner_name}/old")
    with run_mount(reader, tmp_path / "mount") as mount:
        owner.run_command("team", "grant", owner_name, reader_name, "read")
        with contextlib.chdir(mount / owner_name / "old"):
            owner.run_command("mv", f"/{owner_name}/old", f"/{owner_name}/new")
            assert Path.cwd() == mount / owner_name / "new"


@pytest.mark.parametrize("path", ["tree", "tree/work"])
def test_remotely_removed_directory_has_no_path(shared_cluster, directory, mount, path):
    (mount / "tree/work").mkdir(parents=True)
    with contextlib.chdir(mount / path):
        shared_cluster.run_command("rm", "-r", f"{directory}/tree")
        assert get_errno(os.getcwd) == errno.ENOENT


def test_directory_that_replaces_another_keeps_its_path(mount, other_mount):
    (mount / "target/removed").mkdir(parents=True)
    (mount / "work").mkdir()
    with contextlib.chdir(mount / "work"), open_descriptor("../target/removed", os.O_PATH):
        (mount / "target/removed").rmdir()
        (other_mount / "work").rename(other_mount / "target")
        assert Path.cwd() == mount / "target"


def test_failed_move_into_a_removed_directory_keeps_the_path(mount, other_mount):
    for name in ("work", "removed"):
        (mount / name).mkdir()
    with contextlib.chdir(mount / "work"), open_descriptor("../removed", os.O_PATH) as removed:
        (other_mount / "removed").rmdir()
        assert get_errno(lambda: os.rename("../work", "work", dst_dir_fd=removed)) == errno.ESTALE
        assert Path.cwd() == mount / "work"


def test_directory_that_leaves_the_mounted_tree_fails(shared_cluster, directory, mount, tmp_path):
    (mount / "tree/work").mkdir(parents=True)
    (tmp_path / "outside").touch()
    with contextlib.chdir(mount / "tree/work"):
        shared_cluster.run_command("mv", f"{directory}/tree", f"{directory}-moved")
        assert get_errno(os.getcwd) == errno.ENOENT
        assert get_errno(os.mkdir, "created") == errno.ESTALE
        assert get_errno(os.unlink, "../../../outside") == errno.EIO
    shared_cluster.run_command("mv", f"{directory}-moved", f"{directory}/tree")
    assert os.listdir(mount / "tree") == ["work"]


def test_resumed_mount_does_not_use_the_old_parent(shared_cluster, directory, mount, tmp_path):
    for name in ("old", "new"):
        (mount / name).mkdir()
        (mount / name / "file").touch()
    (mount / "old/work").mkdir()
    with (run_mount_process(shared_cluster, tmp_path / "paused", "--path", directory) as process,
          open_descriptor(tmp_path / "paused/old/work", os.O_PATH) as work,
          ThreadPoolExecutor(1) as executor):
        with pause_process(process):
            (mount / "old/work").rename(mount / "new/work")
            removal = executor.submit(os.unlink, "../file", dir_fd=work)
            with contextlib.suppress(TimeoutError):
                removal.result(0.2)
        assert (removal.exception() is None) != (mount / "new/file").exists()
        assert (mount / "old/file").exists()
        wait_until(lambda: get_parent_inode_number(work) == (mount / "new").stat().st_ino)


@pytest.mark.root
def test_mount_ignores_the_proc_of_another_pid_namespace(shared_cluster, directory, mount,
                                                         tmp_path):
    """For the mount, the caller has the thread id that this process has in /proc."""
    def get_child(process):
        children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()
        return SimpleNamespace(pid=int(children))

    last_pid_file = "/proc/sys/kernel/ns_last_pid"
    if not os.access(last_pid_file, os.W_OK):
        pytest.skip(f"needs write access to {last_pid_file}")
    for name in ("old/work", "new"):
        (mount / name).mkdir(parents=True)
    (mount / "old/file").touch()
    script = f'echo {os.getpid() - 1} >{last_pid_file}; "$@"; exit'
    with subprocess.Popen(["unshare", "--pid", "--fork", "sh", "-ec", script, "sh",
                           sys.executable, "-c", REMOVAL_PROGRAM],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as launcher:
        launcher.stdout.readline()
        caller = get_child(get_child(launcher))
        client = CommandLine(shared_cluster.config_file)
        client.program[:0] = ["nsenter", "--pid", f"--target={caller.pid}"]
        with run_abortable_mount(client, tmp_path / "paused", "--path", directory) as process:
            launcher.stdin.write(b"%s/paused/old/work\n" % bytes(tmp_path))
            launcher.stdout.readline()
            with pause_process(get_child(process)):
                (mount / "old/work").rename(mount / "new/work")
                launcher.stdin.write(b"\n")
                wait_until(lambda: "request" in Path(f"/proc/{caller.pid}/wchan").read_text())
            # nsenter stops itself when its child stops.
            process.send_signal(signal.SIGCONT)
            launcher.stdout.readline()
            # The exit of the shell kills the other processes in its namespace.
            launcher.stdin.write(b"\n")
            process.wait()
    assert (mount / "old/file").exists()


def test_mounts_that_move_each_others_directories_stay_current(mount, other_mount):
    """Each rename holds the kernel locks that the other mount's recall needs."""
    barrier = threading.Barrier(2, timeout=60)

    def move_directory(mount_point, name, remote_descriptor):
        barrier.wait()
        (mount_point / name).rename(mount_point / "new" / name)
        return get_parent_inode_number(remote_descriptor)

    (mount / "new").mkdir()
    with ThreadPoolExecutor(2) as executor:
        for names in (("a", "b"), ("c", "d"), ("e", "f")):
            for name in names:
                (mount / name).mkdir()
            with (open_descriptor(other_mount / names[0], os.O_PATH) as first,
                  open_descriptor(mount / names[1], os.O_PATH) as second):
                actual = set(executor.map(move_directory, (mount, other_mount), names,
                                          (first, second)))
            assert actual <= {(mount / "new").stat().st_ino, None}
    assert all((mount / "new" / name).is_dir() for name in "abcdef")


@pytest.mark.root
@pytest.mark.parametrize("destination", ["tree/new", "outside"])
@pytest.mark.parametrize("delay_ms", [600, 1500, 2500])
def test_late_probe_shows_no_old_parent(shared_cluster, directory, mount, tmp_path, delay_ms,
                                        destination):
    """Each probe and inspection begins with close_range(). The longer delays cause an expiry."""
    for path in ("tree/work", "tree/new", "outside"):
        (mount / path).mkdir(parents=True)
    client = create_injected_client(shared_cluster, tmp_path / "trace",
                                    f"close_range:delay_enter={delay_ms}ms")
    with (run_mount(client, tmp_path / "slow", "--path", f"{directory}/tree") as slow_mount,
          open_descriptor(slow_mount / "work", os.O_PATH) as descriptor):
        (mount / "tree/work").rename(mount / destination / "work")
        actual = get_parent_inode_number(descriptor)
    assert actual in (None, (mount / destination).stat().st_ino)


def test_get_preserves_the_default_mode_of_mkdir(shared_cluster, directory, mount, tmp_path):
    (mount / "tree").mkdir(0o755)
    download = shared_cluster.start_command("get", "-r", f"{directory}/tree", tmp_path, umask=0o002)
    assert download.wait() == 0
    assert (tmp_path / "tree").stat().st_mode & 0o777 == 0o755
