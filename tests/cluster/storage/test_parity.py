"""Reads, repair and reports of encoded chunks that have lost all their replicas."""

import json
import os
import shutil
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from local_cluster import MIB, generate_bytes, wait_until
from monitoring import get_metrics
from test_backup_data import kill_follower, recover_masters

SETTINGS = {"liveness.dead_timeout": "5s", "liveness.mass_silence_fraction": "50%"}


def write_encoded_files(cluster, file_count, file_bytes, chunk_size="1MiB"):
    """Starts ten chunkservers, and returns the content of each new file by path."""
    cluster.start_nodes("--racks=5", "--chunkservers-per-rack=2", f"--chunk-size={chunk_size}",
                        settings=SETTINGS)
    contents = {f"/file{index}": generate_bytes(file_bytes + 30_001 * index, index)
                for index in range(file_count)}
    for path, content in contents.items():
        cluster.write_file(path, content)
    cluster.run_command("wait-healthy", "--encoded", "--for=0s", "--timeout=4m")
    return contents


def get_copyset(extent):
    return frozenset(replica["server"] for replica in extent["replicas"])


def list_extents(cluster, paths):
    return [(path, extent) for path in paths for extent in cluster.get_report("locate", path)]


def destroy_servers(cluster, names):
    nodes = [node for node in cluster.get_nodes() if node.name in names]
    for node in nodes:
        cluster.signal_nodes(signal.SIGKILL, name=node.name)
    for node in nodes:
        shutil.rmtree(node.data_directory)


def get_chunk_counts(cluster):
    return cluster.get_report("status")["chunks"]


def test_every_read_succeeds_after_destruction_of_all_holders_under_load(cluster):
    contents = write_encoded_files(cluster, file_count=8, file_bytes=24 * MIB)
    status = cluster.get_report("status")
    assert status["parity"]["bytes_without_parity"] == 0
    assert status["parity"]["bytes_with_parity"] == sum(map(len, contents.values()))
    extents = list_extents(cluster, contents)
    [(copyset, _)] = Counter(get_copyset(extent) for _, extent in extents).most_common(1)
    damaged_paths = {path for path, extent in extents if get_copyset(extent) == copyset}
    stop_event = threading.Event()

    def read_continuously(paths):
        round_count = 0
        while not stop_event.is_set():
            for path in paths:
                assert cluster.read_file(path) == contents[path]
            round_count += 1
        return round_count

    def write_continuously():
        # New data has no parity, so the destruction may take it.
        while not stop_event.wait(0.2):
            cluster.try_command("put", "--overwrite", "-", "/load", stdin=generate_bytes(MIB))

    cluster.run_command("background", "--set=repair=0%")
    with ThreadPoolExecutor() as executor:
        try:
            readers = [executor.submit(read_continuously, paths)
                       for paths in (damaged_paths, damaged_paths, contents)]
            writer = executor.submit(write_continuously)
            destroy_servers(cluster, copyset)
            wait_until(lambda: cluster.get_report("status")["chunkservers"]["dead"] == 3)
            wait_until(lambda: get_chunk_counts(cluster)["recoverable"] >= len(damaged_paths))
            for path in contents:
                report = cluster.get_report("fsck", path)
                assert report["recoverable_files"] == (path in damaged_paths)
                assert report["lost_files"] + report["unavailable_files"] == 0
                assert cluster.read_file(path) == contents[path]
            wait_until(lambda: get_metrics(cluster.get_leader().http_address)[
                "rackfs_cluster_recoverable_chunks"] > 0)
            cluster.run_command("background", "--set=repair=100%")
            wait_until(lambda: cluster.find_underreplicated_chunks(contents) == [], 120)
        finally:
            stop_event.set()
        assert all(reader.result() > 0 for reader in readers)
        writer.result()
    for path, content in contents.items():
        assert cluster.read_file(path) == content
    assert get_chunk_counts(cluster)["recoverable"] == 0


