"""Record lock calls during which another thread closes a descriptor of the file."""

import contextlib
import fcntl
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import CommandLine, wait_until
from mounts import open_descriptor, run_mount, start_blocking_call
from test_mount_locks import CREATE_FLAGS, FLOCK_FORMAT


def pack_byte_lock(offset, lock_type=fcntl.F_WRLCK):
    return struct.pack(FLOCK_FORMAT, lock_type, os.SEEK_SET, offset, 1, 0)


def is_locked(descriptor, offset):
    """F_OFD_GETLK also reports the record locks of this process."""
    reply = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, pack_byte_lock(offset))
    return struct.unpack(FLOCK_FORMAT, reply)[0] != fcntl.F_UNLCK


@contextlib.contextmanager
def block_lock_call(holder, waiter, command=fcntl.F_SETLKW):
    """Yields the future of a call through `waiter` for byte 0, which `holder` locks until exit."""
    fcntl.fcntl(holder, fcntl.F_OFD_SETLK, pack_byte_lock(0))
    with ThreadPoolExecutor(1) as executor:
        try:
            yield start_blocking_call(executor, fcntl.fcntl, waiter, command, pack_byte_lock(0))
        finally:
            fcntl.fcntl(holder, fcntl.F_OFD_SETLK, pack_byte_lock(0, fcntl.F_UNLCK))


@pytest.mark.root
@pytest.mark.parametrize("has_ptrace_permission", [True, False])
@pytest.mark.parametrize("command", [fcntl.F_SETLKW, fcntl.F_OFD_SETLKW], ids=["process", "ofd"])
def test_lock_request_survives_the_close_of_a_duplicate(shared_cluster, directory, tmp_path,
                                                        command, has_ptrace_permission):
    """An open file description lock also survives the close of the call's own descriptor."""
    client = CommandLine(shared_cluster.config_file)
    if not has_ptrace_permission:
        client.program[:0] = ["setpriv", "--bounding-set=-sys_ptrace"]
    with (run_mount(client, tmp_path / "mount", "--path", directory) as mount,
          open_descriptor(mount / "file", CREATE_FLAGS) as descriptor,
          open_descriptor(mount / "file", os.O_RDWR) as holder):
        duplicate = os.dup(descriptor)
        waiter = descriptor if command == fcntl.F_SETLKW else duplicate
        with block_lock_call(holder, waiter, command) as result:
            os.close(duplicate)
        result.result()
        assert is_locked(holder, 0)


@pytest.mark.parametrize("command", [fcntl.F_SETLK, fcntl.F_SETLKW], ids=["setlk", "setlkw"])
def test_lock_request_on_a_reused_descriptor_number_succeeds(mount, command):
    """Linux frees a number before its flush, which can thus follow the next user's request."""
    def write_records(offset):
        for _ in range(100):
            duplicate = os.dup(descriptor)
            try:
                fcntl.fcntl(duplicate, command, pack_byte_lock(offset))
                os.pwrite(duplicate, b"x", offset)
            finally:
                os.close(duplicate)

    with (open_descriptor(mount / "file", CREATE_FLAGS) as descriptor,
          ThreadPoolExecutor(4) as executor):
        list(executor.map(write_records, range(4)))


def reopen_file(descriptor, path):
    """A lock owner derives from a kernel address, which an immediate open() reuses."""
    def try_opening():
        with contextlib.suppress(OSError):
            return os.open(path, os.O_RDONLY)

    os.close(descriptor)
    return wait_until(try_opening)


def test_new_description_inherits_no_lock_of_a_closed_one(memory_cluster, tmp_path):
    memory_cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    with (run_mount(memory_cluster, tmp_path / "mount", "--timeout=3s") as mount,
          open_descriptor(mount / "file", CREATE_FLAGS) as observer,
          ThreadPoolExecutor(2) as executor):
        holder = os.open(mount / "file", os.O_RDONLY)
        fcntl.fcntl(holder, fcntl.F_OFD_SETLK, pack_byte_lock(0, fcntl.F_RDLCK))
        with memory_cluster.pause_nodes(role="master"):
            call = start_blocking_call(executor, fcntl.fcntl, observer, fcntl.F_OFD_SETLK,
                                       pack_byte_lock(2))
            # The release waits for `call` and fails with it. The open() has a later deadline.
            time.sleep(2)
            reopening = executor.submit(reopen_file, holder, mount / "file")
            assert call.exception()

        with open(reopening.result(), "rb") as successor:
            wait_until(lambda: not executor.submit(
                fcntl.fcntl, successor, fcntl.F_OFD_SETLK,
                pack_byte_lock(1, fcntl.F_RDLCK)).exception())

            wait_until(lambda: not is_locked(observer, 0), timeout_seconds=15)
            assert is_locked(observer, 1)
