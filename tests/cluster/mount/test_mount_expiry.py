"""The calls that the kernel would answer alone while its mount gets no recalls."""

import collections
import contextlib
import ctypes
import functools
import mmap
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import io_uring
import native_aio
from local_cluster import MIB, CommandLine, generate_bytes, wait_until
from mounts import (open_descriptor, pause_process, run_abortable_mount, run_mount,
                    run_mount_process, start_blocking_call)
from test_mount_coherence import get_kernel_size
from test_mount_liveness import MAPPING_PROGRAM, is_waiting_for_page
from test_mount_races import repeat_call
from test_round_trip import has_thread_sanitizer

CLUSTER_OPTIONS = "--racks=3", "--chunkservers-per-rack=1"


def has_extended_size(descriptor):
    """Sends no request to the mount."""
    return get_cached_size(descriptor) > 1 << 32


def get_cached_size(descriptor):
    at_empty_path, at_statx_dont_sync, statx_size, size_offset = 0x1000, 0x4000, 0x200, 40
    attributes = ctypes.create_string_buffer(256)
    assert ctypes.CDLL(None).statx(descriptor, b"", at_empty_path | at_statx_dont_sync, statx_size,
                                   attributes) == 0
    return ctypes.c_uint64.from_buffer(attributes, size_offset).value


def count_resident_bytes(path):
    """Returns the resident size of this process's mapping of `path`."""
    fields = Path("/proc/self/smaps").read_text().partition(str(path))[2].split()
    return int(fields[fields.index("Rss:") + 1]) * 1024


@pytest.mark.parametrize("access_mode", [os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_APPEND],
                         ids=["reader", "writer", "appender"])
def test_stopped_mount_gives_no_false_end_of_file(shared_cluster, directory, mount, tmp_path,
                                                  access_mode):
    (mount / "file").write_bytes(b"first,")
    with (run_mount_process(shared_cluster, tmp_path / "paused", "--path", directory) as process,
          open_descriptor(tmp_path / "paused/file", access_mode | os.O_DIRECT) as descriptor,
          ThreadPoolExecutor(1) as executor):
        with pause_process(process):
            wait_until(lambda: has_extended_size(descriptor))
            assert get_kernel_size(descriptor) == 6
            with open(mount / "file", "ab") as file:
                file.write(b"second")
            content = executor.submit(io_uring.read_range, descriptor, 100, 6)
            with contextlib.suppress(TimeoutError):
                content.result(0.2)
        assert content.result() == b"second"
        assert os.lseek(descriptor, 0, os.SEEK_END) == 12


@pytest.mark.parametrize("is_stopped", [False, True], ids=["disconnected", "stopped"])
def test_expiry_drops_pages_and_hides_the_end_of_the_file(memory_cluster, tmp_path, is_stopped):
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    memory_cluster.write_file("/file", b"content")
    masters = memory_cluster.get_nodes(role="master")
    path = tmp_path / "mount/file"
    with (run_mount_process(memory_cluster, tmp_path / "mount") as process,
          open_descriptor(path, os.O_RDONLY) as descriptor,
          mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping):
        assert mapping[:] == b"content"
        with contextlib.ExitStack() as pauses:
            for paused in [process] if is_stopped else masters:
                pauses.enter_context(pause_process(paused))
            wait_until(lambda: has_extended_size(descriptor) and count_resident_bytes(path) == 0)
            assert get_kernel_size(descriptor) == 7
        wait_until(lambda: get_cached_size(descriptor) == 7)
        assert mapping[:] == b"content"


@pytest.mark.parametrize("options", [(), ("--metadata-cache=1h",)], ids=["default", "cache"])
def test_stops_during_seeks_extend_every_size_and_return_none(shared_cluster, directory, tmp_path,
                                                              options):
    def check_size(descriptor):
        assert os.lseek(descriptor, 0, os.SEEK_END) == os.fstat(descriptor).st_size == 7

    with (run_mount_process(shared_cluster, tmp_path / "mount", "--path", directory,
                            *options) as process,
          contextlib.ExitStack() as stack):
        descriptors = []
        for name in range(8):
            (tmp_path / f"mount/{name}").write_bytes(b"content")
            descriptors.append(
                stack.enter_context(open_descriptor(tmp_path / f"mount/{name}", os.O_RDONLY)))
            stack.enter_context(repeat_call(functools.partial(check_size, descriptors[-1])))
        for _ in range(5):
            with pause_process(process):
                wait_until(lambda: all(map(has_extended_size, descriptors)))
            for descriptor in descriptors:
                check_size(descriptor)


