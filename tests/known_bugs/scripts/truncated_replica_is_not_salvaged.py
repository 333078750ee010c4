"""The intact prefix of a truncated replica file, which is copied to another server, must be served.

With `control`, the file is whole.
"""

from pathlib import Path

from storage_harness import (IS_CONTROL, KIB, MIB, generate_bytes, poll_until, run_scenario,
                             start_cluster)

CONTENT = generate_bytes(12 * MIB, 1)
SETTINGS = {"liveness.dead_timeout": "5s", "liveness.mass_silence_fraction": "1.0"}


def write_file(cluster, content=CONTENT):
    cluster.run_command("put", "-", "/file", stdin=content)
    chunk_id = cluster.get_report("locate", "/file")[0]["chunk_id"]
    return chunk_id, cluster.wait_for_sealed_files(chunk_id)


def plant_replica(cluster, name, source_file, size):
    cluster.kill_node(name)
    Path(cluster.get_node(name)["data_directory"], "replicas", source_file.name).write_bytes(
        source_file.read_bytes()[:size]
    )
    cluster.start_node(name)


def can_read_prefix(cluster, length):
    return (
        cluster.try_command("cat", "/file", "--length", length, "--timeout", "3s").stdout
        == CONTENT[:length]
    )


def check_truncated_replica():
    with start_cluster(7, 1, "16MiB", SETTINGS) as cluster:
        _, files = write_file(cluster)
        for name in files:
            cluster.kill_node(name)
        name = next(node["name"] for node in cluster.list_nodes("chunkserver") if node["pid"])
        plant_replica(cluster, name, next(iter(files.values())), None if IS_CONTROL else 900 * KIB)
        is_readable = poll_until(lambda: can_read_prefix(cluster, 512 * KIB), 30, 1)
        return not is_readable, f"intact prefix is readable: {bool(is_readable)}"


run_scenario(check_truncated_replica)
