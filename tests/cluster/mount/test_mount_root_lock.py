"""A rename holds the lock of the mount's root while an fsync waits for a probe."""

import ctypes
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from local_cluster import COMMAND_TIMEOUT_SECONDS, CommandLine
from mounts import open_descriptor, pause_process, run_abortable_mount, start_blocking_call

pytestmark = pytest.mark.root

MS_REMOUNT = 32
# kWriteSizeTimeout, less a margin for the part of it that precedes the measurement.
STALL_SECONDS = 9


def measure_fsync_beside_a_rename(cluster, root, evicts_dentries):
    """Returns the seconds that both calls need after another client has changed the size."""
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("mkdir", "/data")
    cluster.write_file("/data/file", bytes(100))
    # Commands start before the descriptor exists, because their exec would flush that.
    servers = cluster.get_nodes(role="chunkserver")
    client = CommandLine(cluster.config_file)
    client.program[:0] = ["sh", "-c", 'read line && exec "$@"', "sh"]
    with (client.start_command("truncate", "/data/file", "--size=200",
                               stdin=subprocess.PIPE) as truncation,
          ExitStack() as stack, ThreadPoolExecutor() as executor,
          run_abortable_mount(cluster, root, "--path=/data")):
        descriptor = stack.enter_context(open_descriptor(root / "file", os.O_WRONLY))
        with ExitStack() as pauses:
            for server in servers:
                pauses.enter_context(pause_process(server))
            os.pwrite(descriptor, b"1", 0)
            sync = start_blocking_call(executor, os.fsync, descriptor)
            if evicts_dentries:
                assert ctypes.CDLL(None).mount(None, bytes(root), None, MS_REMOUNT, None) == 0
            rename = start_blocking_call(executor, os.rename, root / "file", root / "renamed")
            truncation.communicate(b"\n", timeout=COMMAND_TIMEOUT_SECONDS)
        start_time = time.monotonic()
        for call in sync, rename:
            call.result(3 * STALL_SECONDS)
        elapsed_seconds = time.monotonic() - start_time
        assert os.lseek(descriptor, 0, os.SEEK_END) == 200
        stack.close()
    return elapsed_seconds


def test_fsync_does_not_wait_for_a_rename(cluster, tmp_path):
    assert measure_fsync_beside_a_rename(cluster, tmp_path / "mount",
                                         evicts_dentries=False) < STALL_SECONDS


def test_fsync_beside_a_rename_completes_after_an_eviction(cluster, tmp_path):
    measure_fsync_beside_a_rename(cluster, tmp_path / "mount", evicts_dentries=True)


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
