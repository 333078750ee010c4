"""Workloads in which the kernel waits for the mount while the mount could wait for the kernel."""

import contextlib
import ctypes
import os
import select
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import native_aio
from local_cluster import MIB, generate_bytes, wait_until
from mounts import (UNPREFETCHED_CONTENT, open_descriptor, pause_process,
                    run_abortable_mount, run_mount, start_blocking_call)
from test_mount_coherence import get_kernel_size
from test_mount_races import repeat_call

pytestmark = pytest.mark.root

PROGRAM_TIMEOUT_SECONDS = 90

# Touches one page after a line of input.
MAPPING_PROGRAM = """
import mmap, sys
with open(sys.argv[1], "rb") as file:
    mapping = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
print(flush=True)
sys.stdin.readline()
mapping[0]
"""

SCAN_PROGRAM = """
import mmap, sys, zlib
with open(sys.argv[1], "rb") as file:
    print(flush=True)
    while True:
        zlib.crc32(mmap.mmap(file.fileno(), 4 << 20, mmap.MAP_PRIVATE, mmap.PROT_READ))
"""


def count_uninterruptible_threads(process):
    thread_count = 0
    for thread in Path(f"/proc/{process.pid}/task").iterdir():
        with contextlib.suppress(OSError):
            thread_count += (thread / "stat").read_text().rpartition(")")[2].split()[0] == "D"
    return thread_count


def is_waiting_for_page(program):
    return "request" in Path(f"/proc/{program.pid}/wchan").read_text()


def test_write_beside_an_epoll_registration(shared_cluster, directory, tmp_path):
    """The runtime of Go sets O_NONBLOCK and adds each file to one epoll instance."""
    with (select.epoll() as instance, ThreadPoolExecutor(2) as executor,
          run_abortable_mount(shared_cluster, tmp_path / "mount", "--path", directory) as process):
        descriptor = os.open(tmp_path / "mount/file", os.O_CREAT | os.O_WRONLY | os.O_NONBLOCK)
        with pause_process(process):
            results = [start_blocking_call(executor, os.write, descriptor, b"x"),
                       start_blocking_call(executor, instance.register, descriptor)]
        assert [result.result(PROGRAM_TIMEOUT_SECONDS) for result in results] == [1, None]
        os.close(descriptor)


def test_parallel_executions_of_one_file(shared_cluster, directory, tmp_path):
    with run_abortable_mount(shared_cluster, tmp_path / "mount", "--path", directory):
        shell = shutil.copy("/bin/bash", tmp_path / "mount")
        loop = f"for index in 1 2 3 4 5; do {shell} -c : || exit; done"
        programs = [subprocess.Popen(["sh", "-c", loop]) for _ in range(48)]
        assert {program.wait(PROGRAM_TIMEOUT_SECONDS) for program in programs} == {0}


