"""A mount that keeps running while servers are down, or while the masters are restored."""

import concurrent.futures
import contextlib
import errno
import fcntl
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import MIB, wait_until
from mounts import (get_errno, is_waiting_for_reply, open_descriptor, pause_process,
                    run_abortable_mount, run_mount, run_mount_process, start_blocking_call)
from test_master_recovery import empty_data_directories, start_restored_cluster
from test_mount_coherence import get_kernel_size
from test_mount_write_offsets import pause_processes

CLUSTER_OPTIONS = "--racks=3", "--chunkservers-per-rack=1"


def test_restore_ends_descriptors_and_cached_state(cluster, tmp_path):
    cluster.start_nodes(*CLUSTER_OPTIONS)
    masters = cluster.get_nodes(role="master")
    master_config = "--config", masters[0].config_file
    cluster.write_file("/file", b"content of the backup")
    cluster.run_command("mkdir", "/restored")
    cluster.run_command("master-state", "backup", tmp_path / "backup", *master_config)
    with run_mount(cluster, tmp_path / "mount") as mount:
        os.rename(mount / "restored", mount / "lost")
        os.truncate(mount / "file", 7)
        with (open_descriptor(mount / "file", os.O_RDONLY) as old_descriptor,
              open_descriptor(mount / "lost", os.O_RDONLY) as directory):
            cluster.stop_nodes()
            empty_data_directories(masters)
            cluster.run_command("master-state", "restore", tmp_path / "backup", *master_config)
            start_restored_cluster(cluster)

            assert (mount / "file").read_bytes() == b"content of the backup"
            assert os.fstat(old_descriptor).st_size == 21
            assert get_errno(os.pread, old_descriptor, 100, 0) == errno.EIO
            wait_until(lambda: os.readlink(f"/proc/self/fd/{directory}") == f"{mount}/restored")


@pytest.mark.root
def test_recall_is_answered_behind_many_large_writes(memory_cluster, tmp_path):
    thread_count = 160
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    chunkservers = memory_cluster.get_nodes(role="chunkserver")
    with (ThreadPoolExecutor(thread_count) as executor,
          run_mount_process(memory_cluster, tmp_path / "other"),
          contextlib.ExitStack() as stack,
          run_abortable_mount(memory_cluster, tmp_path / "busy", "--timeout=1h")):
        def open_file(name, flags):
            descriptor = os.open(tmp_path / f"busy/{name}", os.O_CREAT | flags)
            stack.callback(get_errno, os.close, descriptor)
            return descriptor

        reader = open_file("file", os.O_RDONLY)
        writers = [open_file(index, os.O_WRONLY | os.O_SYNC) for index in range(thread_count)]
        for node in chunkservers:
            stack.enter_context(pause_process(node))
        executor.map(os.write, writers, [bytes(MIB)] * thread_count)
        wait_until(lambda: sum(is_waiting_for_reply(thread.native_id)
                               for thread in threading.enumerate()) >= thread_count)
        os.truncate(tmp_path / "other/file", 5)
        wait_until(lambda: get_kernel_size(reader) == 5)


@pytest.mark.root
def test_blocked_writers_do_not_block_reads(memory_cluster, tmp_path):
    """The writes wait for a third rack until the mount is aborted."""
    thread_count = 150
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    memory_cluster.write_file("/input", b"content")
    with (ThreadPoolExecutor(thread_count + 1) as executor, contextlib.ExitStack() as stack,
          run_abortable_mount(memory_cluster, tmp_path / "mount", "--timeout=1h")):
        stack.enter_context(pause_process(memory_cluster.get_nodes(role="chunkserver")[0]))
        descriptors = [os.open(tmp_path / f"mount/{index}", os.O_CREAT | os.O_WRONLY | os.O_SYNC)
                       for index in range(thread_count)]
        for descriptor in descriptors:
            stack.callback(get_errno, os.close, descriptor)
        for descriptor in descriptors:
            start_blocking_call(executor, os.write, descriptor, b"content")
        assert executor.submit((tmp_path / "mount/input").read_bytes).result(30) == b"content"


def test_waiting_calls_share_the_timeout(memory_cluster, tmp_path):
    call_count = 640
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    masters = memory_cluster.get_nodes(role="master")
    with (open(tmp_path / "log", "wb") as log,
          run_mount_process(memory_cluster, tmp_path / "mount", "--timeout=2s", stderr=log),
          open_descriptor(tmp_path / "mount", os.O_PATH) as descriptor,
          ThreadPoolExecutor(call_count) as executor, contextlib.ExitStack() as pauses):
        for node in masters:
            pauses.enter_context(pause_process(node))
        results = executor.map(get_errno, [os.fstat] * call_count, [descriptor] * call_count)
        assert set(results) == {errno.EIO}
    assert "has waited for the timeout" in (tmp_path / "log").read_text()


