"""sendfile() of a mapped file, which some kernels answer from the page cache."""

import contextlib
import ctypes
import errno
import fcntl
import itertools
import mmap
import os
import subprocess
import sys
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest

import native_aio
from local_cluster import MIB, wait_until
from mounts import (get_errno, open_descriptor, pause_process, run_mount,
                    run_mount_process)
from test_mount_expiry import CLUSTER_OPTIONS, get_cached_size
from test_mount_liveness import MAPPING_PROGRAM, SCAN_PROGRAM, is_waiting_for_page
from test_mount_races import repeat_call
from test_mount_write_offsets import pause_processes


def send_range(descriptor, offset, length):
    with open(os.memfd_create("copy"), "rb") as copy:
        return os.pread(copy.fileno(), length, 0) if os.sendfile(
            copy.fileno(), descriptor, offset, length) else b""


@pytest.mark.root
def test_sendfile_returns_no_old_page_while_two_mounts_write_and_map(mount, other_mount):
    (mount / "file").write_bytes(bytes(4 * MIB))
    offset = 4 * MIB - 8
    with contextlib.ExitStack() as stack:
        for mount_point in (mount, other_mount):
            scanner = stack.enter_context(subprocess.Popen(
                [sys.executable, "-c", SCAN_PROGRAM, mount_point / "file"], stdout=subprocess.PIPE))
            stack.callback(scanner.kill)
            scanner.stdout.readline()
        local, remote = (stack.enter_context(open_descriptor(path / "file", os.O_RDWR | os.O_SYNC))
                         for path in (mount, other_mount))
        mapping = stack.enter_context(mmap.mmap(local, 0, mmap.MAP_PRIVATE, mmap.PROT_READ))
        assert mapping[offset] == 0
        stack.enter_context(repeat_call(lambda: os.pwrite(local, b"x", 0)))
        for index in range(40):
            os.pwrite(remote, index.to_bytes(8), offset)
            assert send_range(local, offset, 8) == index.to_bytes(8)


def test_pages_have_the_writes_before_and_after_the_mapping(mount):
    with open_descriptor(mount / "file", os.O_CREAT | os.O_RDWR) as descriptor:
        os.write(descriptor, b"old,old")
        with mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            os.pwrite(descriptor, b"one", 0)
            assert mapping[:] == b"one,old"
            os.pwrite(descriptor, b"two,end", 4)
            assert send_range(descriptor, 0, 100) == b"one,two,end"


@pytest.mark.parametrize("keeps_mapping", [False, True], ids=["unmapped", "idle"])
def test_writes_are_buffered_again_after_a_mapping(mount, other_mount, keeps_mapping):
    (mount / "file").write_bytes(bytes(8))
    values = (index.to_bytes(8) for index in itertools.count(1))

    def is_write_buffered():
        value = next(values)
        os.pwrite(descriptor, value, 0)
        return (other_mount / "file").read_bytes() != value

    with (open_descriptor(mount / "file", os.O_RDWR) as descriptor,
          mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping):
        assert mapping[:] == bytes(8)
        if not keeps_mapping:
            mapping.close()
        for content in (b"previous", b"the last"):
            wait_until(is_write_buffered)
            os.pwrite(descriptor, content, 0)
            assert (mapping[:] if keeps_mapping else send_range(descriptor, 0, 8)) == content


def read_mapping(mapping):
    """A failed page fault is EFAULT in a system call, instead of SIGBUS."""
    with open(os.memfd_create("copy"), "rb") as copy:
        return os.pread(copy.fileno(), os.write(copy.fileno(), mapping), 0)


