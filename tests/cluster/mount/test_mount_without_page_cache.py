"""Without --allow-mmap, no mapping makes sendfile() return zeros or old bytes."""

import ctypes
import errno
import mmap
import os
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager

import pytest

from local_cluster import MIB, wait_until
from mounts import open_descriptor, run_mount, run_mount_process, run_program
from test_mount_expiry import CLUSTER_OPTIONS, has_extended_size
from test_mount_pages import send_range
from test_mount_without_path import run_unreachable_mount

MADV_POPULATE_READ = 22


@contextmanager
def map_page(descriptor, offset):
    """Yields whether a page fault has read the page at `offset`. A refusal raises no SIGBUS."""
    with mmap.mmap(descriptor, 1, mmap.MAP_PRIVATE, offset=offset) as mapping:
        # Unlike mmap.madvise(), a call through ctypes lets other threads run.
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
        libc = ctypes.CDLL(None, use_errno=True)
        is_read = libc.madvise(address, 1, MADV_POPULATE_READ) == 0
        assert is_read or ctypes.get_errno() == errno.EFAULT
        yield is_read


def send_or_read_range(descriptor, offset, length):
    """Uses read() after EINVAL, as the callers of sendfile() do."""
    try:
        return send_range(descriptor, offset, length)
    except OSError as error:
        assert error.errno == errno.EINVAL
    return os.pread(descriptor, length, offset)


def test_sendfile_returns_no_zeros_during_an_expiry(memory_cluster, tmp_path):
    """A pending read of the first page would block the removal of the last."""
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    size = 16 * MIB + 1
    memory_cluster.write_file("/file", b"x" * size)
    with (run_mount(memory_cluster, tmp_path / "mount") as mount,
          open_descriptor(mount / "file", os.O_RDONLY) as descriptor,
          map_page(descriptor, size - 1), ThreadPoolExecutor() as executor):
        with memory_cluster.pause_nodes(role="chunkserver"):
            executor.submit(os.posix_fadvise, descriptor, 0, 1, os.POSIX_FADV_WILLNEED)
            with memory_cluster.pause_nodes(role="master"):
                wait_until(lambda: has_extended_size(descriptor))
                result = executor.submit(send_or_read_range, descriptor, size, 8)
                # A correct call waits for the masters.
                wait([result], timeout=0.5)
        assert result.result() == b""


@pytest.mark.root
def test_unreachable_mount_sends_no_old_page(shared_cluster, directory, mount, tmp_path):
    (mount / "file").write_bytes(b"old")
    with (run_unreachable_mount(shared_cluster, tmp_path / "hidden", directory) as root,
          open_descriptor(root / "file", os.O_RDONLY) as descriptor, map_page(descriptor, 0)):
        with open(mount / "file", "r+b") as file:
            file.write(b"new")
        assert send_or_read_range(descriptor, 0, 3) == b"new"


def test_mapping_is_served_exactly_if_splice_bypasses_the_page_cache(shared_cluster, directory,
                                                                     tmp_path):
    shared_cluster.write_file(f"{directory}/file", b"content")
    with (open(tmp_path / "log", "wb") as log,
          run_mount_process(shared_cluster, tmp_path / "mount", "--path", directory, stderr=log),
          open_descriptor(tmp_path / "mount/file", os.O_RDONLY) as descriptor,
          map_page(descriptor, 0) as is_served):
        # Only a splice through the page cache is refused.
        with open_descriptor(tmp_path / "mount/unmapped", os.O_CREAT | os.O_RDWR) as unmapped:
            os.write(unmapped, b"x")
            try:
                honors_direct_io = send_range(unmapped, 0, 1) == b"x"
            except OSError as error:
                assert error.errno == errno.EINVAL
                honors_direct_io = False
    assert is_served == honors_direct_io
    assert (tmp_path / "log").read_text().count("--allow-mmap") == (0 if is_served else 1)


def test_script_runs_without_a_mapping(mount):
    (mount / "script").write_text("#!/bin/sh\necho text\n")
    (mount / "script").chmod(0o755)
    assert run_program(mount / "script") == b"text\n"
