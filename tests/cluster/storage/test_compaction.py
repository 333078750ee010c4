"""Compaction on real processes, observed through the command line and the file system."""
import time
from pathlib import Path

from local_cluster import BINARY, KIB, MIB, generate_bytes, wait_until
from replica_damage import overwrite_bytes

SETTINGS = {"compaction.interval": "500ms", "gc.deletion_delay": "500ms"}
REPLICA_COUNT = 3


def start_cluster(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=4MiB",
                        settings=SETTINGS)


def get_stored_bytes(cluster):
    """Returns the size of all replica files, or infinity if one vanishes meanwhile."""
    try:
        return sum(path.stat().st_size for node in cluster.get_nodes(role="chunkserver")
                   for path in Path(node.data_directory).glob("replicas/*"))
    except FileNotFoundError:
        return float("inf")


def test_purging_most_small_files_frees_their_space(cluster, tmp_path):
    start_cluster(cluster)
    contents = {f"{index:03}": generate_bytes(100_000, index) for index in range(100)}
    source_directory = tmp_path / "source"
    source_directory.mkdir()
    for name, content in contents.items():
        (source_directory / name).write_bytes(content)
    # Each concurrent upload writes its own chunk. --jobs=1 uploads 8 small files at once.
    cluster.run_command("put", "-r", "--jobs=1", source_directory, "/files")
    kept_names = list(contents)[::10]
    chunk_ids = {cluster.get_report("locate", f"/files/{name}")[0]["chunk_id"]
                 for name in kept_names}
    assert len(chunk_ids) < len(kept_names), "the files must share chunks"

    cluster.run_command("mkdir", "/kept")
    for name in kept_names:
        cluster.run_command("mv", f"/files/{name}", f"/kept/{name}")
    cluster.run_command("rm", "-r", "--purge", "/files")

    # A chunk of which more than half is referenced stays.
    live_bytes = sum(len(contents[name]) for name in kept_names)
    wait_until(lambda: get_stored_bytes(cluster) < 2 * REPLICA_COUNT * live_bytes)
    for name in kept_names:
        assert cluster.read_file(f"/kept/{name}") == contents[name]
    assert not cluster.find_underreplicated_chunks(f"/kept/{name}" for name in kept_names)


def test_appended_records_become_few_extents(cluster):
    start_cluster(cluster)
    cluster.run_command("background", "--set=rebalance=0%")
    records = [generate_bytes(300, index) for index in range(40)]
    for index, record in enumerate(records):
        if index == 30:
            # The file is idle for three intervals. A plan from then would omit the last records.
            time.sleep(1.5)
        cluster.run_command("append", "--record", "-", "/log", stdin=record)
    assert len(cluster.get_report("locate", "/log")) == len(records)
    checksum = cluster.run_command("checksum", "/log")
    fragmented_bytes = get_stored_bytes(cluster)

    cluster.run_command("background", "--set=rebalance=100%")

    wait_until(lambda: len(cluster.get_report("locate", "/log")) == 1)
    wait_until(lambda: get_stored_bytes(cluster) < fragmented_bytes / 10)
    assert cluster.read_file("/log") == b"".join(records)
    assert cluster.run_command("checksum", "/log") == checksum
    assert not cluster.find_underreplicated_chunks(["/log"])


def truncate_file_before_a_lost_header(cluster, initial_binary):
    """Leaves /file in the intact prefix of the last replica of a chunk. Returns its content."""
    cluster.program = [initial_binary]
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=16MiB",
                        settings={"compaction.interval": "1s"})
    content = generate_bytes(6 * MIB)
    cluster.write_file("/file", content)
    path, *other_paths = cluster.wait_for_sealed_replicas("/file", 0)
    cluster.stop_nodes()
    for other_path in other_paths:
        other_path.unlink()
    # Zeros replace the headers of the later records, and the index.
    overwrite_bytes(path, MIB, bytes(path.stat().st_size - MIB))
    cluster.program = [BINARY]
    cluster.start_nodes()
    cluster.run_command("truncate", "/file", "--size", 100 * KIB)
    cluster.try_command("fsck", "--deep")
    return content[:100 * KIB]


def test_truncated_file_leaves_a_chunk_with_a_lost_header(cluster):
    content = truncate_file_before_a_lost_header(cluster, BINARY)
    assert cluster.read_file("/file") == content

    wait_until(lambda: not cluster.find_underreplicated_chunks(["/file"]))
    cluster.run_command("fsck", "--deep", "/file")
    assert cluster.read_file("/file") == content