def test_fsck_lists_exactly_the_unreadable_ranges_beyond_the_promise(cluster):
    contents = write_encoded_files(cluster, file_count=2, file_bytes=16 * MIB)
    cluster.run_command("background", "--set=repair=0%")
    extents = list_extents(cluster, contents)
    # Most stripes then lack more than two members, and a narrow one may lack fewer.
    destroyed_ids = {extent["chunk_id"] for _, extent in extents[::2]}
    for node, replica in cluster.audit_disks():
        if replica["chunk_id"] in destroyed_ids:
            Path(node.data_directory, replica["path"]).unlink()
    cluster.try_command("fsck", "--deep", "--timeout=5s")
    cluster.run_command("background", "--set=repair=100%")

    def has_only_lost_chunks():
        counts = get_chunk_counts(cluster)
        return counts["lost"] > 0 and counts["under_replicated"] == counts["lost"]

    wait_until(has_only_lost_chunks)
    result = cluster.try_command("fsck", "--deep", "--json")
    assert result.returncode == 1
    reports = {report["path"]: report for report in json.loads(result.stdout)["affected_files"]}
    lost_ids = set()
    for path, extent in extents:
        offset, length = extent["offset"], extent["length"]
        lost_bytes = sum(
            len(range(max(offset, lost["offset"]),
                      min(offset + length, lost["offset"] + lost["length"])))
            for lost in reports.get(path, {}).get("lost_ranges", []))
        read = cluster.try_command("cat", path, f"--offset={offset}", f"--length={length}")
        assert lost_bytes == (length if read.returncode != 0 else 0), read.stderr
        if lost_bytes > 0:
            lost_ids.add(extent["chunk_id"])
        else:
            assert read.stdout == contents[path][offset:offset + length]
    assert lost_ids <= destroyed_ids
    assert len(lost_ids) == get_chunk_counts(cluster)["lost"]


def test_wait_for_encoding_names_the_reason_on_too_few_servers(cluster):
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1", settings=SETTINGS)
    cluster.write_file("/file", b"content")
    wait_until(lambda: cluster.get_report("status")["parity"]["bytes_without_parity"] == 7)
    assert "too few for parity" in cluster.get_error("wait-healthy", "--encoded", "--timeout=2s")
    assert b"not encoding: 4 writable servers" in cluster.run_command("status")


def test_data_of_three_servers_gets_wide_stripes_after_a_growth(cluster):
    cluster.start_nodes("--racks=9", "--chunkservers-per-rack=1", "--chunk-size=1MiB")
    added_racks = [f"rack{number}" for number in range(4, 10)]
    for rack in added_racks:
        cluster.run_command("drain", rack)
    cluster.write_file("/file", generate_bytes(24 * MIB))
    for rack in added_racks:
        cluster.run_command("drain", "--cancel", rack)

    cluster.run_command("wait-healthy", "--encoded", "--for=0s", "--timeout=3m")

    parity = cluster.get_report("status")["parity"]
    assert parity["overhead_bytes"] <= 0.1 * parity["bytes_with_parity"]
    # One move leads to only 18 other server sets, so some members need two.
    assert parity["tolerated_server_failures"] == 3
    # By their overhead, the chunks are in one stripe.
    assert len({get_copyset(extent) for _, extent in list_extents(cluster, ["/file"])}) == 24


def test_purge_frees_most_space_after_a_shrink_below_the_size_for_parity(cluster):
    contents = write_encoded_files(cluster, file_count=8, file_bytes=4 * MIB)
    for rack in ("rack4", "rack5"):
        cluster.run_command("drain", rack)

    for path in list(contents)[1:]:
        cluster.run_command("rm", "--purge", path)

    wait_until(lambda: cluster.get_report("status")["parity"]["overhead_bytes"] < 10 * MIB)
    assert cluster.read_file("/file0") == contents["/file0"]


