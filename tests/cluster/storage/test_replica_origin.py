"""Damaged replica files that cannot be compared with the committed checksum of their chunk."""

from local_cluster import BINARY, MIB, generate_bytes
from replica_damage import SECTOR_BYTES

CONTENT = generate_bytes(4 * MIB, seed=1)


def write_sealed_file(cluster, content, binary):
    """Stores `content` as /file with `binary`, stops `cluster`, and returns the replica files."""
    cluster.program = [binary]
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=16MiB")
    cluster.write_file("/file", content)
    paths = cluster.wait_for_sealed_replicas("/file", 0)
    cluster.stop_nodes()
    cluster.program = [BINARY]
    return paths


def read_from_damaged_foreign_files(cluster, second_cluster, binary):
    """Replaces each replica with a file of `second_cluster`, and returns a range read."""
    foreign_content = generate_bytes(len(CONTENT), seed=2)
    foreign_file = write_sealed_file(second_cluster, foreign_content, binary)[0].read_bytes()
    # Zeros replace the header of a later record, and the index.
    offset = foreign_file.find(foreign_content[2 * MIB:][:32]) // SECTOR_BYTES * SECTOR_BYTES
    damaged_file = foreign_file[:max(0, offset - SECTOR_BYTES)].ljust(len(foreign_file), b"\0")
    for path in write_sealed_file(cluster, CONTENT, binary):
        path.write_bytes(damaged_file)
    cluster.start_nodes()
    return cluster.try_command("cat", "/file", "--length=1000", "--timeout=10s").stdout


def test_range_read_refuses_a_damaged_file_of_another_cluster(cluster, second_cluster):
    assert read_from_damaged_foreign_files(cluster, second_cluster, BINARY) == b""
