"""Several blocking lock requests for one file on one mount."""

import contextlib
import errno
import fcntl
import os
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from mounts import get_errno, open_descriptor, run_mount, start_blocking_call
from test_mount_expiry import CLUSTER_OPTIONS
from test_mount_locks import CREATE_FLAGS, FLOCK_FORMAT
from test_mount_write_offsets import pause_processes

# More than the mount's 64 request threads.
WAITER_COUNT = 100


def lock_byte(descriptor, lock_type, offset=0):
    """The owner of this record lock is the file description."""
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW,
                struct.pack(FLOCK_FORMAT, lock_type, os.SEEK_SET, offset, 1, 0))


def lock_file(descriptor, lock_type):
    operations = {fcntl.F_RDLCK: fcntl.LOCK_SH, fcntl.F_WRLCK: fcntl.LOCK_EX,
                  fcntl.F_UNLCK: fcntl.LOCK_UN}
    fcntl.flock(descriptor, operations[lock_type])


def lock_and_unlock(set_lock, descriptor):
    set_lock(descriptor, fcntl.F_WRLCK)
    set_lock(descriptor, fcntl.F_UNLCK)


@contextlib.contextmanager
def open_descriptors(path, count):
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(open_descriptor(path, CREATE_FLAGS)) for _ in range(count)]


def test_waiters_do_not_occupy_the_request_threads(memory_cluster, tmp_path):
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    with (run_mount(memory_cluster, tmp_path / "mount") as mount,
          open_descriptors(mount / "file", WAITER_COUNT) as waiters,
          ThreadPoolExecutor(WAITER_COUNT + 1) as executor):
        other_descriptor = os.open(mount / "other", os.O_CREAT | os.O_RDONLY)
        with pause_processes(memory_cluster.get_nodes(role="master")):
            results = [start_blocking_call(executor, lock_and_unlock, lock_file, waiter)
                       for waiter in waiters]
            executor.submit(os.close, other_descriptor).result(timeout=20)
            assert not any(result.done() for result in results)
        for result in results:
            result.result()


def test_waiters_fail_after_one_timeout_of_an_outage(memory_cluster, tmp_path):
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    with (run_mount(memory_cluster, tmp_path / "mount", "--timeout=5s") as mount,
          open_descriptors(mount / "file", WAITER_COUNT) as waiters,
          ThreadPoolExecutor(WAITER_COUNT) as executor,
          pause_processes(memory_cluster.get_nodes(role="master"))):
        errors = executor.map(lambda waiter: get_errno(lock_file, waiter, fcntl.F_WRLCK), waiters,
                              timeout=30)
        assert set(errors) == {errno.ENOLCK}


@pytest.mark.parametrize("set_lock", [lock_file, lock_byte])
def test_conversion_overtakes_the_waiters_for_its_lock(mount, other_mount, set_lock):
    with (ThreadPoolExecutor(2) as executor,
          open_descriptors(mount / "file", 2) as (holder, waiter),
          open_descriptor(other_mount / "file", os.O_RDWR) as reader):
        set_lock(reader, fcntl.F_RDLCK)
        set_lock(holder, fcntl.F_RDLCK)
        waiter_result = start_blocking_call(executor, lock_and_unlock, set_lock, waiter)
        conversion_result = start_blocking_call(executor, lock_and_unlock, set_lock, holder)
        set_lock(reader, fcntl.F_UNLCK)
        conversion_result.result(timeout=20)
        waiter_result.result(timeout=20)


def test_waiter_does_not_block_other_ranges_and_modes(mount):
    with (ThreadPoolExecutor(2) as executor,
          open_descriptors(mount / "file", 3) as (holder, waiter, other)):
        lock_byte(holder, fcntl.F_RDLCK)
        start_blocking_call(executor, lock_and_unlock, lock_byte, waiter)
        executor.submit(lock_byte, other, fcntl.F_RDLCK).result(timeout=20)
        executor.submit(lock_byte, other, fcntl.F_WRLCK, 1).result(timeout=20)


def test_signal_ends_a_wait_behind_another_waiter(mount):
    with (ThreadPoolExecutor(1) as executor,
          open_descriptors(mount / "file", 2) as (holder, waiter)):
        lock_file(holder, fcntl.F_WRLCK)
        result = start_blocking_call(executor, lock_and_unlock, lock_file, waiter)
        command = ["flock", "--timeout=0.2", "--conflict-exit-code=7", mount / "file", "true"]
        assert subprocess.run(command, check=False).returncode == 7
        assert not result.done()
        lock_file(holder, fcntl.F_UNLCK)
        result.result()


def test_owners_with_other_locks_do_not_starve_a_waiter(mount):
    stop_event = threading.Event()

    def contend_for_first_byte(descriptor):
        while not stop_event.is_set():
            lock_byte(descriptor, fcntl.F_WRLCK)
            stop_event.wait(0.7)
            lock_byte(descriptor, fcntl.F_UNLCK)
            stop_event.wait(0.1)

    with (open_descriptors(mount / "file", 5) as (waiter, *owners),
          ThreadPoolExecutor(5) as executor):
        try:
            for index, owner in enumerate(owners):
                lock_byte(owner, fcntl.F_WRLCK, 100 + 2 * index)
                executor.submit(contend_for_first_byte, owner)
            time.sleep(1)
            executor.submit(lock_and_unlock, lock_byte, waiter).result(timeout=60)
        finally:
            stop_event.set()
