"""Invalid arguments and configuration get an error that names the cause."""

import socket
import time

import pytest

from local_cluster import MIB, RETRYABLE_EXIT_STATUS, CommandLine, generate_bytes


@pytest.mark.parametrize("arguments, expected_text", [
    ([], "command is required"),
    (["upload"], "upload"),
    (["put", "file"], "PATH"),
    (["write", "-", "/file"], "--offset"),
    (["cat", "/file", "--offset", "8M"], "ambiguous"),
    (["cat", "/file", "--length=-1"], "non-negative"),
    (["ls", "/", "--timeout", "5"], "unit"),
    (["checksum", "/file", ""], "empty"),
    (["ls", "--config", ""], "empty"),
    (["team"], "rackfs team --help"),
])
def test_usage_error_has_exit_status_2(arguments, expected_text):
    assert expected_text in CommandLine().get_error(*arguments, exit_status=2)


def test_missing_client_configuration_is_explained(tmp_path):
    assert "RACKFS_CONFIG" in CommandLine().get_error("ls", "/")
    assert "missing.toml" in CommandLine(tmp_path / "missing.toml").get_error("ls", "/")


def test_config_option_is_accepted_before_and_after_command(shared_cluster, tmp_path):
    config_file = tmp_path / "windows.toml"
    config_file.write_text(shared_cluster.config_file.read_text(), "utf-8-sig", newline="\r\n")
    client = CommandLine(tmp_path / "missing.toml")

    client.run_command("--config", config_file, "--timeout=1m", "ls", "/")
    client.run_command("ls", "/", "--config", config_file)


def test_unknown_configuration_key_is_named_with_its_line(shared_cluster, tmp_path):
    config_file = tmp_path / "client.toml"
    config_file.write_text("\nencrypton = true\n" + shared_cluster.config_file.read_text())

    assert 'client.toml:2: unknown key "encrypton"' in CommandLine(config_file).get_error("ls", "/")


@pytest.mark.parametrize("command", ["cat", "stat", "ls", "rm", "checksum", "locate", "du", "fsck"])
def test_missing_path_is_named(shared_cluster, directory, command):
    assert f"{directory}/missing" in shared_cluster.get_error(command, f"{directory}/missing")


@pytest.mark.parametrize("command", ["put", "append"])
def test_missing_local_file_creates_nothing(shared_cluster, directory, tmp_path, command):
    assert "missing" in shared_cluster.get_error(command, tmp_path / "missing", f"{directory}/file")
    assert shared_cluster.list_names(directory) == []


@pytest.mark.parametrize("path, expected_text", [
    ("relative", 'begin with "/"'),
    ("/a/../b", ".."),
    ("/\udcff", "UTF-8"),
    ("/" + "n" * 256, "255"),
    ("/d" * 129, "128"),
    (("/" + "n" * 250) * 17, "4096"),
], ids=["relative", "parent", "encoding", "name_length", "depth", "path_length"])
def test_invalid_path_is_refused(shared_cluster, path, expected_text):
    assert expected_text in shared_cluster.get_error("mkdir", "-p", path)


def test_oversized_record_is_refused(shared_cluster, directory):
    error = shared_cluster.get_error("append", "--record", "-", f"{directory}/log",
                                     stdin=bytes(64 * MIB + 1))
    assert "64MiB" in error
    assert shared_cluster.list_names(directory) == []


def test_servers_survive_malformed_input(shared_cluster, directory):
    nodes = shared_cluster.get_nodes()
    for node in nodes:
        host, port = node.address.split(":")
        for payload in [b"GET / HTTP/1.1\r\n\r\n", b"\xff" * 1000, generate_bytes(1000)]:
            with socket.create_connection((host, int(port))) as connection:
                connection.sendall(payload)
            with socket.socket(type=socket.SOCK_DGRAM) as datagram_socket:
                datagram_socket.sendto(payload, (host, int(port)))

    shared_cluster.write_file(f"{directory}/file", b"content")

    assert shared_cluster.get_nodes() == nodes


@pytest.mark.parametrize("arguments", [("ls", "/"), ("mkdir", "/a"), ("put", "-", "/a")])
def test_stopped_cluster_is_retryable_error_within_timeout(cluster, arguments):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.stop_nodes()
    start_time = time.monotonic()

    error = cluster.get_error(*arguments, "--timeout=1s", exit_status=RETRYABLE_EXIT_STATUS)

    assert time.monotonic() - start_time < 5
    assert "127.0.0.1" in error
