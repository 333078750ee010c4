"""A rename holds the lock of the mount's root while an fsync waits for a probe."""

import ctypes
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from local_cluster import COMMAND_TIMEOUT_SECONDS, CommandLine, wait_until
from mounts import (create_client_without_clone, create_unprivileged_client, open_descriptor,
                    pause_process, run_abortable_mount, run_mount, run_mount_process,
                    start_blocking_call)
from test_mount_expiry import has_extended_size
from test_mount_write_offsets import pause_processes

pytestmark = pytest.mark.root

MS_REMOUNT = 32
# kWriteSizeTimeout, less a margin for the part of it that precedes the measurement.
STALL_SECONDS = 9


def has_pinned_probe_directory(process):
    with suppress(OSError):
        return any(os.readlink(bytes(link)) == b"/\xff"
                   for link in Path(f"/proc/{process.pid}/task").glob("*/fd/*"))
    return False


def evict_dentries(root):
    assert ctypes.CDLL(None).mount(None, bytes(root), None, MS_REMOUNT, None) == 0


def measure_fsync_beside_a_rename(cluster, root, evicts_dentries, create_mount_client=None,
                                  has_clone=True):
    """Returns the seconds that both calls need after another client has changed the size."""
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("mkdir", "/data")
    cluster.write_file("/data/file", bytes(100))
    # Commands start before the descriptor exists, because their exec would flush that.
    servers = cluster.get_nodes(role="chunkserver")
    client = CommandLine(cluster.config_file)
    client.program[:0] = ["sh", "-c", 'read line && exec "$@"', "sh"]
    mount_client = create_mount_client() if create_mount_client else cluster
    with (client.start_command("truncate", "/data/file", "--size=200",
                               stdin=subprocess.PIPE) as truncation,
          ExitStack() as stack, ThreadPoolExecutor() as executor,
          run_abortable_mount(mount_client, root, "--path=/data") as process):
        wait_until(lambda: not has_clone or has_pinned_probe_directory(process))
        descriptor = stack.enter_context(open_descriptor(root / "file", os.O_WRONLY))
        with ExitStack() as pauses:
            for server in servers:
                pauses.enter_context(pause_process(server))
            os.pwrite(descriptor, b"1", 0)
            sync = start_blocking_call(executor, os.fsync, descriptor)
            if evicts_dentries:
                evict_dentries(root)
            rename = start_blocking_call(executor, os.rename, root / "file", root / "renamed")
            truncation.communicate(b"\n", timeout=COMMAND_TIMEOUT_SECONDS)
        start_time = time.monotonic()
        for call in sync, rename:
            call.result(3 * STALL_SECONDS)
        elapsed_seconds = time.monotonic() - start_time
        assert os.lseek(descriptor, 0, os.SEEK_END) == 200
        stack.close()
    return elapsed_seconds


@pytest.mark.parametrize("evicts_dentries", [False, True], ids=["cached", "evicted"])
def test_fsync_does_not_wait_for_a_rename(cluster, tmp_path, evicts_dentries):
    seconds = measure_fsync_beside_a_rename(cluster, tmp_path / "mount", evicts_dentries)
    assert seconds < STALL_SECONDS


def test_unprivileged_fsync_does_not_wait_for_a_rename(cluster, tmp_path):
    seconds = measure_fsync_beside_a_rename(
        cluster, tmp_path / "mount", evicts_dentries=True,
        create_mount_client=lambda: create_unprivileged_client(cluster, tmp_path / "trace"))
    assert seconds < STALL_SECONDS


def append_after_an_eviction(cluster, root):
    """Returns the error of an append in an outage, in which a lookup keeps the root locked."""
    masters = cluster.get_nodes(role="master")
    with (ThreadPoolExecutor() as executor,
          open_descriptor(root / "log", os.O_CREAT | os.O_RDWR | os.O_APPEND) as descriptor):
        with pause_processes(masters):
            start_blocking_call(executor, os.path.exists, root / "other")
            evict_dentries(root)
            wait_until(lambda: has_extended_size(descriptor))
            append = executor.submit(os.write, descriptor, b"line")
            wait([append], timeout=0.5)
        return append.exception()


def test_append_waits_in_an_outage_after_an_eviction(memory_cluster, tmp_path):
    memory_cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    with run_mount_process(memory_cluster, tmp_path / "mount") as process:
        wait_until(lambda: has_pinned_probe_directory(process))
        assert append_after_an_eviction(memory_cluster, tmp_path / "mount") is None
    assert memory_cluster.read_file("/log") == b"line"


@pytest.mark.parametrize("create_client", [create_unprivileged_client, create_client_without_clone])
def test_unprivileged_mount_appends_after_an_eviction(memory_cluster, tmp_path, create_client):
    memory_cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    with run_mount(create_client(memory_cluster, tmp_path / "trace"), tmp_path / "mount") as mount:
        assert append_after_an_eviction(memory_cluster, mount) is None
    assert memory_cluster.read_file("/log") == b"line"


def test_truncation_of_a_file_with_two_nodes_completes_beside_a_rename(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.write_file("/first", bytes(100))
    servers, root = cluster.get_nodes(role="chunkserver"), tmp_path / "mount"
    with ExitStack() as stack, ThreadPoolExecutor() as executor, run_abortable_mount(cluster, root):
        stack.enter_context(open_descriptor(root / "first", os.O_RDONLY))
        cluster.run_command("mv", "/first", "/second")
        writer = stack.enter_context(open_descriptor(root / "second", os.O_WRONLY))
        with ExitStack() as pauses:
            for server in servers:
                pauses.enter_context(pause_process(server))
            os.pwrite(writer, b"1", 0)
            calls = [start_blocking_call(executor, os.ftruncate, writer, 10),
                     start_blocking_call(executor, os.rename, root / "second", root / "third")]
        for call in calls:
            call.result(3 * STALL_SECONDS)
        stack.close()
