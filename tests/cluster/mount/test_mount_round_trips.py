"""The requests that the mount sends for each small file, and the results of its caches."""

import os

import pytest

from local_cluster import KIB, generate_bytes, wait_until
from monitoring import get_metrics
from mounts import open_descriptor, run_program

FILE_COUNT = 100
FILE_BYTES = 20_000
READ_BYTES_SERIES = 'rackfs_chunkserver_bytes_total{kind="client_read"}'


def sum_series(cluster, role, series):
    return sum(get_metrics(node.http_address).get(series, 0)
               for node in cluster.get_nodes(role=role))


def count_requests_per_file(cluster, *command):
    """Returns the requests to the masters and to the chunkservers. Rounding removes the renewals
    of delegations, and the requests for directories."""
    def count_requests():
        return [sum_series(cluster, role, "rackfs_rpc_admitted_requests_total")
                for role in ("master", "chunkserver")]

    initial_counts = count_requests()
    run_program(*command)
    return tuple(int((count - initial_count) / FILE_COUNT)
                 for count, initial_count in zip(count_requests(), initial_counts))


def test_request_counts_of_tar_and_ls(memory_cluster, exclusive_mount, tmp_path):
    (tmp_path / "tree/directory").mkdir(parents=True)
    for index in range(FILE_COUNT):
        (tmp_path / f"tree/directory/{index}").write_bytes(generate_bytes(FILE_BYTES, seed=index))
    run_program("tar", "-cf", tmp_path / "input.tar", "-C", tmp_path, "tree")

    assert count_requests_per_file(
        memory_cluster, "tar", "-xf", tmp_path / "input.tar", "-C", exclusive_mount)[0] <= 10
    assert count_requests_per_file(memory_cluster, "ls", "-lR", exclusive_mount / "tree")[0] <= 4
    assert count_requests_per_file(
        memory_cluster, "tar", "-cf", tmp_path / "output.tar", "-C", exclusive_mount,
        "tree") == (7, 1)
    run_program("tar", "--compare", "-f", tmp_path / "output.tar", "-C", tmp_path)


def test_open_fetches_small_file_once(memory_cluster, exclusive_mount):
    content = generate_bytes(200 * KIB)
    (exclusive_mount / "file").write_bytes(content)
    with open_descriptor(exclusive_mount / "file", os.O_RDONLY) as descriptor:
        wait_until(lambda: sum_series(memory_cluster, "chunkserver", READ_BYTES_SERIES), 10)
        assert b"".join(iter(lambda: os.read(descriptor, 7_000), b"")) == content
    assert sum_series(memory_cluster, "chunkserver", READ_BYTES_SERIES) == len(content)


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize("change", ["overwrite", "append", "truncate"])
def test_read_sees_change_after_prefetch(mount, other_mount, is_remote, change):
    expected = bytearray(generate_bytes(FILE_BYTES))
    (mount / "file").write_bytes(expected)
    with (open_descriptor(mount / "file", os.O_RDONLY) as reader,
          open_descriptor((other_mount if is_remote else mount) / "file",
                          os.O_WRONLY | os.O_SYNC) as writer):
        assert os.read(reader, 10) == expected[:10]
        if change == "truncate":
            del expected[1000:]
            os.ftruncate(writer, len(expected))
        else:
            offset = 100 if change == "overwrite" else FILE_BYTES
            expected[offset:offset + 3] = b"new"
            os.pwrite(writer, b"new", offset)
        assert os.read(reader, 2 * FILE_BYTES) == expected[10:]