def test_undecodable_stripe_of_purged_files_blocks_no_drain(cluster):
    destroyed_racks = ("rack1", "rack2", "rack3", "rack4")
    cluster.start_nodes("--racks=7", "--chunkservers-per-rack=2", "--chunk-size=1MiB", settings={
        **SETTINGS, "liveness.mass_silence_fraction": "90%", "gc.deletion_delay": "1s",
        "parity.interval": "3s"})
    for index in range(40):
        cluster.write_file(f"/{index}", generate_bytes(3 * MIB + 30_001 * index, index))
    cluster.run_command("wait-healthy", "--encoded", "--for=0s", "--timeout=4m")
    names = [node.name for node in cluster.get_nodes(role="chunkserver")
             if node.rack in destroyed_racks]
    destroy_servers(cluster, names)
    wait_until(lambda: cluster.get_report("status")["chunkservers"]["dead"] == len(names))

    for file in json.loads(cluster.try_command("fsck", "--json").stdout)["affected_files"]:
        if file.get("unavailable_ranges"):
            cluster.run_command("rm", "--purge", file["path"])

    wait_until(lambda: get_chunk_counts(cluster)["under_replicated"] == 0)
    for rack in destroyed_racks:
        cluster.run_command("drain", rack, "--timeout=10s")


def test_recovered_masters_decode_the_stripes_of_their_state(cluster):
    contents = write_encoded_files(cluster, file_count=4, file_bytes=6 * MIB)
    cluster.run_command("wait-healthy", "--for=1s")
    survivor = kill_follower(cluster)
    # The lost history has a vacant member and a later file.
    cluster.run_command("rm", "--purge", "/file3")
    cluster.write_file("/later", generate_bytes(6 * MIB, 9))

    recover_masters(cluster, survivor)

    assert cluster.list_names("/") == [path[1:] for path in contents]
    wait_until(lambda: cluster.get_report("status")["parity"].get("bytes_with_parity")
               == sum(map(len, contents.values())))
    copyset = get_copyset(cluster.get_report("locate", "/file3")[0])
    destroy_servers(cluster, copyset)
    for path, content in contents.items():
        assert cluster.read_file(path) == content
    wait_until(lambda: cluster.get_report("status")["chunkservers"]["dead"] == len(copyset))
    wait_until(lambda: cluster.find_underreplicated_chunks(contents) == [], 120)


@pytest.mark.root
def test_only_a_full_cluster_removes_a_stripe_to_free_its_members(cluster, create_file_system):
    file_systems = [create_file_system(cluster.directory / f"rack{number}", 128 * MIB)
                    for number in range(1, 9)]
    cluster.start_nodes("--racks=8", "--chunkservers-per-rack=1", "--masters=3",
                        "--chunk-size=1MiB", settings={"gc.deletion_delay": "1s"})
    contents = {f"/file{index}": generate_bytes(MIB, index) for index in range(24)}
    for path, content in contents.items():
        cluster.write_file(path, content)
    cluster.run_command("wait-healthy", "--encoded", "--for=0s", "--timeout=4m")
    # No stripe can be replaced, so only its removal frees a member.
    cluster.run_command("background", "--set=rebalance=0%")
    [extent] = cluster.get_report("locate", "/file0")

    def count_replicas():
        return sum(len(list(file_system.mount_point.glob(f"**/replicas/{extent['chunk_id']}*")))
                   for file_system in file_systems)

    def fill_disks(name, free_bytes):
        for file_system in file_systems:
            with open(file_system.mount_point / name, "wb") as filler:
                os.posix_fallocate(filler.fileno(), 0,
                                   shutil.disk_usage(file_system.mount_point).free - free_bytes)

    cluster.run_command("rm", "--purge", "/file0")
    # A disk accepts new chunks while 4% of it are free.
    fill_disks("nearly_full", 8 * MIB)
    time.sleep(6)
    assert count_replicas() == 3
    fill_disks("full", 3 * MIB)

    wait_until(lambda: count_replicas() == 0, 10)
    del contents["/file0"]
    for path, content in contents.items():
        assert cluster.read_file(path) == content