def test_deferred_calls_start_only_after_the_masters_have_answered(memory_cluster, tmp_path):
    """The mount runs 64 calls at a time. One that started late would get a second timeout."""
    call_count = 64
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    with (open(tmp_path / "log", "wb") as log,
          run_mount_process(memory_cluster, tmp_path / "mount", "--timeout=4s",
                            stderr=log) as process,
          open_descriptor(tmp_path / "mount", os.O_PATH) as root,
          ThreadPoolExecutor(call_count + 1) as executor):
        with memory_cluster.pause_nodes(role="master"):
            with pause_process(process):
                results = [start_blocking_call(executor, get_errno, os.fstat, root)
                           for _ in range(call_count)]
            # The last call must not expire together with the others.
            time.sleep(0.5)
            last_result = start_blocking_call(executor, get_errno, os.fstat, root)
            was_deferred = not concurrent.futures.wait(results, timeout=1).done
            assert {result.result() for result in (*results, last_result)} == {errno.EIO}
        wait_until(lambda: os.path.exists(tmp_path / "mount"))
    if not was_deferred:
        pytest.skip("the first calls ended before the last one was deferred")
    assert "has waited for the timeout" in (tmp_path / "log").read_text()


def test_write_that_expires_in_the_queue_fails_its_descriptor(memory_cluster, tmp_path):
    call_count = 640
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    masters = memory_cluster.get_nodes(role="master")
    with (run_mount(memory_cluster, tmp_path / "mount", "--timeout=3s") as mount,
          open_descriptor(mount, os.O_PATH) as root, ThreadPoolExecutor(call_count) as executor):
        descriptor = os.open(mount / "file", os.O_CREAT | os.O_WRONLY | os.O_SYNC)
        with contextlib.ExitStack() as pauses:
            for node in masters:
                pauses.enter_context(pause_process(node))
            results = executor.map(get_errno, [os.fstat] * call_count, [root] * call_count)
            assert get_errno(os.write, descriptor, b"content") == errno.EIO
            list(results)
        assert get_errno(os.close, descriptor) == errno.EIO


def test_close_during_an_outage_releases_record_locks_afterwards(memory_cluster, tmp_path):
    """Another descriptor keeps each file description open, so the kernel sends no release."""
    def try_lock(name, offset):
        with open_descriptor(other_mount / name, os.O_RDWR) as descriptor:
            try:
                fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
            except BlockingIOError:
                return False
        return True

    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    with (run_mount(memory_cluster, tmp_path / "mount", "--timeout=5s") as mount,
          run_mount(memory_cluster, tmp_path / "other") as other_mount,
          open_descriptor(mount / "closed", os.O_CREAT | os.O_RDWR) as closed,
          open_descriptor(mount / "relocked", os.O_CREAT | os.O_RDWR) as relocked,
          ThreadPoolExecutor(2) as executor):
        for descriptor in (closed, relocked):
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0)
        memory_cluster.signal_nodes(role="master")
        duplicates = os.dup(closed), os.dup(relocked)
        assert set(executor.map(get_errno, [os.close] * 2, duplicates)) == {errno.EIO}
        memory_cluster.start_nodes()
        wait_until(lambda: os.path.exists(mount / "closed"))

        fcntl.lockf(relocked, fcntl.LOCK_EX, 1, 1)
        assert try_lock("relocked", 0)
        wait_until(lambda: try_lock("closed", 0))
        assert not try_lock("relocked", 1)


def test_close_without_locks_does_not_wait_for_a_lock_request(memory_cluster, tmp_path):
    """The flock() belongs to another file description, and this process has no record lock."""
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    with (run_mount(memory_cluster, tmp_path / "mount") as mount,
          open_descriptor(mount / "file", os.O_CREAT | os.O_RDWR) as locked,
          ThreadPoolExecutor(2) as executor):
        descriptors = [os.open(mount / "file", os.O_RDONLY) for _ in range(100)]
        with pause_processes(memory_cluster.get_nodes(role="master")):
            lock_result = start_blocking_call(executor, fcntl.flock, locked, fcntl.LOCK_EX)
            executor.submit(lambda: list(map(os.close, descriptors))).result(timeout=20)
            assert not lock_result.done()
        lock_result.result()


def test_released_range_lock_does_not_outlive_its_session(memory_cluster, tmp_path):
    memory_cluster.start_nodes(*CLUSTER_OPTIONS, settings={"session.timeout": "2s"})
    with (run_mount_process(memory_cluster, tmp_path / "paused") as process,
          run_mount(memory_cluster, tmp_path / "other") as other_mount,
          open_descriptor(tmp_path / "paused/file", os.O_CREAT | os.O_RDWR) as descriptor,
          open_descriptor(other_mount / "file", os.O_RDWR) as other_descriptor):
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 10, 0)
        with pause_process(process):
            fcntl.lockf(other_descriptor, fcntl.LOCK_EX, 10, 0)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 4, 3)
        assert get_errno(os.pread, descriptor, 1, 0) == errno.EIO
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 3, 0)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 3, 7)
        os.write(descriptor, b"content")
        os.fsync(descriptor)


