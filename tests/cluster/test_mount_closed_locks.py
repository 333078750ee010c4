"""Record lock calls during which another thread closes a descriptor of the file."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import CommandLine
from mounts import (get_errno, open_descriptor, pause_process, run_mount, run_mount_process,
                    run_program, start_blocking_call)
from test_mount_locks import CREATE_FLAGS, FLOCK_FORMAT


def pack_byte_lock(offset, lock_type=fcntl.F_WRLCK):
    return struct.pack(FLOCK_FORMAT, lock_type, os.SEEK_SET, offset, 1, 0)


def is_locked(descriptor, offset):
    """F_OFD_GETLK also reports the record locks of this process."""
    reply = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, pack_byte_lock(offset))
    return struct.unpack(FLOCK_FORMAT, reply)[0] != fcntl.F_UNLCK


def run_mount_without_ptrace(cluster, directory, tmp_path):
    client = CommandLine(cluster.config_file)
    client.program[:0] = ["setpriv", "--bounding-set=-sys_ptrace"]
    return run_mount(client, tmp_path / "mount", "--path", directory)


@contextlib.contextmanager
def block_lock_call(holder, waiter, command=fcntl.F_SETLKW):
    """Yields the future of a call through `waiter` for byte 0, which `holder` locks until exit."""
    fcntl.fcntl(holder, fcntl.F_OFD_SETLK, pack_byte_lock(0))
    with ThreadPoolExecutor(1) as executor:
        try:
            yield start_blocking_call(executor, fcntl.fcntl, waiter, command, pack_byte_lock(0))
        finally:
            fcntl.fcntl(holder, fcntl.F_OFD_SETLK, pack_byte_lock(0, fcntl.F_UNLCK))


def close_before_request(cluster, directory, tmp_path, descriptor):
    """Closes `descriptor` while its F_SETLK for byte 0 waits for the page of the argument."""
    libc = ctypes.CDLL(None, use_errno=True)

    def set_lock(address):
        return libc.fcntl(descriptor, fcntl.F_SETLK, ctypes.c_void_p(address)), ctypes.get_errno()

    cluster.write_file(f"{directory}/argument", pack_byte_lock(0))
    with (run_mount_process(cluster, tmp_path / "paused", "--path", directory) as process,
          open_descriptor(tmp_path / "paused/argument", os.O_RDONLY) as argument,
          mmap.mmap(argument, 0, mmap.MAP_PRIVATE) as mapping,
          ThreadPoolExecutor(1) as executor):
        with pause_process(process):
            result = start_blocking_call(executor, set_lock,
                                         ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
            os.close(descriptor)
        assert result.result() == (-1, errno.EBADF)


@pytest.mark.root
@pytest.mark.parametrize("reuses_descriptor", [False, True])
def test_lock_request_on_a_closed_descriptor_leaves_no_lock(mount, reuses_descriptor):
    with (open_descriptor(mount / "file", CREATE_FLAGS) as descriptor,
          open_descriptor(mount / "file", os.O_RDWR) as holder,
          contextlib.ExitStack() as stack):
        duplicate = os.dup(descriptor)
        with block_lock_call(holder, duplicate) as result:
            if reuses_descriptor:
                stack.callback(os.close, os.dup2(holder, duplicate))
            else:
                os.close(duplicate)
            fcntl.fcntl(descriptor, fcntl.F_SETLK, pack_byte_lock(1))
        assert get_errno(result.result) == errno.EBADF
        assert not is_locked(holder, 0)
        assert is_locked(holder, 1)


@pytest.mark.root
def test_closed_descriptor_leaves_no_lock_without_ptrace_permission(shared_cluster, directory,
                                                                    tmp_path):
    with (run_mount_without_ptrace(shared_cluster, directory, tmp_path) as mount,
          open_descriptor(mount / "file", CREATE_FLAGS) as descriptor,
          open_descriptor(mount / "file", os.O_RDWR) as holder):
        duplicate = os.dup(descriptor)
        with block_lock_call(holder, duplicate) as result:
            os.close(duplicate)
        error_number = get_errno(result.result)
        assert not is_locked(holder, 0)
        assert error_number == errno.ENOLCK

        # Neither that close(), nor one of another process or another handle, ends a later call.
        with block_lock_call(holder, descriptor) as result:
            run_program("true", stdin=descriptor)
            os.close(os.dup(holder))
        result.result()
        assert is_locked(holder, 0)


@pytest.mark.root
def test_close_before_a_lock_request_leaves_no_lock(shared_cluster, directory, mount, tmp_path):
    with open_descriptor(mount / "file", CREATE_FLAGS) as descriptor:
        close_before_request(shared_cluster, directory, tmp_path, os.dup(descriptor))
        assert not is_locked(descriptor, 0)


def test_lock_request_on_a_closed_handle_releases_no_later_lock(mount):
    with (open_descriptor(mount / "file", CREATE_FLAGS) as descriptor,
          open_descriptor(mount / "file", os.O_RDWR) as holder):
        waiter = os.open(mount / "file", os.O_RDWR)
        fcntl.flock(waiter, fcntl.LOCK_EX)
        with block_lock_call(holder, waiter) as result:
            os.close(waiter)
            fcntl.fcntl(descriptor, fcntl.F_SETLK, pack_byte_lock(1))
        assert get_errno(result.result) in (errno.EBADF, errno.ENOLCK)
        # This waits for the release of the closed handle.
        fcntl.flock(holder, fcntl.LOCK_EX)
        assert is_locked(holder, 1)


@pytest.mark.root
@pytest.mark.parametrize("command", [fcntl.F_SETLKW, fcntl.F_OFD_SETLKW], ids=["process", "ofd"])
def test_lock_request_survives_the_close_of_a_duplicate(mount, command):
    """An open file description lock also survives the close of the call's own descriptor."""
    with (open_descriptor(mount / "file", CREATE_FLAGS) as descriptor,
          open_descriptor(mount / "file", os.O_RDWR) as holder):
        duplicate = os.dup(descriptor)
        waiter = descriptor if command == fcntl.F_SETLKW else duplicate
        with block_lock_call(holder, waiter, command) as result:
            os.close(duplicate)
        result.result()
        assert is_locked(holder, 0)
