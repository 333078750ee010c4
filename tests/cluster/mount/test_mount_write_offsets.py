"""Writes whose offset the kernel may have taken from a size that is not the current one."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import CommandLine, wait_until
from mounts import (open_descriptor, pause_process, run_mount, run_mount_process,
                    start_blocking_call)
from test_mount_coherence import get_kernel_size
from test_mount_expiry import CLUSTER_OPTIONS, get_cached_size, has_extended_size
from test_mount_liveness import count_uninterruptible_threads

pytestmark = pytest.mark.root


@contextlib.contextmanager
def pause_processes(processes):
    """Starts no program, whose copies of the descriptors would wait for their flush."""
    with contextlib.ExitStack() as pauses:
        for process in processes:
            pauses.enter_context(pause_process(process))
        yield


def test_append_flag_with_an_offset_succeeds_during_an_outage(memory_cluster, tmp_path):
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    memory_cluster.write_file("/file", b"first,")
    masters = memory_cluster.get_nodes(role="master")
    with (run_mount(memory_cluster, tmp_path / "mount") as mount,
          open_descriptor(mount / "file", os.O_RDWR) as descriptor):
        with pause_processes(masters):
            wait_until(lambda: has_extended_size(descriptor))
            assert os.pwritev(descriptor, [b"second,"], 0, os.RWF_APPEND) == 7
        wait_until(lambda: get_cached_size(descriptor) == 13)
        os.pwritev(descriptor, [b"third"], 0, os.RWF_APPEND)
        assert os.read(descriptor, 100) == b"first,second,third"


def test_append_with_an_offset_outlasts_its_extension(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/file", b"first,")
    with (run_mount_process(shared_cluster, tmp_path / "mount", "--path", directory) as process,
          open_descriptor(tmp_path / "mount/file", os.O_RDWR | os.O_APPEND) as descriptor,
          ThreadPoolExecutor(1) as executor):
        with pause_process(process):
            wait_until(lambda: has_extended_size(descriptor))
            append = start_blocking_call(executor, os.pwrite, descriptor, b"second", 0)
        assert append.result() == 6
        assert get_kernel_size(descriptor) == os.lseek(descriptor, 0, os.SEEK_END) == 12
    assert shared_cluster.read_file(f"{directory}/file") == b"first,second"


def test_overwrite_behind_a_probe_needs_no_ptrace_permission(memory_cluster, tmp_path):
    """The size changes again while the probe waits for the lock of the inode."""
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    memory_cluster.write_file("/file", b"old")
    chunkservers = memory_cluster.get_nodes(role="chunkserver")
    path = tmp_path / "mount/file"
    client = CommandLine(memory_cluster.config_file)
    client.program[:0] = ["setpriv", "--bounding-set=-sys_ptrace"]
    with (run_mount_process(client, tmp_path / "mount") as process,
          run_mount(memory_cluster, tmp_path / "other") as other_mount,
          open_descriptor(path, os.O_WRONLY | os.O_SYNC) as descriptor,
          open_descriptor(path, os.O_WRONLY | os.O_SYNC | os.O_APPEND) as appender,
          ThreadPoolExecutor(2) as executor):
        with pause_processes(chunkservers):
            append = start_blocking_call(executor, os.write, appender, b"a")
            os.truncate(other_mount / "file", 5)
            wait_until(lambda: count_uninterruptible_threads(process) > 0)
            overwrite = start_blocking_call(executor, os.pwrite, descriptor, b"b", 5)
        assert append.result() == overwrite.result() == 1
    assert memory_cluster.read_file("/file") == b"old\0\0b"
