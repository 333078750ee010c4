"""Scrubbing and repair of cold data under client load."""

import collections
import itertools
import random
import shutil
import time
from pathlib import Path

import pytest

from local_cluster import MIB, generate_bytes, wait_until
from replica_damage import DAMAGE_FUNCTIONS
from workload import Workload

CORRUPTION_COUNT = 1000
# A third of the chunks have one damaged replica, and the others have two.
CHUNK_COUNT = 600
SCRUB_PERIOD_SECONDS = 15
BANDWIDTH = 250_000_000


def find_sealed_replicas(cluster, chunk_ids):
    """Lists file names, without reading the files or asking the cluster."""
    replicas = collections.defaultdict(list)
    for path in sorted(cluster.directory.glob("*/*/replicas/*.sealed")):
        if (chunk_id := path.name.split(".")[0]) in chunk_ids:
            replicas[chunk_id].append(path)
    return replicas


def get_chunk_ids(cluster, path):
    return {extent["chunk_id"] for extent in cluster.get_report("locate", path)}


def damage_replicas(replicas, other_path):
    generator = random.Random(1)
    damaged_paths = [path for index, paths in enumerate(replicas.values())
                     for path in generator.sample(paths, 2 if index % 3 else 1)]
    assert len(damaged_paths) == CORRUPTION_COUNT
    generator.shuffle(damaged_paths)
    for path, damage_file in zip(damaged_paths, itertools.cycle(DAMAGE_FUNCTIONS)):
        damage_file(path, other_path, generator)


def store_cold_file(cluster, content):
    """Returns the three files of each chunk of `content`, once they are sealed."""
    cluster.write_file("/cold", content)
    chunk_ids = get_chunk_ids(cluster, "/cold")
    wait_until(lambda: sum(map(len, find_sealed_replicas(cluster, chunk_ids).values()))
               == 3 * len(chunk_ids))
    return find_sealed_replicas(cluster, chunk_ids)


def count_intact_chunks(cluster, chunk_ids):
    racks = collections.defaultdict(set)
    for node, replica in cluster.audit_disks():
        if replica["chunk_id"] in chunk_ids:
            is_damaged = replica["damaged_ranges"] or replica["has_damaged_metadata"]
            racks[replica["chunk_id"]].add(None if is_damaged else node.rack)
    return sum(len(names) >= 3 and None not in names for names in racks.values())


@pytest.mark.timed
@pytest.mark.parametrize("is_read", [False, True], ids=["cold", "read"])
def test_thousand_corruptions_are_repaired_within_one_period(memory_cluster, tmp_path, is_read):
    cluster = memory_cluster
    cluster.start_nodes("--chunkservers-per-rack=1", "--chunk-size=1MiB", settings={
        "scrub.period": f"{SCRUB_PERIOD_SECONDS}s", "network.host_bandwidth": f"{BANDWIDTH}B/s",
        "disk.bandwidth": f"{BANDWIDTH}B/s", "chunk.idle_timeout": "2s"})
    content = generate_bytes((CHUNK_COUNT + 1) * MIB)
    replicas = store_cold_file(cluster, content)
    other_path = Path(shutil.copy(replicas.popitem()[1][0], tmp_path))
    replicas = dict(itertools.islice(replicas.items(), CHUNK_COUNT))

    with Workload(cluster) as workload:
        workload.wait_for_steps(3)
        # Paused servers cannot rename a file that is about to be damaged.
        with cluster.pause_nodes():
            damage_replicas(replicas, other_path)
        fault_time = time.time()
        if is_read:
            assert cluster.read_file("/cold") == content
        wait_until(lambda: cluster.get_report("status")["chunks"]["under_replicated"] == 0
                   and count_intact_chunks(cluster, replicas) == CHUNK_COUNT, timeout_seconds=90)

    workload.assert_no_errors()
    workload.verify_results()
    assert cluster.read_file("/cold") == content
    assert cluster.get_report("fsck", "--deep")["affected_files"] == []
    repair_seconds = max(path.stat().st_mtime
                         for paths in find_sealed_replicas(cluster, replicas).values()
                         for path in paths) - fault_time
    # Each copy crosses the disk of its source and that of its destination.
    bytes_per_disk = 2 * CORRUPTION_COUNT * MIB / 5
    bound_seconds = SCRUB_PERIOD_SECONDS + (MIB + 1.25 * bytes_per_disk) / (0.25 * BANDWIDTH)
    print(f"repair_seconds={repair_seconds:.1f} bound_seconds={bound_seconds:.1f}")
    assert repair_seconds <= bound_seconds


def test_continuous_scrub_raises_no_false_alarm_during_appends(cluster):
    cluster.start_nodes("--chunkservers-per-rack=1", "--chunk-size=1MiB",
                        settings={"scrub.period": "200ms"})
    with Workload(cluster) as workload:
        for _ in range(10):
            workload.wait_for_steps(4)
            assert cluster.get_report("fsck", "--deep", "/records")["affected_files"] == []
        wait_until(lambda: cluster.get_report("status")["traffic"]["scrub"] > MIB)

    workload.assert_no_errors()
    workload.verify_results()
    assert cluster.get_report("status")["scrub"]["damaged_replicas_found"] == 0
