"""A write whose offset may come from a wrong size gets EINTR, after which Python repeats it."""

import contextlib
import ctypes
import errno
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import native_aio
from local_cluster import MIB, CommandLine, wait_until
from mounts import (create_injected_client, open_descriptor, pause_process, run_mount,
                    run_mount_process, start_blocking_call)
from test_mount_expiry import CLUSTER_OPTIONS, has_extended_size
from test_mount_races import repeat_call
from test_mount_write_offsets import pause_processes

pytestmark = pytest.mark.root


def create_client(cluster, has_ptrace_permission):
    client = CommandLine(cluster.config_file)
    if not has_ptrace_permission:
        client.program[:0] = ["setpriv", "--bounding-set=-sys_ptrace"]
    return client


def test_append_flag_succeeds_after_an_outage(memory_cluster, tmp_path):
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    memory_cluster.write_file("/file", b"first,")
    masters = memory_cluster.get_nodes(role="master")
    with (run_mount(memory_cluster, tmp_path / "mount") as mount, ThreadPoolExecutor(1) as executor,
          open_descriptor(mount / "file", os.O_RDWR) as descriptor):
        with pause_processes(masters):
            wait_until(lambda: has_extended_size(descriptor))
            append = start_blocking_call(executor, os.pwritev, descriptor, [b"second"], -1,
                                         os.RWF_APPEND)
        assert append.result() == 6
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == 12
    assert memory_cluster.read_file("/file") == b"first,second"


@pytest.mark.parametrize("stop_seconds", [0.45, 2])
def test_append_succeeds_directly_after_a_mount_resumes(shared_cluster, directory, tmp_path,
                                                        stop_seconds):
    shared_cluster.write_file(f"{directory}/file", b"a")
    with (run_mount_process(shared_cluster, tmp_path / "mount", "--path", directory) as process,
          open_descriptor(tmp_path / "mount/file", os.O_RDWR | os.O_APPEND) as descriptor):
        with pause_process(process):
            time.sleep(stop_seconds)
        assert os.write(descriptor, b"b") == 1
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == 2
    assert shared_cluster.read_file(f"{directory}/file") == b"ab"


def test_overwrite_of_an_append_needs_no_ptrace_permission(shared_cluster, directory, mount,
                                                           tmp_path):
    (mount / "file").write_bytes(bytes(8))
    client = create_client(shared_cluster, has_ptrace_permission=False)

    def overwrite_byte(offset):
        with open_descriptor(tmp_path / "writer/file", os.O_WRONLY | os.O_SYNC) as descriptor:
            os.pwrite(descriptor, b"b", offset)

    with (run_mount(client, tmp_path / "writer", "--path", directory) as writer,
          open_descriptor(writer / "file", os.O_RDONLY),
          open_descriptor(mount / "file", os.O_WRONLY | os.O_APPEND | os.O_SYNC) as appender,
          contextlib.ExitStack() as stack):
        for _ in range(4):
            stack.enter_context(repeat_call(lambda: overwrite_byte(0)))
        for offset in range(8, 308):
            os.write(appender, b"a")
            overwrite_byte(offset)
    assert (mount / "file").read_bytes() == b"b" + bytes(7) + b"b" * 300


@pytest.mark.parametrize("has_ptrace_permission", [True, False])
@pytest.mark.parametrize("flags", [0, os.RWF_APPEND], ids=["overwrite", "append"])
def test_writes_under_two_names_succeed(shared_cluster, directory, mount, tmp_path, flags,
                                        has_ptrace_permission):
    def write_blocks(descriptor, block):
        for _ in range(20):
            assert os.pwritev(descriptor, [block], os.fstat(descriptor).st_size, flags) == 100
        os.fsync(descriptor)

    client = create_client(shared_cluster, has_ptrace_permission)
    with (run_mount(client, tmp_path / "writer", "--path", directory) as writer,
          ThreadPoolExecutor(2) as executor):
        for index in range(20):
            with open_descriptor(writer / "old", os.O_WRONLY | os.O_CREAT) as first:
                path = (mount / "old").rename(mount / f"new{index}")
                with open_descriptor(writer / path.name, os.O_WRONLY) as second:
                    list(executor.map(write_blocks, (first, second), (b"a" * 100, b"b" * 100)))
            content = path.read_bytes()
            assert 0 not in content
            assert len(content) == 4000 if flags else 2000 <= len(content) <= 4000


def test_writes_into_a_hole_need_no_retry(shared_cluster, directory, mount, tmp_path):
    """Another mount writes the second half. The C function does not repeat a call after EINTR."""
    block, block_count = b"a" * 4096, 500
    write = ctypes.CDLL(None).write
    client = create_client(shared_cluster, has_ptrace_permission=False)
    with (run_mount(client, tmp_path / "writer", "--path", directory) as writer,
          ThreadPoolExecutor(1) as executor):
        for name in "abcd":
            with (open_descriptor(writer / name, os.O_WRONLY | os.O_CREAT) as first,
                  open_descriptor(mount / name, os.O_WRONLY | os.O_SYNC) as second):
                result = executor.submit(os.pwrite, second, block, block_count * len(block))
                counts = {write(first, block, len(block)) for _ in range(block_count)}
                assert counts == {result.result()} == {len(block)}
            assert (mount / name).read_bytes() == block * (block_count + 1)


@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["default", "direct"])
def test_interrupted_asynchronous_append_stores_no_part(memory_cluster, tmp_path, flags):
    """The other mount's records end where the kernel splits the write. Mappings are aligned."""
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    record, data = mmap.mmap(-1, MIB), mmap.mmap(-1, 3 * MIB)
    data.write(b"A" * len(data))
    buffer = (ctypes.c_char * len(data)).from_buffer(data)
    client = create_injected_client(memory_cluster, tmp_path / "trace",
                                    "close_range:delay_enter=300ms")
    with (run_mount(client, tmp_path / "first") as first,
          run_mount(memory_cluster, tmp_path / "second") as second,
          ThreadPoolExecutor(1) as executor):
        interruption_count = 0
        for index in range(3):
            with open_descriptor(second / str(index),
                                 os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_SYNC) as appender:
                descriptor = os.open(first / str(index), os.O_WRONLY | flags)
                append = executor.submit(os.write, appender, record)
                # The probe that updates the kernel's size is still delayed after this.
                time.sleep(0.1)
                [result] = native_aio.submit_writes(descriptor, buffer, [0], os.RWF_APPEND)()
                append.result()
            if result != -errno.EINTR:
                # Unlike close(), this ignores ESTALE.
                os.closerange(descriptor, descriptor + 1)
                continue
            os.close(descriptor)
            assert (first / str(index)).read_bytes() == bytes(MIB)
            interruption_count += 1
    if interruption_count == 0:
        pytest.skip("no write has met the delayed probe")