def test_refused_lock_does_not_prolong_the_loss_of_another(memory_cluster, tmp_path):
    memory_cluster.start_nodes(*CLUSTER_OPTIONS, settings={"session.timeout": "2s"})
    with (run_mount_process(memory_cluster, tmp_path / "paused") as process,
          run_mount(memory_cluster, tmp_path / "other") as other_mount,
          open_descriptor(tmp_path / "paused/file", os.O_CREAT | os.O_RDWR) as holder,
          open_descriptor(tmp_path / "paused/file", os.O_RDWR) as contender,
          open_descriptor(other_mount / "file", os.O_RDWR) as other_descriptor):
        fcntl.flock(holder, fcntl.LOCK_EX)
        with pause_process(process):
            fcntl.flock(other_descriptor, fcntl.LOCK_EX)
            fcntl.flock(other_descriptor, fcntl.LOCK_UN)
        assert get_errno(fcntl.flock, contender, fcntl.LOCK_SH) == errno.ENOLCK
        fcntl.flock(holder, fcntl.LOCK_UN)

        assert os.pread(contender, 1, 0) == b""
        fcntl.flock(contender, fcntl.LOCK_SH)


def test_lock_with_an_unknown_outcome_ties_no_write_to_the_session(memory_cluster, tmp_path):
    memory_cluster.start_nodes(*CLUSTER_OPTIONS, settings={"session.timeout": "2s"})
    with (run_mount_process(memory_cluster, tmp_path / "paused", "--timeout=6s") as process,
          run_mount(memory_cluster, tmp_path / "other") as other_mount,
          open_descriptor(tmp_path / "paused/file", os.O_CREAT | os.O_RDWR) as idle,
          open_descriptor(tmp_path / "paused/file", os.O_RDWR) as writer,
          open_descriptor(tmp_path / "paused/session", os.O_CREAT | os.O_RDWR) as marker,
          open_descriptor(other_mount / "session", os.O_RDWR) as other_marker):
        with contextlib.ExitStack() as pauses:
            for node in memory_cluster.get_nodes(role="master"):
                pauses.enter_context(pause_process(node))
            assert get_errno(fcntl.flock, idle, fcntl.LOCK_SH) == errno.ENOLCK
        (other_mount / "ready").touch()
        fcntl.flock(writer, fcntl.LOCK_SH)
        fcntl.flock(writer, fcntl.LOCK_UN)
        fcntl.flock(marker, fcntl.LOCK_EX)
        with pause_process(process):
            fcntl.flock(other_marker, fcntl.LOCK_EX)
        fcntl.flock(marker, fcntl.LOCK_UN)

        os.write(writer, b"content")
        os.fsync(writer)


def test_write_back_does_not_wait_for_another_file(memory_cluster, tmp_path):
    file_count = 20
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    chunkservers = memory_cluster.get_nodes(role="chunkserver")
    with (run_mount_process(memory_cluster, tmp_path / "mount") as process,
          contextlib.ExitStack() as stack):
        flags = os.O_CREAT | os.O_WRONLY | os.O_APPEND
        descriptors = [stack.enter_context(open_descriptor(tmp_path / f"mount/{index}", flags))
                       for index in range(file_count)]
        for node in chunkservers:
            stack.enter_context(pause_process(node))
        initial_count = len(os.listdir(f"/proc/{process.pid}/task"))
        for descriptor in descriptors:
            os.write(descriptor, b"line\n")
        # Each commit that is in flight has a thread.
        wait_until(lambda: len(os.listdir(f"/proc/{process.pid}/task")) >= initial_count + 10)


def test_stall_does_not_refuse_writes_behind_full_buffers(memory_cluster, tmp_path):
    def write_content(descriptor, size):
        assert os.write(descriptor, bytes(size)) == size
        os.fsync(descriptor)

    stream_count = 36
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    chunkservers = memory_cluster.get_nodes(role="chunkserver")
    with (run_mount(memory_cluster, tmp_path / "mount", "--timeout=10m") as mount,
          contextlib.ExitStack() as stack, ThreadPoolExecutor(stream_count + 1) as executor):
        flags = os.O_CREAT | os.O_WRONLY | os.O_APPEND
        log, *streams = [stack.enter_context(open_descriptor(mount / str(index), flags))
                         for index in range(stream_count + 1)]
        with contextlib.ExitStack() as pauses:
            for node in chunkservers:
                pauses.enter_context(pause_process(node))
            results = [executor.submit(write_content, stream, 4 * MIB) for stream in streams]
            # Other clients refuse new writes once one has waited 4 s for memory.
            concurrent.futures.wait(results, timeout=5)
            results.append(executor.submit(write_content, log, 4 * MIB))
            concurrent.futures.wait(results, timeout=0.5)
        for result in results:
            result.result()
