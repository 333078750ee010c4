"""Transfers keep holes."""

import os

import pytest

from local_cluster import COMMAND_TIMEOUT_SECONDS, MIB


def write_sparse_file(path, size, offsets):
    with path.open("wb") as file:
        file.truncate(size)
        for offset in offsets:
            os.pwrite(file.fileno(), b"data", offset)
    return path


@pytest.mark.parametrize("root_fixture", ["tmp_path", "memory_directory"])
@pytest.mark.parametrize("offsets", [[], [0], [3 * MIB + 5, 9 * MIB, 16 * MIB - 4]])
def test_round_trip_keeps_holes(shared_cluster, directory, tmp_path, request, root_fixture,
                                offsets):
    source = write_sparse_file(request.getfixturevalue(root_fixture) / "file", 16 * MIB, offsets)
    shared_cluster.run_command("put", source, directory)
    shared_cluster.run_command("get", f"{directory}/file", tmp_path / "copy")

    extents = shared_cluster.get_report("locate", f"{directory}/file")
    assert sum(extent["length"] for extent in extents if extent["chunk_id"]) < MIB
    assert (tmp_path / "copy").stat().st_blocks * 512 < MIB
    assert (tmp_path / "copy").read_bytes() == source.read_bytes()


def test_resumable_transfers_skip_a_hole_of_a_terabyte(shared_cluster, directory, tmp_path):
    size = MIB * MIB
    shared_cluster.run_command("put", write_sparse_file(tmp_path / "file", 512 * MIB, [MIB]),
                               directory)
    shared_cluster.run_command("truncate", f"{directory}/file", "--size", size)
    shared_cluster.run_command("get", f"{directory}/file", tmp_path / "copy")
    shared_cluster.run_command("rm", "--purge", f"{directory}/file")
    with (tmp_path / "copy").open("rb") as file:
        assert os.pread(file.fileno(), 6, MIB - 1) == b"\0data\0"
        assert os.pread(file.fileno(), 200, size - 1) == b"\0"


def test_holes_are_relative_to_the_position_of_standard_input(shared_cluster, directory, tmp_path):
    source = write_sparse_file(tmp_path / "file", 8 * MIB, [0, 4 * MIB])
    with source.open("rb", buffering=0) as file:
        file.seek(MIB + 1)
        upload = shared_cluster.start_command("put", "-", f"{directory}/file", stdin=file)
        assert upload.wait(COMMAND_TIMEOUT_SECONDS) == 0
    assert shared_cluster.read_file(f"{directory}/file") == source.read_bytes()[MIB + 1:]
