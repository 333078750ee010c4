"""The results and the cost of writes that are interleaved with reads or with other writes."""

import errno
import os
import random

import pytest

from local_cluster import KIB, MIB, generate_bytes, wait_until
from monitoring import get_metrics
from mounts import get_errno, open_descriptor, run_mount


def read_series(cluster, role, series):
    return [get_metrics(node.http_address).get(series, 0) for node in cluster.get_nodes(role=role)]


def test_shift_in_place_fetches_at_most_twice_the_file(memory_cluster, exclusive_mount):
    content, header = generate_bytes(8 * MIB), generate_bytes(300_000, seed="header")
    path = exclusive_mount / "file"
    path.write_bytes(content)
    with open(path, "rb", buffering=0) as reader, open(path, "r+b", buffering=0) as writer:
        block = header
        for _ in range(0, len(content), len(header)):
            next_block = b"".join(reader.read(len(header) // 10) for _ in range(10))
            writer.write(block)
            block = next_block
        writer.write(block)
    fetched_bytes = sum(read_series(memory_cluster, "chunkserver",
                                    'rackfs_chunkserver_bytes_total{kind="client_read"}'))
    assert len(content) <= fetched_bytes <= 2 * len(content)
    assert path.read_bytes() == header + content


def test_sequential_reads_see_rewrites_of_their_read_ahead(mount, other_mount):
    expected = bytearray(generate_bytes(3 * MIB))
    (mount / "file").write_bytes(expected)
    generator, block_size = random.Random(0), 30_000
    with (open_descriptor(mount / "file", os.O_RDWR | os.O_SYNC) as local,
          open_descriptor(other_mount / "file", os.O_WRONLY | os.O_SYNC) as remote):
        for offset in range(0, len(expected), block_size):
            if generator.random() < 0.15:
                expected[offset:offset + 8] = data = generator.randbytes(8)
                os.pwrite(generator.choice((local, remote)), data, offset)
            assert os.read(local, block_size) == expected[offset:offset + block_size]


def test_interleaved_ranges_need_at_most_one_commit_per_mib(memory_cluster, exclusive_mount):
    def get_commit_index():
        return max(read_series(memory_cluster, "master", "rackfs_paxos_commit_index"))

    range_size, block_size = 16 * MIB, 128 * KIB
    content = generate_bytes(4 * range_size)
    initial_index = get_commit_index()
    with open_descriptor(exclusive_mount / "file", os.O_CREAT | os.O_WRONLY) as descriptor:
        for block_offset in range(0, range_size, block_size):
            for offset in range(block_offset, len(content), range_size):
                os.pwrite(descriptor, content[offset:offset + block_size], offset)
    assert 0 < get_commit_index() - initial_index <= len(content) / MIB
    assert memory_cluster.read_file("/file") == content


@pytest.mark.parametrize("stream_count", [3, 50])
def test_overlapping_streams_match_a_local_file(mount, tmp_path, stream_count):
    for path in (mount / "file", tmp_path / "file"):
        generator = random.Random(stream_count)
        offsets = [generator.randrange(MIB) for _ in range(stream_count)]
        with open_descriptor(path, os.O_CREAT | os.O_WRONLY) as descriptor:
            for _ in range(400):
                index = generator.randrange(stream_count)
                data = generator.randbytes(generator.randrange(1, 10_000))
                flags = os.RWF_APPEND if generator.random() < 0.05 else 0
                offsets[index] += os.pwritev(descriptor, [data], offsets[index], flags)
    assert (mount / "file").read_bytes() == (tmp_path / "file").read_bytes()


def test_every_idle_range_is_written_back(mount, other_mount):
    with open_descriptor(mount / "file", os.O_CREAT | os.O_WRONLY) as descriptor:
        for offset in (5, 1, 3):
            os.pwrite(descriptor, b"x", offset)
        wait_until(lambda: (other_mount / "file").read_bytes() == b"\0x\0x\0x")


def test_failed_ranges_are_not_reported_to_a_later_descriptor(shared_cluster, add_team, tmp_path):
    team, client = add_team()
    shared_cluster.run_command("team", "quota", team, "--bytes", "1MiB")
    with run_mount(client, tmp_path / "mount", "--path", f"/{team}") as mount_point:
        first = os.open(mount_point / "file", os.O_CREAT | os.O_WRONLY)
        for offset in (2 * MIB, 3 * MIB):
            os.pwrite(first, b"above the quota", offset)
        assert get_errno(os.fsync, first) == errno.EDQUOT
        with open_descriptor(mount_point / "file", os.O_WRONLY) as second:
            os.write(second, b"content")
        assert get_errno(os.close, first) == errno.EDQUOT
        assert (mount_point / "file").read_bytes() == b"content"
