"""Full file systems, damaged master files, and masters that do not match the chunkservers."""

import os
import random
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from local_cluster import MIB, LocalCluster, generate_bytes, wait_until
from replica_damage import delete_file, flip_bit, truncate_file
from workload import Workload

CONTENT = generate_bytes(4 * MIB)
SMALL_CLUSTER = ("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=1MiB")


def list_replica_files(cluster):
    return {(path.parent, path.name.split(".")[0])
            for path in cluster.directory.glob("*/*/replicas/*")}


def wait_for_recovered_masters(cluster):
    wait_until(lambda: all(master["is_recovered"]
                           for master in cluster.get_report("status")["masters"]))


@pytest.mark.root
@pytest.mark.parametrize("role", ["master", "chunkserver"])
def test_full_disks_allow_reads_deletes_and_restarts(cluster, create_file_system, role):
    settings = {"gc.deletion_delay": "100ms", "scrub.period": "2s", "chunk.idle_timeout": "1h"}
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", settings=settings)
    cluster.stop_nodes()
    file_systems = []
    for node in cluster.get_nodes(role=role):
        saved_directory = shutil.move(node.data_directory, f"{node.data_directory}.saved")
        file_systems.append(create_file_system(Path(node.data_directory), 256 * MIB))
        shutil.copytree(saved_directory, node.data_directory, dirs_exist_ok=True)
    cluster.start_nodes()
    cluster.write_file("/deleted", CONTENT[:2 * MIB])
    deleted_ids = {extent["chunk_id"] for extent in cluster.get_report("locate", "/deleted")}
    # The chunk of this client is still open when the disks fill.
    with cluster.start_command("append", "-", "/kept", stdin=subprocess.PIPE) as appender:
        appender.stdin.write(CONTENT)
        appender.stdin.flush()
        wait_until(lambda: cluster.try_command("cat", "/kept").stdout == CONTENT)
        appender.kill()

    for file_system in file_systems:
        file_system.fill_space()
    if role == "chunkserver":
        assert "space" in cluster.get_error("put", "-", "/refused", "--timeout=5s", stdin=CONTENT)
    assert cluster.read_file("/kept") == CONTENT
    cluster.signal_nodes()
    cluster.stop_nodes()
    cluster.try_command("cluster", "up", cluster.directory, "--timeout=3s")
    assert cluster.get_nodes(pid=None) == []
    assert cluster.read_file("/kept") == CONTENT
    wait_until(lambda: cluster.get_report("status")["chunks"]["open"] == 0)
    time.sleep(3)  # More than one scrub period.
    status = cluster.get_report("status")
    assert status["scrub"]["damaged_replicas_found"] == 0
    assert status["chunks"]["under_replicated"] == 0
    cluster.run_command("rm", "--purge", "/deleted")
    wait_until(lambda: not deleted_ids & {chunk_id for _, chunk_id in list_replica_files(cluster)})

    for file_system in file_systems:
        file_system.release_space()
    wait_until(lambda: cluster.try_command("put", "-", "/new", stdin=CONTENT).returncode == 0)
    assert cluster.list_names("/") == ["kept", "new"]
    assert cluster.read_file("/new") == CONTENT
    assert cluster.get_report("fsck", "--deep")["affected_files"] == []


