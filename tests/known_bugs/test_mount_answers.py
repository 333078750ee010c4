"""Calls on a connected mount that Linux answers without a request (docs/mount.md)."""

import errno
import fcntl
import itertools
import mmap
import os
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import io_uring
from broken_promise import BrokenPromiseError, check_promise
from local_cluster import MIB, CommandLine, wait_until
from mounts import get_errno, open_descriptor, run_mount
from test_mount_closed_locks import block_lock_call, is_locked, pack_byte_lock
from test_mount_expiry import CLUSTER_OPTIONS, has_extended_size
from test_mount_liveness import MAPPING_PROGRAM, is_waiting_for_page
from test_mount_locks import CREATE_FLAGS, FLOCK_FORMAT
from test_mount_pages import send_range
from test_mount_races import repeat_call
from test_s3_limits import RACE_SECONDS

pytestmark = pytest.mark.known_bug

APPEND_COUNT = 50


def try_exclusive_lock(descriptor):
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_flock_on_a_directory_excludes_another_mount(mount, other_mount):
    (mount / "directory").mkdir()
    with (open_descriptor(mount / "directory", os.O_RDONLY) as holder,
          open_descriptor(mount / "directory", os.O_RDONLY) as local_contender,
          open_descriptor(other_mount / "directory", os.O_RDONLY) as remote_contender):
        assert try_exclusive_lock(holder)
        assert not try_exclusive_lock(local_contender)

        check_promise(not try_exclusive_lock(remote_contender),
                      "two mounts hold LOCK_EX on one directory")


def append_records(path, prefix):
    """Returns the file position after each record."""
    positions = {}
    with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
        for index in range(APPEND_COUNT):
            record = b"%b%02d\n" % (prefix, index)
            assert os.write(descriptor, record) == len(record)
            positions[record] = os.lseek(descriptor, 0, os.SEEK_CUR)
            os.fsync(descriptor)
    return positions


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_position_after_an_append_is_the_end_of_its_record(mount, other_mount):
    (mount / "file").touch()
    with ThreadPoolExecutor() as executor:
        first_positions, second_positions = executor.map(
            append_records, [mount / "file", other_mount / "file"], [b"A", b"B"])
    positions = first_positions | second_positions

    content = (mount / "file").read_bytes()
    assert sorted(content.splitlines(keepends=True)) == sorted(positions)
    wrong_count = sum(position != content.index(record) + len(record)
                      for record, position in positions.items())
    check_promise(wrong_count == 0, f"{wrong_count} of {len(positions)} positions are wrong")


@pytest.mark.root
@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_position_counts_an_io_uring_read_without_ptrace_permission(shared_cluster, directory,
                                                                    tmp_path):
    """Not strict, because Linux up to 6.12 advances the position."""
    shared_cluster.write_file(f"{directory}/file", b"content")
    client = CommandLine(shared_cluster.config_file)
    client.program = ["setpriv", "--bounding-set=-sys_ptrace", *client.program]
    with (run_mount(client, tmp_path / "mount", "--path", directory) as mount_point,
          open_descriptor(mount_point / "file", os.O_RDONLY) as descriptor):
        try:
            content = io_uring.read_range(descriptor, 3, io_uring.CURRENT_POSITION)
        except OSError as error:
            # A refusal keeps the promise.
            assert error.errno == errno.EINVAL
            content = b""
        position = os.lseek(descriptor, 0, os.SEEK_CUR)

    assert content in (b"", b"con")
    check_promise(position == len(content), f"position={position} after reading {content}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_descriptor_link_follows_the_rename_of_another_client(shared_cluster, directory, mount):
    shared_cluster.write_file(f"{directory}/old", b"content")
    with open_descriptor(mount / "old", os.O_RDONLY) as descriptor:
        link = f"/proc/self/fd/{descriptor}"
        assert os.readlink(link) == str(mount / "old")

        shared_cluster.run_command("mv", f"{directory}/old", f"{directory}/new")

        target = os.readlink(link)
    check_promise(target == str(mount / "new"), f"{link} names {target}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_current_directory_never_appears_removed_during_a_rename(mount, other_mount):
    (mount / "0").mkdir()
    paths = set()
    deadline = time.monotonic() + RACE_SECONDS
    with (subprocess.Popen(["cat"], stdin=subprocess.PIPE, cwd=mount / "0") as process,
          repeat_call(lambda: paths.add(os.readlink(f"/proc/{process.pid}/cwd")))):
        for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
            with repeat_call((mount / str(index)).exists):
                os.rename(other_mount / str(index), other_mount / str(index + 1))
            check_promise(not any(path.endswith(" (deleted)") for path in paths.copy()),
                          f"the current directory appeared removed in rename {index}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_sendfile_returns_no_zeros_during_an_expiry(memory_cluster, tmp_path):
    """The first page blocks the removal of the last."""
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    size = 16 * MIB + 1
    memory_cluster.write_file("/file", b"x" * size)
    with (run_mount(memory_cluster, tmp_path / "mount") as mount,
          subprocess.Popen([sys.executable, "-c", MAPPING_PROGRAM, mount / "file"],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program,
          open_descriptor(mount / "file", os.O_RDONLY) as descriptor,
          mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping):
        program.stdout.readline()
        assert mapping[-1:] == b"x"
        with memory_cluster.pause_nodes(role="chunkserver"):
            program.stdin.close()
            wait_until(lambda: is_waiting_for_page(program))
            with memory_cluster.pause_nodes(role="master"):
                wait_until(lambda: has_extended_size(descriptor))
                content = send_range(descriptor, size, 8)
    check_promise(content == b"", f"sendfile returned {content!r} after the end of the file")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_lock_request_on_a_closed_descriptor_leaves_no_lock(mount):
    """Not strict, because the descriptor must be closed after the request has begun."""
    def set_lock(descriptor, lock_type):
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK,
                    struct.pack(FLOCK_FORMAT, lock_type, os.SEEK_SET, 0, 0, 0))

    with (ThreadPoolExecutor(1) as executor,
          open_descriptor(mount / "file", CREATE_FLAGS) as waiter,
          open_descriptor(mount / "file", os.O_RDWR) as holder):
        set_lock(holder, fcntl.F_WRLCK)
        duplicate = os.dup(waiter)
        result = executor.submit(get_errno, fcntl.lockf, duplicate, fcntl.LOCK_EX)
        time.sleep(1)
        os.close(duplicate)
        set_lock(holder, fcntl.F_UNLCK)
        assert result.result() == errno.EBADF
        time.sleep(1)

        try:
            set_lock(holder, fcntl.F_WRLCK)
        except BlockingIOError as error:
            raise BrokenPromiseError("the failed request has set its lock") from error


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_lock_request_on_a_closed_handle_releases_no_later_lock(mount):
    """Not strict, because older versions of Linux release the lock of the failed call."""
    with (open_descriptor(mount / "file", CREATE_FLAGS) as descriptor,
          open_descriptor(mount / "file", os.O_RDWR) as holder):
        waiter = os.open(mount / "file", os.O_RDWR)
        fcntl.flock(waiter, fcntl.LOCK_EX)
        with block_lock_call(holder, waiter) as result:
            os.close(waiter)
            fcntl.fcntl(descriptor, fcntl.F_SETLK, pack_byte_lock(1))
        assert get_errno(result.result) == errno.EBADF
        # This waits for the release of the closed handle.
        fcntl.flock(holder, fcntl.LOCK_EX)
        check_promise(is_locked(holder, 1), "the failed request has released a later lock")
