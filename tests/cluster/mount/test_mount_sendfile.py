"""Mappings work by default, and sendfile() of a mapped file returns no zeros or old bytes."""

import ctypes
import errno
import mmap
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager

import pytest

from local_cluster import MIB, wait_until
from mounts import open_descriptor, pause_process, run_mount, run_mount_process, run_program
from test_mount_coherence import append_bytes
from test_mount_expiry import CLUSTER_OPTIONS, count_resident_bytes, has_extended_size
from test_mount_liveness import MAPPING_PROGRAM, is_waiting_for_page
from test_mount_pages import send_range
from test_mount_without_path import run_unreachable_mount

MADV_POPULATE_READ = 22
# The read-ahead of the first page does not reach the last pages.
FILE_BYTES = 16 * MIB + 1


@contextmanager
def map_page(descriptor, offset):
    """Reads the page at `offset` with a page fault. A refusal raises no SIGBUS."""
    with mmap.mmap(descriptor, 1, mmap.MAP_PRIVATE, offset=offset) as mapping:
        # Unlike mmap.madvise(), a call through ctypes lets other threads run.
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
        libc = ctypes.CDLL(None, use_errno=True)
        assert libc.madvise(address, 1, MADV_POPULATE_READ) == 0
        yield


def send_or_read_range(descriptor, offset, length):
    """Uses read() after EINVAL, as the callers of sendfile() do."""
    try:
        return send_range(descriptor, offset, length)
    except OSError as error:
        assert error.errno == errno.EINVAL
    return os.pread(descriptor, length, offset)


@contextmanager
def block_first_page(cluster, path, offset):
    """Yields a descriptor with a cached page at `offset`, and a pending read of the first page."""
    with (subprocess.Popen([sys.executable, "-c", MAPPING_PROGRAM, path],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program,
          open_descriptor(path, os.O_RDONLY) as descriptor):
        # Each mmap() drops the cached pages.
        program.stdout.readline()
        with mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            assert mapping[offset] == ord("x")
            with cluster.pause_nodes(role="chunkserver"):
                program.stdin.close()
                wait_until(lambda: is_waiting_for_page(program))
                yield descriptor
            assert program.wait() == 0


@pytest.mark.parametrize("is_stopped", [False, True], ids=["disconnected", "stopped"])
def test_sendfile_returns_no_zeros_during_a_lapse(memory_cluster, tmp_path, is_stopped):
    """The read of the first page blocks a removal of all pages before it reaches the last."""
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    memory_cluster.write_file("/file", b"x" * FILE_BYTES)
    path = tmp_path / "mount/file"
    with (run_mount_process(memory_cluster, path.parent) as process,
          ThreadPoolExecutor(1) as executor, open_descriptor(os.devnull, os.O_RDONLY) as duplicate):
        with (block_first_page(memory_cluster, path, FILE_BYTES - 1) as descriptor,
              pause_process(process) if is_stopped else memory_cluster.pause_nodes(role="master")):
            os.dup2(descriptor, duplicate)
            wait_until(lambda: has_extended_size(descriptor))
            result = executor.submit(send_or_read_range, duplicate, FILE_BYTES, 8)
            # A correct call waits for the mount or the masters.
            wait([result], timeout=0.5)
        assert result.result() == b""


def test_expiry_drops_the_pages_after_a_pending_read(memory_cluster, tmp_path):
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    memory_cluster.write_file("/file", b"x" * 2 * FILE_BYTES)
    path = tmp_path / "mount/file"
    with (run_mount(memory_cluster, path.parent),
          block_first_page(memory_cluster, path, FILE_BYTES),
          memory_cluster.pause_nodes(role="master")):
        wait_until(lambda: count_resident_bytes(path) == 0)


def test_last_page_is_not_read_under_an_extended_size(memory_cluster, tmp_path):
    """The recall waits for the first page, so the size stays extended while holes can be read."""
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    memory_cluster.write_file("/file", b"x" * MIB)
    memory_cluster.run_command("truncate", "/file", f"--size={FILE_BYTES}")
    path = tmp_path / "mount/file"
    with (run_mount(memory_cluster, path.parent),
          block_first_page(memory_cluster, path, MIB - 1) as descriptor):
        memory_cluster.run_command("truncate", "/file", f"--size={FILE_BYTES + 1}")
        wait_until(lambda: has_extended_size(descriptor))
        assert send_or_read_range(descriptor, FILE_BYTES, 8) == bytes(1)


def test_last_pages_are_read_after_a_stop(shared_cluster, directory, tmp_path):
    """The first probe of each file lowers the extended size while its only page is locked."""
    with (ExitStack() as program_stack,
          run_mount_process(shared_cluster, tmp_path / "mount", "--path", directory) as process,
          ExitStack() as descriptor_stack):
        programs, descriptors = [], []
        for index in range(8):
            shared_cluster.write_file(f"{directory}/file{index}", b"content")
            path = tmp_path / f"mount/file{index}"
            descriptors.append(descriptor_stack.enter_context(open_descriptor(path, os.O_RDONLY)))
            programs.append(program_stack.enter_context(subprocess.Popen(
                [sys.executable, "-c", MAPPING_PROGRAM, path],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE)))
            programs[-1].stdout.readline()
        with pause_process(process):
            wait_until(lambda: all(map(has_extended_size, descriptors)))
            for program in programs:
                program.stdin.close()
            wait_until(lambda: all(map(is_waiting_for_page, programs)))
        assert [program.wait() for program in programs] == [0] * len(programs)


@pytest.mark.root
def test_unreachable_mount_sends_no_old_page(shared_cluster, directory, mount, tmp_path):
    (mount / "file").write_bytes(b"old")
    with (run_unreachable_mount(shared_cluster, tmp_path / "hidden", directory) as root,
          open_descriptor(root / "file", os.O_RDONLY) as descriptor, map_page(descriptor, 0)):
        with open(mount / "file", "r+b") as file:
            file.write(b"new")
        assert send_or_read_range(descriptor, 0, 3) == b"new"


@pytest.mark.root
def test_unreachable_mount_sends_no_zeros(shared_cluster, directory, mount, tmp_path):
    (mount / "file").write_bytes(b"first,")
    with (run_unreachable_mount(shared_cluster, tmp_path / "hidden", directory) as root,
          open_descriptor(root / "file", os.O_RDONLY) as descriptor, map_page(descriptor, 0)):
        append_bytes(mount / "file", b"second")
        assert send_or_read_range(descriptor, 0, 100) == b"first,second"


@pytest.mark.parametrize("options", [(), ("--allow-mmap",)], ids=["default", "obsolete_option"])
def test_program_maps_its_input(shared_cluster, directory, tmp_path, options):
    shared_cluster.write_file(f"{directory}/file", b"content")
    with run_mount(shared_cluster, tmp_path / "mount", "--path", directory, *options) as mount:
        assert run_program("iconv", "-f", "latin1", "-t", "utf8", mount / "file") == b"content"


def test_script_runs_without_a_mapping(mount):
    (mount / "script").write_text("#!/bin/sh\necho text\n")
    (mount / "script").chmod(0o755)
    assert run_program(mount / "script") == b"text\n"