def test_stat_does_not_end_an_extension(memory_cluster, tmp_path):
    """The recall waits for a page, so the delegation expires while the masters answer queries."""
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    memory_cluster.write_file("/file", generate_bytes(MIB))
    with (run_mount(memory_cluster, tmp_path / "mount") as mount,
          subprocess.Popen([sys.executable, "-c", MAPPING_PROGRAM, mount / "file"],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program,
          open_descriptor(mount / "file", os.O_RDONLY) as descriptor,
          ThreadPoolExecutor(1) as executor):
        program.stdout.readline()
        with contextlib.ExitStack() as pauses:
            for node in memory_cluster.get_nodes(role="chunkserver"):
                pauses.enter_context(pause_process(node))
            program.stdin.close()
            wait_until(lambda: is_waiting_for_page(program))
            memory_cluster.run_command("truncate", "/file", "--size=2MiB")
            wait_until(lambda: has_extended_size(descriptor))

            assert executor.submit(os.fstat, descriptor).result(30).st_size == 2 * MIB

            assert has_extended_size(descriptor)
        assert os.lseek(descriptor, 0, os.SEEK_END) == 2 * MIB


def test_seek_does_not_wait_for_a_page_after_its_reply(memory_cluster, tmp_path):
    """An extension could begin during that wait, and the call would return it."""
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    memory_cluster.write_file("/file", generate_bytes(MIB))
    with (run_mount(memory_cluster, tmp_path / "mount", "--timeout=1h") as mount,
          run_mount(memory_cluster, tmp_path / "other") as other_mount,
          subprocess.Popen([sys.executable, "-c", MAPPING_PROGRAM, mount / "file"],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program,
          open_descriptor(mount / "file", os.O_RDONLY) as descriptor,
          ThreadPoolExecutor(1) as executor,
          contextlib.ExitStack() as pauses):
        program.stdout.readline()
        for node in memory_cluster.get_nodes(role="chunkserver"):
            pauses.enter_context(pause_process(node))
        program.stdin.close()
        wait_until(lambda: is_waiting_for_page(program))
        os.utime(other_mount / "file", (1, 1))

        assert executor.submit(os.lseek, descriptor, 0, os.SEEK_END).result(30) == MIB


def test_writes_do_not_use_an_extended_size(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/file", b"first,")
    buffer = ctypes.create_string_buffer(b"second", 6)
    with (run_mount_process(shared_cluster, tmp_path / "mount", "--path", directory) as process,
          open_descriptor(tmp_path / "mount/file", os.O_RDWR | os.O_DIRECT) as descriptor,
          ThreadPoolExecutor(1) as executor):
        with pause_process(process):
            wait_until(lambda: has_extended_size(descriptor))
            wait_for_results = native_aio.submit_writes(descriptor, buffer, [6])
            append = start_blocking_call(executor, os.pwritev, descriptor, [b"third"], -1,
                                         os.RWF_APPEND)
        assert wait_for_results() == [6]
        assert append.result() == 5
        assert get_kernel_size(descriptor) == os.lseek(descriptor, 0, os.SEEK_CUR) == 17
        assert io_uring.read_range(descriptor, 100, 6) == b"secondthird"
    assert shared_cluster.read_file(f"{directory}/file") == b"first,secondthird"


@pytest.mark.parametrize("flags", [0, os.O_DSYNC], ids=["buffered", "synchronous"])
def test_appends_wait_for_the_end_of_an_extension(memory_cluster, tmp_path, flags):
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    masters = memory_cluster.get_nodes(role="master")
    sizes = []

    def append_record():
        sizes.append(os.write(log, b"line\n"))
        assert os.lseek(log, 0, os.SEEK_CUR) == 5 * len(sizes)
        time.sleep(0.001)

    with (run_mount(memory_cluster, tmp_path / "mount") as mount,
          open_descriptor(mount / "log", os.O_CREAT | os.O_WRONLY | os.O_APPEND | flags) as log,
          open_descriptor(mount / "log", os.O_RDONLY) as reader,
          repeat_call(append_record)):
        with contextlib.ExitStack() as pauses:
            for node in masters:
                pauses.enter_context(pause_process(node))
            wait_until(lambda: has_extended_size(reader))
        final_count = len(sizes) + 3
        wait_until(lambda: len(sizes) >= final_count)
    assert memory_cluster.read_file("/log") == b"line\n" * len(sizes)


def test_appends_after_an_open_or_a_truncation_survive_a_failover(memory_cluster, tmp_path):
    """The new leader answers these calls before the delegation has returned."""
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    call_counts = collections.Counter()

    def open_and_append(path):
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
            call_counts[path] += os.write(descriptor, b"x")

    def truncate_and_append(descriptor):
        os.ftruncate(descriptor, 0)
        call_counts[descriptor] += os.write(descriptor, b"x")

    with run_mount(memory_cluster, tmp_path / "mount") as mount, contextlib.ExitStack() as stack:
        readers = []
        for index in range(12):
            flags = os.O_RDWR | os.O_APPEND if index % 2 else os.O_RDONLY
            path = mount / str(index)
            readers.append(stack.enter_context(open_descriptor(path, os.O_CREAT | flags)))
            stack.enter_context(repeat_call(
                functools.partial(truncate_and_append, readers[-1]) if index % 2
                else functools.partial(open_and_append, path)))
        wait_until(lambda: len(call_counts) == len(readers))
        with contextlib.ExitStack() as pauses:
            for node in memory_cluster.get_nodes(role="master"):
                pauses.enter_context(pause_process(node))
            wait_until(lambda: all(map(has_extended_size, readers)))
        wait_until(lambda: not any(map(has_extended_size, readers)))


def test_write_beyond_the_end_succeeds_during_an_extension(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/file", b"first")
    with (run_mount_process(shared_cluster, tmp_path / "mount", "--path", directory) as process,
          open_descriptor(tmp_path / "mount/file", os.O_RDWR) as descriptor,
          ThreadPoolExecutor(1) as executor):
        with pause_process(process):
            wait_until(lambda: has_extended_size(descriptor))
            write = start_blocking_call(executor, os.pwrite, descriptor, b"second", 7)
        assert write.result() == 6
    assert shared_cluster.read_file(f"{directory}/file") == b"first\0\0second"


@pytest.mark.root
@pytest.mark.skipif(has_thread_sanitizer(), reason="ThreadSanitizer defers signals")
def test_signal_that_dumps_core_ends_a_mount_with_a_waiting_probe(memory_cluster, tmp_path):
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    client = CommandLine(memory_cluster.config_file)
    client.program[:0] = ["env", "--default-signal=QUIT", "prlimit", "--core=0"]
    with (run_abortable_mount(client, tmp_path / "mount") as process,
          contextlib.ExitStack() as stack):
        log = os.open(tmp_path / "mount/log", os.O_CREAT | os.O_RDWR | os.O_APPEND)
        for node in memory_cluster.get_nodes(role="master"):
            stack.enter_context(pause_process(node))
        wait_until(lambda: has_extended_size(log))
        process.send_signal(signal.SIGQUIT)
        assert process.wait(60) == -signal.SIGQUIT
    with contextlib.suppress(OSError):
        os.close(log)


def test_expiry_starts_no_thread_for_each_open_file(shared_cluster, directory, tmp_path):
    file_count = 900
    (tmp_path / "tree").mkdir()
    for name in range(file_count):
        (tmp_path / f"tree/{name}").touch()
    shared_cluster.run_command("put", "-r", tmp_path / "tree", directory)
    with (run_mount_process(shared_cluster, tmp_path / "mount", "--path", directory) as process,
          contextlib.ExitStack() as stack):
        descriptors = [stack.enter_context(open_descriptor(path, os.O_RDONLY))
                       for path in (tmp_path / "mount/tree").iterdir()]
        with pause_process(process):
            wait_until(lambda: all(map(has_extended_size, descriptors)))
        thread_counts = []
        task_directory = f"/proc/{process.pid}/task"
        with repeat_call(lambda: thread_counts.append(len(os.listdir(task_directory)))):
            wait_until(lambda: thread_counts and not any(map(has_extended_size, descriptors)))
    assert max(thread_counts) < file_count * 2 // 3


@pytest.mark.root
def test_killing_a_stopped_mount_ends_its_callers(shared_cluster, directory, tmp_path):
    """The watchdog waits for the page that the program reads."""
    shared_cluster.write_file(f"{directory}/file", generate_bytes(MIB))
    with run_abortable_mount(shared_cluster, tmp_path / "mount", "--path", directory) as process:
        program = subprocess.Popen([sys.executable, "-c", MAPPING_PROGRAM, tmp_path / "mount/file"],
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        program.stdout.readline()
        process.send_signal(signal.SIGSTOP)
        wait_until(lambda: all(") T" in path.read_text()
                               for path in Path(f"/proc/{process.pid}/task").glob("*/stat")))
        program.stdin.close()
        wait_until(lambda: is_waiting_for_page(program))
        shared_cluster.run_command("truncate", f"{directory}/file", "--size=1")
        process.kill()
        assert program.wait(60) == -signal.SIGBUS
