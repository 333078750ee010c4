"""Clients of earlier releases. Those before 0.4.0 send no feature level."""

import pytest

from local_cluster import BINARY, CommandLine
from test_upgrade import PREVIOUS_RELEASE, get_release_binary

pytestmark = pytest.mark.upgrade


def create_released_client(cluster, release):
    client = CommandLine(cluster.config_file)
    client.program = [get_release_binary(release)]
    return client


def test_migrated_cluster_refuses_clients_without_a_level(cluster):
    cluster.program = [get_release_binary("0.3.0")]
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.write_file("/file", b"content")
    cluster.stop_nodes()
    cluster.program = [BINARY]

    cluster.start_nodes()

    for release in "0.1.0", "0.2.0", "0.3.0":
        client = create_released_client(cluster, release)
        for command in (("cat", "/file"), ("mkdir", "/refused"), ("status",),
                        ("write", "-", "/file", "--offset=0")):
            assert "upgrade this client to release 0.4.0" in client.get_error(*command, stdin=b"x")
    assert cluster.read_file("/file") == b"content"


def test_highest_level_serves_clients_of_the_previous_release(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    client = create_released_client(cluster, PREVIOUS_RELEASE)

    client.write_file("/file", b"content")

    assert client.read_file("/file") == cluster.read_file("/file") == b"content"
