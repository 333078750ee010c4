"""A damaged replica file that a range read accepts."""

import pytest

from broken_promise import BrokenPromiseError, check_promise
from cluster.conftest import second_cluster  # noqa: F401
from local_cluster import MIB, generate_bytes
from replica_damage import SECTOR_BYTES

# Not strict, because a stall can change when a chunk is sealed or repaired.
pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=False)]


def write_sealed_file(cluster, content):
    """Stores `content` as /file, stops `cluster`, and returns the replica files of byte 0."""
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=16MiB")
    cluster.write_file("/file", content)
    paths = cluster.wait_for_sealed_replicas("/file", 0)
    cluster.stop_nodes()
    return paths


def test_range_read_refuses_a_damaged_file_of_another_cluster(cluster,
                                                              second_cluster):  # noqa: F811
    content, foreign_content = generate_bytes(4 * MIB, seed=1), generate_bytes(4 * MIB, seed=2)
    foreign_file = write_sealed_file(second_cluster, foreign_content)[0].read_bytes()
    # Zeros replace the header of a later record, and the index.
    offset = foreign_file.find(foreign_content[2 * MIB:][:32]) // SECTOR_BYTES * SECTOR_BYTES
    damaged_file = foreign_file[:max(0, offset - SECTOR_BYTES)].ljust(len(foreign_file), b"\0")
    for path in write_sealed_file(cluster, content):
        path.write_bytes(damaged_file)
    cluster.start_nodes()

    result = cluster.try_command("cat", "/file", "--length=1000", "--timeout=10s")

    check_promise(result.returncode != 0 or result.stdout == content[:1000],
                  "cat --length=1000 exits 0 with the bytes of another cluster")