@pytest.mark.parametrize("state", ["old", "empty", "foreign"])
def test_wrong_master_group_deletes_nothing(cluster, tmp_path, state):
    settings = {"gc.deletion_delay": "100ms", "scrub.period": "1s", "liveness.dead_timeout": "2s"}
    cluster.start_nodes(*SMALL_CLUSTER, settings=settings)
    cluster.write_file("/old", CONTENT)
    cluster.stop_nodes()
    source = cluster
    if state == "foreign":
        source = LocalCluster(tmp_path / "foreign")
        try:
            source.start_nodes(*SMALL_CLUSTER)
        finally:
            source.stop_nodes()
    for node in source.get_nodes(role="master"):
        if state == "empty":
            (tmp_path / node.name).mkdir()
        else:
            shutil.copytree(node.data_directory, tmp_path / node.name)
    cluster.start_nodes()
    cluster.write_file("/new", CONTENT[::-1])
    chunk_ids = {extent["chunk_id"] for path in ["/old", "/new"]
                 for extent in cluster.get_report("locate", path)}
    cluster.stop_nodes()

    def exchange_master_directories():
        for node in cluster.get_nodes(role="master"):
            os.rename(node.data_directory, tmp_path / "exchange")
            os.rename(tmp_path / node.name, node.data_directory)
            os.rename(tmp_path / "exchange", tmp_path / node.name)

    exchange_master_directories()
    assert cluster.try_command("cluster", "up", cluster.directory, "--timeout=3s").returncode != 0
    # The old masters know this file, and so consider its chunks garbage.
    cluster.try_command("rm", "--purge", "/old", "--timeout=1s")
    assert cluster.try_command("put", "-", "/other", "--timeout=1s", stdin=CONTENT).returncode != 0
    time.sleep(3)  # More than the deletion delay, the scrub period and the dead timeout.
    cluster.stop_nodes()

    assert sum(chunk_id in chunk_ids
               for _, chunk_id in list_replica_files(cluster)) == 3 * len(chunk_ids)
    exchange_master_directories()
    cluster.start_nodes()
    assert cluster.read_file("/old") == CONTENT
    assert cluster.read_file("/new") == CONTENT[::-1]


def test_damaged_log_snapshot_and_manifest_are_repaired_from_peers(cluster):
    """Damages each master in turn, so that a repair that lost anything would lose it for all."""
    cluster.start_nodes("--chunkservers-per-rack=1", "--chunk-size=1MiB",
                        settings={"paxos.snapshot_log_size": "64KiB"})
    generator = random.Random(1)
    faults = [(pattern, damage_file) for pattern in ["*.log", "*.snapshot", "manifest"]
              for damage_file in [flip_bit, truncate_file, delete_file]]
    masters = cluster.get_nodes(role="master")
    with Workload(cluster) as workload:
        for index, (pattern, damage_file) in enumerate(faults):
            master = masters[index % len(masters)]
            directory = Path(master.data_directory, "paxos")
            wait_until(lambda: any(directory.glob(pattern)))
            workload.wait_for_steps(2)
            cluster.signal_nodes(name=master.name)
            wait_until(lambda: cluster.get_nodes(name=master.name, pid=None))
            for path in directory.glob(pattern):
                if path.stat().st_size > 0:
                    damage_file(path, None, generator)
            cluster.start_nodes()
            wait_for_recovered_masters(cluster)

    workload.assert_no_errors()
    cluster.signal_nodes()
    cluster.stop_nodes()
    for master in masters:
        state = cluster.get_report("master-state", "inspect", "--config", master.config_file)
        assert not state["is_damaged"]
    cluster.start_nodes("--except-rack", masters[-1].rack)
    workload.verify_results()


def test_append_after_the_removal_of_open_replica_files_is_durable(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1",
                        settings={"chunk.idle_timeout": "1h"})
    suffix = generate_bytes(1000, "suffix")
    with cluster.start_command("append", "-", "/file", stdin=subprocess.PIPE) as appender:
        appender.stdin.write(CONTENT)
        appender.stdin.flush()
        wait_until(lambda: cluster.try_command("cat", "/file").stdout == CONTENT)
        replica_files = list(cluster.directory.glob("*/*/replicas/*"))
        assert len(replica_files) == 3
        for path in replica_files[:2]:
            path.unlink()
        appender.stdin.write(suffix)
    assert appender.returncode == 0

    cluster.stop_nodes()
    holders = {path.parent for path in cluster.directory.glob("*/*/replicas/*")
               if suffix in path.read_bytes()}
    assert len(holders) == 3
    cluster.start_nodes()
    assert cluster.read_file("/file") == CONTENT + suffix
