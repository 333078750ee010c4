"""Clients of earlier releases. Those before 0.4.0 send no feature level."""

import signal
import subprocess

import pytest

from local_cluster import (BINARY, COMMAND_TIMEOUT_SECONDS, MIB, CommandLine, generate_bytes,
                           wait_until)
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


def test_suspended_put_of_0_1_0_does_not_change_what_its_repetition_published(cluster, tmp_path):
    cluster.program = [get_release_binary("0.1.0")]
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=64MiB")
    # Only an upload of at least 256 MiB shares its staging file with a repetition.
    source, content = tmp_path / "source", generate_bytes(MIB) * 260
    source.write_bytes(content)
    with cluster.pause_nodes(role="chunkserver"):
        upload = cluster.start_command("put", source, "/file", stderr=subprocess.PIPE, text=True)
        wait_until(lambda: cluster.get_report("status")["chunks"]["open"] > 0)
        upload.send_signal(signal.SIGSTOP)
    try:
        cluster.run_command("put", source, "/file")
        cluster.stop_nodes()
        cluster.program = [BINARY]
        cluster.start_nodes()
        with open(source, "r+b") as file:
            file.write(generate_bytes(MIB, seed=1) * 260)
    finally:
        upload.send_signal(signal.SIGCONT)

    upload.communicate(timeout=2 * COMMAND_TIMEOUT_SECONDS)

    assert upload.returncode != 0
    is_unchanged = cluster.read_file("/file") == content
    assert is_unchanged


def test_highest_level_serves_clients_of_the_previous_release(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    client = create_released_client(cluster, PREVIOUS_RELEASE)

    client.write_file("/file", b"content")

    assert client.read_file("/file") == cluster.read_file("/file") == b"content"
