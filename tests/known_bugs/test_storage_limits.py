"""Damaged replica files that `audit`, `fsck --deep` or a range read accepts."""

import os
import shutil
from pathlib import Path

import pytest

from broken_promise import BrokenPromiseError, check_promise
from cluster.conftest import second_cluster  # noqa: F401
from local_cluster import KIB, MIB, generate_bytes
from mounts import open_descriptor, run_mount
from replica_damage import SECTOR_BYTES, overwrite_bytes

# Not strict, because a stall can change when a chunk is sealed or repaired.
pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=False)]

RECORD = generate_bytes(32 * KIB)


@pytest.fixture
def open_replicas(cluster, tmp_path):
    """The files of an open chunk whose last record is the acknowledged RECORD."""
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=1MiB")
    with (run_mount(cluster, tmp_path / "mount") as mount,
          open_descriptor(mount / "file", os.O_CREAT | os.O_WRONLY | os.O_SYNC) as descriptor):
        for record in (generate_bytes(len(RECORD), seed=1), RECORD):
            assert os.write(descriptor, record) == len(record)
        chunk_id = cluster.get_report("locate", "/file")[-1]["chunk_id"]
        paths = [Path(node.data_directory, replica["path"])
                 for node, replica in cluster.audit_disks()
                 if replica["chunk_id"] == chunk_id and not replica["is_sealed"]]
        if not paths:
            pytest.skip(f"chunk {chunk_id} is already sealed")
        yield paths


def find_last_header(path):
    return (path.read_bytes().index(RECORD[:32]) - 1) // SECTOR_BYTES * SECTOR_BYTES


def test_audit_reports_a_zeroed_last_header(cluster, open_replicas, tmp_path):
    open_replica = open_replicas[0]
    data_directory = tmp_path / "copy"
    try:
        shutil.copytree(open_replica.parents[1], data_directory)
        path = data_directory / open_replica.relative_to(open_replica.parents[1])
        offset = find_last_header(path)
    except (FileNotFoundError, shutil.Error):
        pytest.skip(f"a file in {open_replica.parents[1]} was renamed during the copy")
    cluster.run_command("audit", data_directory)

    overwrite_bytes(path, offset, bytes(SECTOR_BYTES))

    check_promise(cluster.try_command("audit", data_directory).returncode != 0,
                  "audit exits 0 for a replica that has lost an acknowledged record")


def test_deep_check_fails_if_every_last_header_is_damaged(cluster, open_replicas):
    try:
        for path in open_replicas:
            offset = find_last_header(path) + 12
            overwrite_bytes(path, offset, bytes([path.read_bytes()[offset] ^ 1]))
    except FileNotFoundError:
        pytest.skip(f"{path} is already sealed")

    result = cluster.try_command("fsck", "--deep")

    check_promise(result.returncode != 0, f"fsck --deep exits 0: {result.stdout.decode()}")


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