@pytest.mark.parametrize("is_reported", [False, True], ids=["unreported", "reported"])
def test_mapping_stays_readable_after_a_failed_write(shared_cluster, add_team, tmp_path,
                                                     is_reported):
    team, client = add_team()
    client.write_file(f"/{team}/file", b"content")
    shared_cluster.run_command("team", "quota", team, "--bytes", "1MiB")
    with run_mount(client, tmp_path / "mount", "--path", f"/{team}") as mount:
        descriptor = os.open(mount / "file", os.O_RDWR)
        try:
            with mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
                os.pwrite(descriptor, b"above the quota", 2 * MIB)
                if is_reported:
                    assert get_errno(os.fsync, descriptor) == errno.EDQUOT
                assert read_mapping(mapping) == b"content"
                assert get_errno(os.pread, descriptor, 1, 0) == errno.EDQUOT
        finally:
            assert get_errno(os.close, descriptor) == errno.EDQUOT


def test_page_fault_fails_after_the_loss_of_a_lock(memory_cluster, tmp_path):
    memory_cluster.start_nodes(*CLUSTER_OPTIONS, settings={"session.timeout": "2s"})
    memory_cluster.write_file("/file", b"content")
    with (run_mount_process(memory_cluster, tmp_path / "paused") as process,
          run_mount(memory_cluster, tmp_path / "other") as other_mount,
          open_descriptor(other_mount / "file", os.O_RDWR) as successor):
        holder = os.open(tmp_path / "paused/file", os.O_RDWR | os.O_SYNC)
        try:
            with mmap.mmap(holder, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
                fcntl.flock(holder, fcntl.LOCK_EX)
                with pause_process(process):
                    fcntl.flock(successor, fcntl.LOCK_EX)
                assert get_errno(read_mapping, mapping) == errno.EFAULT
                assert get_errno(os.pwrite, holder, b"stale", 0) == errno.EIO
                assert get_errno(read_mapping, mapping) == errno.EFAULT
                assert get_errno(os.pread, holder, 1, 0) == errno.EIO
        finally:
            assert get_errno(os.close, holder) == errno.EIO


def test_size_does_not_expose_the_zeros_of_the_last_page(memory_cluster, tmp_path):
    """The read of the first page blocks the removal of the last one."""
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    size = 16 * MIB + 1
    memory_cluster.write_file("/file", b"x" * size)
    with (run_mount(memory_cluster, tmp_path / "mount") as mount,
          run_mount(memory_cluster, tmp_path / "other") as other_mount,
          subprocess.Popen([sys.executable, "-c", MAPPING_PROGRAM, mount / "file"],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program,
          open_descriptor(mount / "file", os.O_RDONLY) as descriptor,
          mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping,
          ThreadPoolExecutor(1) as executor):
        program.stdout.readline()
        assert mapping[-1:] == b"x"
        with memory_cluster.pause_nodes(role="chunkserver"):
            program.stdin.close()
            wait_until(lambda: is_waiting_for_page(program))
            growth = executor.submit(os.truncate, other_mount / "file", size + 8)
            cached_sizes = set()
            wait_until(lambda: cached_sizes.add(get_cached_size(descriptor)) or growth.done())
            growth.result()
        assert size + 8 not in cached_sizes
        assert os.lseek(descriptor, 0, os.SEEK_END) == size + 8


@pytest.mark.root
def test_page_read_does_not_queue_behind_asynchronous_writes(memory_cluster, tmp_path):
    """The kernel has 12 background requests. Reading a hole needs no chunkserver."""
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    chunkservers = memory_cluster.get_nodes(role="chunkserver")
    write_flags = os.O_CREAT | os.O_WRONLY | os.O_DIRECT | os.O_SYNC
    buffer = ctypes.create_string_buffer(1)
    with (run_mount(memory_cluster, tmp_path / "mount") as mount,
          open_descriptor(mount / "sparse", os.O_CREAT | os.O_RDWR) as sparse,
          open_descriptor(mount / "file", write_flags) as file,
          ThreadPoolExecutor(1) as executor):
        for descriptor in (sparse, file):
            os.ftruncate(descriptor, MIB)
        with mmap.mmap(sparse, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            with pause_processes(chunkservers):
                wait_for_results = native_aio.submit_writes(file, buffer, range(12))
                assert executor.submit(zlib.crc32, mapping).result(30) == zlib.crc32(bytes(MIB))
            assert wait_for_results() == 12 * [1]
