"""Clients of releases before 0.4.0, which send no feature level."""

import subprocess

import pytest

from local_cluster import BINARY, COMMAND_TIMEOUT_SECONDS, MIB, CommandLine, wait_until
from s3_gateway import Gateway
from test_master_recovery import empty_data_directories, start_restored_cluster
from test_upgrade import get_release_binary

pytestmark = pytest.mark.upgrade

REFUSAL = "upgrade this client to release 0.4.0"


def create_released_client(config_file, release):
    client = CommandLine(config_file)
    client.program = [get_release_binary(release)]
    return client


@pytest.fixture
def level_3_cluster(cluster):
    cluster.program = [get_release_binary("0.3.0")]
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.stop_nodes()
    cluster.program = [BINARY]
    cluster.start_nodes()
    return cluster


def test_raise_names_the_clients_that_level_4_refuses(level_3_cluster, tmp_path):
    cluster, config_file = level_3_cluster, tmp_path / "video.toml"
    cluster.run_command("team", "add", "video", "--client-config", config_file)
    cluster.write_file("/video/file", b"content")
    old_client = create_released_client(config_file, "0.3.0")
    with Gateway(old_client) as old_gateway, Gateway(cluster) as gateway:
        # A client that only reads can be connected to a follower alone.
        for reader in old_gateway, gateway:
            assert reader.send_request("GET", "/video/file") == (200, b"content")

        message = cluster.get_error("raise-feature-level", 4)

        assert message.strip().endswith("--lock-out-clients: 127.0.0.1 (team video)")
        assert cluster.get_report("status")["feature_level"] == 3

        cluster.run_command("raise-feature-level", 4, "--lock-out-clients")

        assert old_gateway.send_request("GET", "/video/file")[0] != 200
        assert gateway.send_request("GET", "/video/file") == (200, b"content")
        cluster.run_command("raise-feature-level", 4)
    for release in "0.1.0", "0.2.0", "0.3.0":
        client = create_released_client(cluster.config_file, release)
        for command in ("cat", "/video/file"), ("mkdir", "/refused"), ("status",):
            assert REFUSAL in client.get_error(*command)


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_restore_fails_a_writer_of_an_earlier_release(level_3_cluster, tmp_path, release):
    cluster = level_3_cluster
    masters = cluster.get_nodes(role="master")
    backup_arguments = (tmp_path / "backup", "--config", masters[0].config_file)
    cluster.write_file("/file", b"")
    old_client = create_released_client(cluster.config_file, release)

    with old_client.start_command("write", "--non-atomic", "-", "/file", "--offset=0",
                                  "--timeout=2m", stdin=subprocess.PIPE) as writer:
        def commit_part(index):
            writer.stdin.write(bytes([index + 1]) * MIB)
            writer.stdin.flush()
            wait_until(lambda: cluster.get_report("stat", "/file")["size"] == (index + 1) * MIB)

        commit_part(0)
        cluster.run_command("master-state", "backup", *backup_arguments)
        commit_part(1)
        cluster.stop_nodes()
        empty_data_directories(masters)
        cluster.run_command("master-state", "restore", *backup_arguments)
        start_restored_cluster(cluster)
        writer.communicate(b"\3" * MIB, timeout=COMMAND_TIMEOUT_SECONDS)

    assert writer.returncode != 0
    assert cluster.read_file("/file") == b"\1" * MIB
    assert REFUSAL in old_client.get_error("cat", "/file")
