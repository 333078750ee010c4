"""Advisory locks across mounts."""

import errno
import fcntl
import os
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from mounts import get_errno, open_descriptor, pause_process, run_mount, run_mount_process

# l_type, l_whence, l_start, l_len and l_pid of struct flock.
FLOCK_FORMAT = "hhqqi4x"
CREATE_FLAGS = os.O_CREAT | os.O_RDWR


@pytest.mark.parametrize("set_lock", [fcntl.flock, fcntl.lockf])
def test_lock_protects_a_counter(mount, other_mount, set_lock):
    (mount / "counter").write_bytes(b"0")

    def increment_counter(mount_point):
        with open_descriptor(mount_point / "counter", os.O_RDWR) as descriptor:
            for _ in range(30):
                set_lock(descriptor, fcntl.LOCK_EX)
                os.pwrite(descriptor, b"%d" % (int(os.pread(descriptor, 10, 0)) + 1), 0)
                set_lock(descriptor, fcntl.LOCK_UN)

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(increment_counter, (mount, other_mount)))
    assert (mount / "counter").read_bytes() == b"60"


def test_flock_follows_the_file_until_close(mount, other_mount):
    with open_descriptor(other_mount / "a", CREATE_FLAGS) as waiter:
        with open_descriptor(mount / "a", os.O_RDONLY) as holder:
            fcntl.flock(holder, fcntl.LOCK_EX)
            assert get_errno(fcntl.flock, waiter, fcntl.LOCK_SH | fcntl.LOCK_NB) == errno.EAGAIN
            os.rename(other_mount / "a", other_mount / "b")
            # A signal ends the wait.
            command = ["flock", "--timeout=0.2", "--conflict-exit-code=7", mount / "b", "true"]
            assert subprocess.run(command, check=False).returncode == 7
        fcntl.flock(waiter, fcntl.LOCK_EX)


def test_any_close_releases_the_record_locks_of_a_process(mount, other_mount):
    def find_conflict(descriptor):
        query = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, 0, 0, 0, 0)
        return struct.unpack(FLOCK_FORMAT, fcntl.fcntl(descriptor, fcntl.F_GETLK, query))[:4]

    with (open_descriptor(mount / "file", CREATE_FLAGS) as holder,
          open_descriptor(other_mount / "file", os.O_RDWR) as observer):
        fcntl.lockf(holder, fcntl.LOCK_SH, 10, 5)
        assert find_conflict(observer) == (fcntl.F_RDLCK, os.SEEK_SET, 5, 10)
        os.close(os.open(mount / "file", os.O_RDONLY))
        assert find_conflict(observer)[0] == fcntl.F_UNLCK


def test_directory_has_no_exclusive_record_lock(mount):
    assert get_errno(os.open, mount, os.O_RDWR) == errno.EISDIR
    with open_descriptor(mount, os.O_RDONLY) as descriptor:
        assert get_errno(fcntl.lockf, descriptor, fcntl.LOCK_EX) == errno.EBADF


def test_mount_with_an_expired_lock_cannot_write(memory_cluster, tmp_path):
    memory_cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1",
                               settings={"session.timeout": "3s"})
    with (run_mount(memory_cluster, tmp_path / "mount") as mount,
          run_mount_process(memory_cluster, tmp_path / "paused") as process,
          open_descriptor(mount / "file", CREATE_FLAGS | os.O_SYNC) as successor):
        holder = os.open(tmp_path / "paused/file", os.O_RDWR)
        os.write(holder, b"first")
        fcntl.flock(holder, fcntl.LOCK_EX)
        with pause_process(process):
            fcntl.flock(successor, fcntl.LOCK_EX)
            os.write(successor, b"second")
        os.pwrite(holder, b"stale", 0)
        assert get_errno(os.close, holder) == errno.EIO
        assert (mount / "file").read_bytes() == b"second"


def test_reader_cannot_block_a_writer_beyond_its_timeout(add_team, tmp_path):
    (owner_name, owner), (reader_name, reader) = add_team(), add_team()
    owner.run_command("team", "grant", owner_name, reader_name, "read")
    owner.write_file(f"/{owner_name}/file", b"content")
    with (run_mount(owner, tmp_path / "owner", "--timeout=3s") as owner_mount,
          run_mount(reader, tmp_path / "reader") as reader_mount,
          open_descriptor(owner_mount / owner_name / "file", os.O_RDWR) as writer,
          open_descriptor(reader_mount / owner_name / "file", os.O_RDONLY) as holder):
        assert get_errno(fcntl.flock, holder, fcntl.LOCK_EX) == errno.ENOLCK
        fcntl.flock(holder, fcntl.LOCK_SH)
        assert get_errno(fcntl.flock, writer, fcntl.LOCK_EX | fcntl.LOCK_NB) == errno.EAGAIN
        assert os.pread(holder, 100, 0) == b"content"
        fcntl.flock(writer, fcntl.LOCK_EX)
        os.ftruncate(writer, 4)
        assert get_errno(os.pread, holder, 100, 0) == errno.EIO
        fcntl.flock(holder, fcntl.LOCK_UN)
        assert os.pread(holder, 100, 0) == b"cont"


@pytest.mark.parametrize("unlocks_a_part", [False, True])
def test_mount_with_a_revoked_lock_cannot_write(add_team, tmp_path, unlocks_a_part):
    (owner_name, owner), (guest_name, guest) = add_team(), add_team()
    owner.run_command("team", "grant", owner_name, guest_name, "write")
    owner.write_file(f"/{owner_name}/file", b"content")
    with (run_mount(owner, tmp_path / "owner", "--timeout=3s") as owner_mount,
          run_mount(guest, tmp_path / "guest") as guest_mount,
          open_descriptor(owner_mount / owner_name / "file", os.O_RDWR) as successor):
        holder = os.open(guest_mount / owner_name / "file", os.O_RDWR | os.O_SYNC)
        fcntl.lockf(holder, fcntl.LOCK_EX)
        owner.run_command("team", "grant", owner_name, guest_name, "read")
        fcntl.lockf(successor, fcntl.LOCK_EX)
        owner.run_command("team", "grant", owner_name, guest_name, "write")
        if unlocks_a_part:
            fcntl.lockf(holder, fcntl.LOCK_UN, 1, 100)
        assert get_errno(os.write, holder, b"stale") == errno.EIO
        assert get_errno(os.close, holder) == errno.EIO
        assert os.pread(successor, 100, 0) == b"content"
