"""Calls on a connected mount that Linux answers without a request (docs/mount.md)."""

import errno
import fcntl
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

import io_uring
from broken_promise import BrokenPromiseError, check_promise
from local_cluster import CommandLine
from mounts import open_descriptor, run_mount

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