def test_killed_mount_exits_while_it_waits_for_a_page(memory_cluster, tmp_path):
    memory_cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    memory_cluster.write_file("/file", generate_bytes(MIB))
    with (run_abortable_mount(memory_cluster, tmp_path / "mount", "--timeout=1h") as process,
          run_abortable_mount(memory_cluster, tmp_path / "other")):
        program = subprocess.Popen([sys.executable, "-c", MAPPING_PROGRAM, tmp_path / "mount/file"],
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        program.stdout.readline()
        with memory_cluster.pause_nodes(role="chunkserver"):
            program.stdin.close()
            wait_until(lambda: is_waiting_for_page(program))
            # The recall makes the mount drop the page that is being read.
            with open_descriptor(tmp_path / "other/file", os.O_WRONLY) as descriptor:
                os.ftruncate(descriptor, 2 * MIB)
            wait_until(lambda: count_uninterruptible_threads(process) > 0)
            process.kill()
            assert process.wait(PROGRAM_TIMEOUT_SECONDS) == -signal.SIGKILL
        program.wait(PROGRAM_TIMEOUT_SECONDS)


def test_only_a_fatal_signal_ends_a_page_fault(memory_cluster, tmp_path):
    memory_cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    handler = "import signal; signal.signal(signal.SIGUSR1, lambda *_: None)"
    with (run_mount(memory_cluster, tmp_path / "mount", "--timeout=1h") as mount,
          contextlib.ExitStack() as stack):
        def start_program(name):
            memory_cluster.write_file(f"/{name}", UNPREFETCHED_CONTENT)
            program = stack.enter_context(subprocess.Popen(
                [sys.executable, "-c", handler + MAPPING_PROGRAM, mount / name],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            program.stdout.readline()
            return program

        interrupted, killed = start_program("interrupted"), start_program("killed")
        with memory_cluster.pause_nodes(role="chunkserver"):
            for program in (interrupted, killed):
                program.stdin.close()
                wait_until(lambda: is_waiting_for_page(program))
                program.send_signal(signal.SIGUSR1)
            killed.kill()
            assert killed.wait(PROGRAM_TIMEOUT_SECONDS) == -signal.SIGKILL
        assert interrupted.wait(PROGRAM_TIMEOUT_SECONDS) == 0
        assert (mount / "killed").read_bytes() == UNPREFETCHED_CONTENT


@pytest.mark.parametrize("flags, call", [(os.O_PATH, os.fstat), (os.O_WRONLY, os.fstatvfs)],
                         ids=["no_writer", "writer"])
def test_fatal_signal_ends_a_page_fault_behind_other_calls(memory_cluster, tmp_path, flags, call):
    """fstat() fills the pending replies of both queues, and fstatvfs() the threads of one."""
    call_count = 80
    # The exit would close the descriptor that mmap() has duplicated, and so wait in the queue too.
    source = MAPPING_PROGRAM.replace("print(", "import os; os.closerange(3, 64); print(")
    memory_cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    memory_cluster.write_file("/file", b"content")
    masters = memory_cluster.get_nodes(role="master")
    with (run_mount(memory_cluster, tmp_path / "mount", "--timeout=1h") as mount,
          subprocess.Popen([sys.executable, "-c", source, mount / "file"],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program,
          open_descriptor(mount / "file", flags) as descriptor,
          ThreadPoolExecutor(call_count) as executor):
        program.stdout.readline()
        with contextlib.ExitStack() as pauses:
            for node in masters:
                pauses.enter_context(pause_process(node))
            for _ in range(call_count):
                start_blocking_call(executor, call, descriptor)
            program.stdin.close()
            wait_until(lambda: is_waiting_for_page(program))
            program.kill()
            assert program.wait(PROGRAM_TIMEOUT_SECONDS) == -signal.SIGKILL


def test_asynchronous_overwrites_beside_mappings_and_appends(shared_cluster, directory, mount,
                                                             tmp_path):
    (mount / "file").write_bytes(generate_bytes(4 * MIB))
    path = tmp_path / "busy/file"
    buffer = ctypes.create_string_buffer(4096)
    append_sizes = []

    def overwrite_pages():
        with open_descriptor(path, os.O_WRONLY | os.O_DIRECT) as descriptor:
            while len(append_sizes) < 50:
                offsets = range(0, 32 * len(buffer), len(buffer))
                assert set(native_aio.submit_writes(descriptor, buffer, offsets)()) == {len(buffer)}

    with (ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as stack,
          run_abortable_mount(shared_cluster, tmp_path / "busy", "--path", directory)):
        scanners = [stack.enter_context(subprocess.Popen([sys.executable, "-c", SCAN_PROGRAM, path],
                                                         stdout=subprocess.PIPE))
                    for _ in range(2)]
        for scanner in scanners:
            stack.callback(scanner.kill)
            scanner.stdout.readline()
        with (open_descriptor(mount / "file", os.O_WRONLY | os.O_APPEND | os.O_SYNC) as log,
              repeat_call(lambda: append_sizes.append(os.write(log, b"line\n")))):
            executor.submit(overwrite_pages).result(PROGRAM_TIMEOUT_SECONDS)


def test_mounts_that_write_and_map_one_file_stay_current(mount, other_mount):
    initial_size = 4 * MIB
    (mount / "file").write_bytes(bytes(initial_size))
    acknowledgements = []

    def append_records(mount_point):
        with open_descriptor(mount_point / "file", os.O_RDWR | os.O_APPEND | os.O_SYNC) as log:
            for _ in range(40):
                acknowledgements.append(os.write(log, b"x"))
                expected_size = initial_size + len(acknowledgements)
                assert get_kernel_size(log) >= expected_size

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(2) as executor:
        for mount_point in (mount, other_mount):
            scanner = stack.enter_context(subprocess.Popen(
                [sys.executable, "-c", SCAN_PROGRAM, mount_point / "file"], stdout=subprocess.PIPE))
            stack.callback(scanner.kill)
            scanner.stdout.readline()
        list(executor.map(append_records, (mount, other_mount)))
