"""Authentication of servers, and rotation of their key."""

import hmac
import socket
import tomllib
from pathlib import Path

import pytest

from local_cluster import CommandLine, wait_until
from workload import Workload

HEARTBEAT_PURPOSE = b"\x01"


def run_rotation_step(cluster, step):
    cluster.run_command("cluster-key", step, cluster.config_file.with_name("cluster.key"))
    assert sorted(cluster.apply_topology()["changed"]) == sorted(cluster.nodes)
    cluster.restart_nodes_in_turn()


def test_key_is_rotated_without_client_error(deployed_cluster, tmp_path):
    cluster = deployed_cluster
    old_client = CommandLine(tmp_path / "old.toml")
    old_client.config_file.write_text(cluster.config_file.read_text())

    with Workload(old_client, pause_seconds=0.2) as workload:
        run_rotation_step(cluster, "add")
        run_rotation_step(cluster, "activate")
        workload.wait_for_steps(1)
    workload.assert_no_errors()
    workload.verify_results()
    cluster.run_command("team", "key", "create", "admin", "--client-config", tmp_path / "new.toml")
    (tmp_path / "new.toml").replace(cluster.config_file)
    with Workload(cluster, root="/after", pause_seconds=0.2) as workload:
        run_rotation_step(cluster, "retire")
        workload.wait_for_steps(1)

    workload.assert_no_errors()
    workload.verify_results()
    assert "key" in old_client.get_error("ls", "/")


def test_rotation_steps_are_refused_out_of_order(tmp_path):
    key_file = tmp_path / "cluster.key"
    key_file.touch(0o600)
    key_file.write_text(f'secrets = ["{"a" * 64}"]')
    steps = ["add", "activate", "retire"]

    for step in steps:
        for other_step in set(steps) - {step}:
            assert f"cluster-key {step}" in CommandLine().get_error("cluster-key", other_step,
                                                                    key_file)
        CommandLine().run_command("cluster-key", step, key_file)

    [secret] = tomllib.loads(key_file.read_text())["secrets"]
    assert secret != "a" * 64 and key_file.stat().st_mode & 0o777 == 0o600


def test_servers_with_another_key_are_refused(deployed_cluster):
    cluster = deployed_cluster
    [chunkserver_name] = cluster.racks["rack4"]

    for name, digit in [("master3", "a"), (chunkserver_name, "b")]:
        key_file = Path(cluster.nodes[name].config_file).with_name("cluster.key")
        key_file.write_text(f'secrets = ["{digit * 64}"]')
        cluster.stop_node(name)
        cluster.start_node(name)

    wait_until(lambda: "not signed with the cluster key" in cluster.read_log("master1"))
    wait_until(lambda: "key_file has the cluster's key" in cluster.read_log(chunkserver_name))
    wait_until(lambda: "the key is unknown or its secret is wrong" in cluster.read_log("master1"))
    assert "master3" in cluster.get_error("wait-healthy", "--timeout=5s")
    wait_until(lambda: cluster.get_report("status")["chunkservers"]["live"] == 3)
    # Each command begins at a random master.
    for index in range(20):
        cluster.write_file(f"/{index}", b"content")
        assert cluster.read_file(f"/{index}") == b"content"


@pytest.mark.parametrize("version, is_key_valid, expected_cause", [
    (1, False, "not signed with the cluster key"),
    (2, True, "unknown format version"),
])
def test_invalid_heartbeat_is_refused(deployed_cluster, version, is_key_valid, expected_cause):
    [secret] = tomllib.loads(
        deployed_cluster.config_file.with_name("cluster.key").read_text())["secrets"]
    # A Heartbeat with only field 1, format_version.
    message = bytes([0x08, version])
    signature = hmac.digest(secret.encode() if is_key_valid else b"another key",
                            HEARTBEAT_PURPOSE + message, "sha256")
    host, port = deployed_cluster.nodes["master1"].address.split(":")

    with socket.socket(type=socket.SOCK_DGRAM) as datagram_socket:
        datagram_socket.sendto(message + signature, (host, int(port)))

    wait_until(lambda: expected_cause in deployed_cluster.read_log("master1"))
