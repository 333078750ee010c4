"""Files of boundary sizes and of 10 GiB come back identical, with bounded client memory."""

import filecmp
import functools
import subprocess
import time
from pathlib import Path

import pytest

from local_cluster import BINARY, BLOCK_BYTES, GIB, KIB, MIB, generate_blocks

DEFAULT_MEMORY_BYTES = GIB
MEMORY_OPTION_BYTES = 256 * MIB
MAX_OVERHEAD_BYTES = 256 * MIB
MAX_CLIENT_MEMORY_BYTES = MEMORY_OPTION_BYTES + MAX_OVERHEAD_BYTES


@functools.cache
def has_thread_sanitizer():
    """ThreadSanitizer's shadow memory triples the peak memory of a command."""
    return b"__tsan_init" in Path(BINARY).read_bytes()


def start_measured_command(cluster, *arguments, memory_bytes=MEMORY_OPTION_BYTES, **options):
    """Runs under time(1), because a direct child would inherit the peak memory of this process.

    If `memory_bytes` is None, the command has its default memory."""
    memory_option = [f"--memory={memory_bytes}"] if memory_bytes else []
    process = subprocess.Popen(
        ["/usr/bin/time", "--format=%M", BINARY, *arguments, *memory_option],
        env=cluster.environment, stderr=subprocess.PIPE, **options)
    process.max_memory_bytes = (memory_bytes or DEFAULT_MEMORY_BYTES) + MAX_OVERHEAD_BYTES
    return process


def assert_success_within_memory_limit(process):
    with process.stderr:
        error_output = process.stderr.read()
    assert process.wait() == 0, error_output
    peak_memory_bytes = int(error_output.split()[-1]) * KIB
    print(f"{process.args[3]}: peak_memory_mib={peak_memory_bytes // MIB}")
    assert peak_memory_bytes < process.max_memory_bytes or has_thread_sanitizer()


def assert_file_round_trip(cluster, tmp_path, size):
    source, copy = tmp_path / "source", tmp_path / "copy"
    with open(source, "wb") as file:
        file.writelines(generate_blocks(size))

    assert_success_within_memory_limit(start_measured_command(cluster, "put", source, "/file"))
    assert_success_within_memory_limit(start_measured_command(cluster, "get", "/file", copy))

    assert filecmp.cmp(source, copy, shallow=False), f"size={size}"
    cluster.run_command("checksum", "/file", source)
    cluster.run_command("rm", "--purge", "/file")
    source.unlink()
    copy.unlink()


def assert_pipe_round_trip(cluster, size, **options):
    upload = start_measured_command(cluster, "put", "-", "/stream", stdin=subprocess.PIPE,
                                    **options)
    with upload.stdin:
        upload.stdin.writelines(generate_blocks(size))
    assert_success_within_memory_limit(upload)

    download = start_measured_command(cluster, "cat", "/stream", stdout=subprocess.PIPE, **options)
    with download.stdout:
        for index, block in enumerate(generate_blocks(size)):
            is_identical = download.stdout.read(len(block)) == bytes(block)
            assert is_identical, f"size={size} block_index={index}"
        assert download.stdout.read() == b""
    assert_success_within_memory_limit(download)
    cluster.run_command("rm", "--purge", "/stream")


@pytest.fixture(params=[MIB, 256 * MIB], ids=["1MiB", "256MiB"])
def chunk_bytes(request, cluster):
    """Starts `cluster` with this chunk size."""
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size", request.param,
                        settings={"gc.deletion_delay": "100ms"})
    return request.param


def test_sizes_around_block_and_chunk_boundaries(cluster, chunk_bytes, tmp_path):
    for boundary in [1, BLOCK_BYTES, chunk_bytes]:
        for size in [boundary - 1, boundary, boundary + 1]:
            assert_file_round_trip(cluster, tmp_path, size)
            assert_pipe_round_trip(cluster, size)


@pytest.mark.large
def test_ten_gibibytes_through_pipes(cluster, chunk_bytes):
    assert_pipe_round_trip(cluster, 10 * GIB)


@pytest.mark.large
def test_wide_transfers_stay_within_the_default_memory(cluster, chunk_bytes):
    assert_pipe_round_trip(cluster, 3 * GIB, memory_bytes=None)


def test_read_ahead_of_a_paused_reader_stays_within_the_default_memory(cluster):
    cluster.start_nodes(settings={"chunkserver.cache_size": "0B"})
    upload = start_measured_command(cluster, "put", "-", "/part", stdin=subprocess.PIPE)
    with upload.stdin:
        upload.stdin.writelines(generate_blocks(64 * MIB))
    assert_success_within_memory_limit(upload)
    cluster.run_command("concat", *["/part"] * 48, "/file")

    download = start_measured_command(cluster, "cat", "/file", stdout=subprocess.PIPE,
                                      memory_bytes=None)
    with download.stdout:
        assert sum(len(download.stdout.read(MIB)) for _ in range(512)) == 512 * MIB
        time.sleep(2)
        assert sum(map(len, iter(lambda: download.stdout.read(MIB), b""))) == 2560 * MIB
    assert_success_within_memory_limit(download)


def test_servers_that_compute_checksums_on_threads(cluster, tmp_path):
    cluster.start_nodes("--racks=3", settings={"disk.bandwidth": "1GB/s",
                                               "network.host_bandwidth": "1GB/s"})
    assert_file_round_trip(cluster, tmp_path, 70 * MIB + 1)


def test_too_little_server_memory_is_refused(cluster):
    assert "expected 0 or at least 64MiB, got 1MiB" in cluster.get_error(
        "cluster", "up", cluster.directory, "--set=chunkserver.memory_limit=1MiB")


def test_too_little_memory_is_refused(shared_cluster):
    assert "memory must be at least 128MiB" in shared_cluster.get_error(
        "cat", "--memory=1MiB", "/file")


@pytest.mark.large
def test_file_of_four_times_memory_limit(cluster, chunk_bytes, tmp_path):
    assert_file_round_trip(cluster, tmp_path, 4 * MAX_CLIENT_MEMORY_BYTES + 1)
