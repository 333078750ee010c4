"""Clusters of 0.1.0 to 0.3.0 before, during and after their migration to feature level 4."""

import os
from pathlib import Path

import pytest

from cluster_removal import remove_cluster
from local_cluster import BINARY, MIB, RETRYABLE_EXIT_STATUS, generate_bytes, wait_until
from replica_damage import overwrite_bytes
from s3_gateway import Gateway
from stored_cluster import RELEASE_LEVELS
from test_master_groups import kill_nodes
from test_server_quorum import start_nodes_except
from test_stored_cluster import get_feature_level
from test_upgrade import MixedCluster, get_release_binary

pytestmark = pytest.mark.upgrade

CONTENT = generate_bytes(3 * MIB)


def start_released_cluster(cluster, release):
    cluster.program = [get_release_binary(release)]
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.write_file("/file", CONTENT)


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_old_chunkserver_delays_the_migration_and_all_service(cluster, release):
    start_released_cluster(cluster, release)
    for node in cluster.get_nodes():
        if node.name != "chunkserver3":
            kill_nodes(cluster, name=node.name)
    cluster.program = [BINARY]
    start_nodes_except(cluster)
    wait_until(lambda: "upgrade chunkserver3" in cluster.format_logs(999))

    for command in ("cat", "/file"), ("ls", "/"), ("mkdir", "/refused"):
        assert "feature level 4" in cluster.get_error(*command, "--timeout=2s",
                                                      exit_status=RETRYABLE_EXIT_STATUS)
    assert get_feature_level(cluster) == RELEASE_LEVELS[release]

    kill_nodes(cluster, name="chunkserver3")
    wait_until(lambda: get_feature_level(cluster) == 4)
    assert cluster.read_file("/file") == CONTENT


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_old_chunkserver_that_resumes_after_the_migration_is_not_used(cluster, release):
    start_released_cluster(cluster, release)
    cluster.program = [BINARY]
    with cluster.pause_nodes(name="chunkserver3"):
        for node in cluster.get_nodes():
            if node.name != "chunkserver3":
                kill_nodes(cluster, name=node.name)
        start_nodes_except(cluster)
        wait_until(lambda: get_feature_level(cluster) == 4)

    message = cluster.get_error("put", "-", "/new", "--timeout=5s", stdin=CONTENT)

    assert "writable_racks=2" in message
    assert cluster.get_report("status")["chunkservers"]["live"] == 2
    kill_nodes(cluster, name="chunkserver3")
    cluster.start_nodes()
    cluster.write_file("/new", CONTENT)
    assert cluster.read_file("/file") == CONTENT


def test_client_refuses_masters_of_0_1_0(cluster):
    start_released_cluster(cluster, "0.1.0")
    cluster.program = [BINARY]

    assert "masters of release 0.1.0" in cluster.get_error("status")
    for command in ("cat", "/file"), ("mkdir", "/refused"):
        assert "needs masters of release 0.3.0" in cluster.get_error(*command)


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_migration_needs_no_dead_master_or_chunkserver(tmp_path, release):
    cluster = MixedCluster(tmp_path / "cluster", release)
    try:
        cluster.program = [cluster.old_binary]
        cluster.apply_topology()
        cluster.run_command("wait-healthy", "--for=300ms")
        cluster.write_file("/file", CONTENT)
        for index in range(50):
            cluster.run_command("mkdir", f"/{index:0250}")
        wait_until(cluster.list_common_snapshots)
        dead_names = [node.name for node in cluster.get_nodes(rack="rack5")]
        for name in cluster.nodes:
            cluster.stop_node(name)
            cluster.binaries[name] = BINARY
        cluster.program = [BINARY]

        for name in cluster.nodes.keys() - dead_names:
            cluster.start_node(name)

        assert cluster.read_file("/file") == CONTENT
        cluster.write_file("/new", CONTENT)
        assert get_feature_level(cluster) == 4
        for name in dead_names:
            cluster.start_node(name)
        cluster.run_command("wait-healthy", "--for=300ms")
        cluster.run_command("fsck", "--deep")
    finally:
        remove_cluster(cluster)


@pytest.mark.parametrize("damage", ["deleted", "zeroed"])
def test_servers_with_a_lost_fence_confirm_no_master_at_level_2(cluster, damage):
    start_released_cluster(cluster, "0.2.0")
    cluster.stop_nodes()
    cluster.program = [BINARY]
    intact_server, *servers = cluster.get_nodes(role="chunkserver")
    fence_files = [Path(server.data_directory, "fence") for server in servers]
    for fence_file in fence_files:
        if damage == "deleted":
            fence_file.unlink()
        else:
            overwrite_bytes(fence_file, 0, bytes(fence_file.stat().st_size))
    # The loss must remain known after the servers have rewritten the files.
    start_nodes_except(cluster, [intact_server])
    wait_until(lambda: all(path.exists() and any(path.read_bytes()) for path in fence_files))
    cluster.stop_nodes()

    start_nodes_except(cluster, [intact_server])

    assert cluster.try_command("mkdir", "/refused", "--timeout=5s").returncode != 0
    assert get_feature_level(cluster) == 2
    cluster.start_nodes()
    assert cluster.read_file("/file") == CONTENT


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
def test_client_changes_nothing_on_masters_of_0_3_0(cluster, release):
    start_released_cluster(cluster, release)
    cluster.stop_nodes()
    cluster.program = [get_release_binary("0.3.0")]
    cluster.start_nodes()
    cluster.program = [BINARY]

    assert "needs masters of release 0.4.0" in cluster.get_error("mkdir", "/directory")

    assert cluster.list_names("/") == ["file"]


def test_purge_does_not_decrease_the_last_modified_of_a_level_1_file(cluster, tmp_path):
    start_released_cluster(cluster, "0.1.0")
    old_file = tmp_path / "old"
    old_file.write_bytes(b"old")
    os.utime(old_file, (1e9, 1e9))
    cluster.run_command("mkdir", "/bucket")
    cluster.write_file("/bucket/key", b"first")
    cluster.run_command("put", "--overwrite", old_file, "/bucket/key")
    cluster.stop_nodes()
    cluster.program = [BINARY]
    cluster.start_nodes()

    def list_times():
        with Gateway(cluster) as gateway:
            s3 = gateway.create_client()
            [entry] = s3.list_objects_v2(Bucket="bucket")["Contents"]
            return entry["LastModified"], s3.head_object(Bucket="bucket", Key="key")["LastModified"]

    expected_times = list_times()
    assert min(expected_times).timestamp() > 1e9

    cluster.run_command("trash", "purge", "/bucket")

    assert list_times() == expected_times
    cluster.stop_nodes()
    cluster.start_nodes()
    assert list_times() == expected_times
