"""Extents that compaction cannot move."""

import contextlib
import itertools
import subprocess
import time

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import KIB, MIB, generate_bytes, wait_until
from replica_damage import overwrite_bytes

# Not strict, because a stall can change how files are divided into chunks.
pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=False)]

CHUNK_BYTES = 4 * MIB
COMPACTION_TIMEOUT_SECONDS = 15


def check_command_succeeds(cluster, *arguments, **options):
    """Repeats the command until it succeeds, for at most COMPACTION_TIMEOUT_SECONDS."""
    deadline = time.monotonic() + COMPACTION_TIMEOUT_SECONDS
    while (result := cluster.try_command(*arguments, **options)).returncode != 0:
        check_promise(time.monotonic() < deadline, (result.stdout + result.stderr).decode())
        time.sleep(1)


def fill_cluster(cluster, prefix, content):
    """Writes files with `content` until one is refused, and returns the paths of the others."""
    return list(itertools.takewhile(
        lambda path: cluster.try_command("put", "-", path, stdin=content).returncode == 0,
        (f"{prefix}{index}" for index in itertools.count())))


@pytest.fixture
def small_disk_cluster(cluster):
    """The cluster, not yet started, with a 128 MiB tmpfs for each of three chunkservers."""
    with contextlib.ExitStack() as stack:
        for number in (1, 2, 3):
            path = cluster.directory / f"rack{number}/chunkserver{number}"
            path.mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "disk", path], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", path], check=True)
        yield cluster
        cluster.stop_nodes()


@pytest.mark.root
def test_full_cluster_compacts_an_extent_larger_than_the_reserve(small_disk_cluster):
    cluster = small_disk_cluster
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size", CHUNK_BYTES,
                        settings={"chunkserver.disk_reserve": "1MiB", "compaction.interval": "1s",
                                  "gc.deletion_delay": "500ms"})
    content = generate_bytes(CHUNK_BYTES)
    paths = fill_cluster(cluster, "/large", content)
    # The chunks of the refused file are deleted meanwhile.
    time.sleep(3)
    fill_cluster(cluster, "/small", content[:200 * KIB])

    for path in paths:
        cluster.run_command("truncate", path, "--size", CHUNK_BYTES * 2 // 5)

    check_command_succeeds(cluster, "put", "-", "/new", stdin=content)


@pytest.mark.root
def test_widely_shared_extent_leaves_a_damaged_chunk(small_disk_cluster):
    cluster = small_disk_cluster
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size", CHUNK_BYTES,
                        settings={"chunkserver.disk_reserve": "8MiB", "compaction.interval": "1s",
                                  "scrub.period": "2s"})
    cluster.run_command("background", "--set", "rebalance=0%")
    content = generate_bytes(MIB)
    cluster.write_file("/file", content)
    replica_files = cluster.wait_for_sealed_replicas("/file", 0)
    cluster.run_command("truncate", "/file", "--size", 768 * KIB)
    # The four copies need 3 MiB, which exceeds 1% of the writable space.
    for index in range(3):
        cluster.run_command("snapshot", "/file", f"/snapshot{index}")
    for path in replica_files:
        overwrite_bytes(path, path.read_bytes().index(content[-32:]), bytes(32))
    wait_until(lambda: cluster.get_report("status")["chunks"]["lost"] == 1)
    assert cluster.read_file("/file") == content[:768 * KIB]

    cluster.run_command("background", "--set", "rebalance=100%")

    cluster.run_command("fsck", "/file")
    check_command_succeeds(cluster, "wait-healthy", "--timeout=1s")
