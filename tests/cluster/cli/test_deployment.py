"""The procedures of docs/operations.md, on a cluster from `rackfs init`."""

import re
import shutil
import time
from pathlib import Path

import pytest

from local_cluster import MIB, generate_bytes, wait_until
from workload import Workload

CONTENT = generate_bytes(8 * MIB)


def test_group_grows_from_three_to_five_masters(deployed_cluster):
    cluster = deployed_cluster
    cluster.racks["rack5"] = [cluster.racks["rack4"][0].removesuffix("4") + "5"]
    cluster.masters |= {"master4": cluster.racks["rack4"][0], "master5": cluster.racks["rack5"][0]}

    with Workload(cluster) as workload:
        cluster.apply_topology()
        for node in cluster.nodes["master4"], cluster.nodes["master5"]:
            assert f"configured_rack={node.rack}" in cluster.get_error(
                "add-master", node.name, "--address", node.address, "--rack", "rack9")
            cluster.run_command("add-master", node.name, "--address", node.address,
                                "--rack", node.rack)
        cluster.wait_until_healthy()
        cluster.stop_node("master1")
        cluster.stop_node("master2")
        workload.wait_for_steps(3)

    workload.verify_results()
    assert len(cluster.get_report("status")["masters"]) == 5


def test_timeout_of_a_replacement_names_the_new_master(deployed_cluster):
    address = deployed_cluster.racks["rack4"][0] + ":7000"
    error = deployed_cluster.get_error("replace-master", "master1", "master4", "--address", address,
                                       "--rack=rack4", "--timeout=3s")
    assert "requires that a majority and master4" in error
    assert "`rackfs stat`" not in error


def test_replaced_disks_are_refilled_after_format(deployed_cluster):
    cluster = deployed_cluster
    cluster.write_file("/file", CONTENT)

    for node in cluster.get_nodes(rack="rack1"):
        cluster.stop_node(node.name)
        shutil.rmtree(node.data_directory)
        Path(node.data_directory).mkdir()
        assert "mount may be missing" in cluster.get_error(node.role, "--config", node.config_file)
        cluster.run_command("format", "--config", node.config_file, "--allow-root-file-system")
        cluster.start_node(node.name)

    cluster.run_command("wait-healthy")
    assert cluster.find_underreplicated_chunks(["/file"]) == []
    assert cluster.read_file("/file") == CONTENT


def test_destroyed_server_is_drained_and_removed(deployed_cluster):
    cluster = deployed_cluster
    cluster.write_file("/file", CONTENT)
    [name] = cluster.racks["rack4"]
    cluster.remove_node(name)
    wait_until(lambda: cluster.get_report("status")["chunkservers"]["suspect"] == 1)
    assert f"suspect chunkserver: {name}" in cluster.get_error("wait-healthy", "--timeout=5s")

    cluster.run_command("drain", name)
    cluster.run_command("remove-server", name)

    cluster.run_command("wait-healthy", "--for=300ms", "--allow-write-outage")
    assert "would stop writes" in cluster.get_error("wait-healthy", "--timeout=2s")
    assert cluster.find_underreplicated_chunks(["/file"]) == []
    assert cluster.get_report("status")["chunkservers"] == {"live": 3, "suspect": 0, "dead": 0}


def test_drain_of_host_empties_all_its_chunkservers(deployed_cluster, monkeypatch):
    cluster = deployed_cluster
    [host] = cluster.racks["rack4"]
    topology = "\n".join([cluster.format_topology(), "[[chunkservers]]", f'hosts = ["{host}"]',
                          "port = 7101", f'disks = ["{cluster.directory}/data/{host}-7101"]'])
    monkeypatch.setattr(cluster, "format_topology", lambda: topology)
    cluster.apply_topology()
    wait_until(lambda: cluster.get_report("status")["chunkservers"]["live"] == 5)
    cluster.write_file("/file", CONTENT)

    cluster.run_command("drain", host)

    assert [(disk["is_draining"], disk["replica_count"])
            for server in cluster.get_report("status", "--servers")["servers"]
            for disk in server["disks"] if server["host"] == host] == [(True, 0)] * 2


def compute_crc32c(content):
    crc = 0xFFFFFFFF
    for byte in content:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


@pytest.mark.parametrize("role, name", [("master", "paxos/manifest"), ("chunkserver", "identity")])
def test_data_directory_of_newer_version_is_refused_and_unchanged(deployed_cluster, role, name):
    [node] = deployed_cluster.get_nodes(rack="rack1", role=role)
    deployed_cluster.stop_node(node.name)
    path = Path(node.data_directory) / name
    # A checksum line precedes the message, whose first field is format_version.
    message = b"\x08\x02" + path.read_bytes().partition(b"\n\x08\x01")[2]
    content = b"%08x\n" % compute_crc32c(message) + message
    path.write_bytes(content)

    error = deployed_cluster.get_error(role, "--format", "--config", node.config_file)

    assert re.search(r"unknown .*format.* actual(_version)?=2", error)
    assert path.read_bytes() == content


def restore_on_new_hosts(cluster, backup_path):
    for name in cluster.masters:
        cluster.remove_node(name)
    cluster.masters = {}
    for number in (1, 2, 3):
        cluster.masters[f"new{number}"] = cluster.racks[f"rack{number}"][0]
    topology_path = cluster.directory / "topology.toml"
    topology_path.write_text(cluster.format_topology().replace("[[masters]]",
                                                               "[[masters]]\nport = 7001"))
    cluster.run_command("init", topology_path, cluster.config_file.parent, "--masters-lost")
    for name in cluster.masters:
        node = cluster.nodes[name] = cluster.load_node(name)
        Path(node.data_directory).mkdir()
        action = ("master-state", "restore", backup_path) if name == "new1" else ("format",)
        cluster.run_command(*action, "--config", node.config_file)
        cluster.start_node(name)


def test_backup_is_restored_on_new_hosts_while_the_chunkservers_run(deployed_cluster):
    cluster = deployed_cluster
    cluster.write_file("/file", CONTENT)
    backup_path = cluster.directory / "backup"
    cluster.run_command("master-state", "backup", backup_path,
                        "--config", cluster.nodes["master1"].config_file)
    restore_on_new_hosts(cluster, backup_path)

    cluster.run_command("accept-restore")

    assert cluster.read_file("/file") == CONTENT


def test_masters_on_new_hosts_hear_a_chunkserver_that_the_backup_lacks(deployed_cluster):
    cluster = deployed_cluster
    backup_path = cluster.directory / "backup"
    cluster.run_command("master-state", "backup", backup_path,
                        "--config", cluster.nodes["master1"].config_file)

    def count_live_servers():
        return cluster.get_report("status")["chunkservers"]["live"]

    expected_count = count_live_servers() + 1
    cluster.racks["rack5"] = [cluster.racks["rack1"][0].removesuffix("1") + "5"]
    cluster.apply_topology()
    wait_until(lambda: count_live_servers() == expected_count)
    restore_on_new_hosts(cluster, backup_path)

    cluster.run_command("accept-restore")

    wait_until(lambda: count_live_servers() == expected_count)


@pytest.mark.parametrize("stops_racks_during_freeze, restore_count",
                         [(False, 1), (True, 1), (True, 2)])
def test_new_chunkservers_do_not_vote_for_the_acceptance_of_a_restore(
        deployed_cluster, stops_racks_during_freeze, restore_count):
    cluster = deployed_cluster
    cluster.write_file("/file", b"content")
    backup_path = cluster.directory / "backup"
    cluster.run_command("master-state", "backup", backup_path,
                        "--config", cluster.nodes["master1"].config_file)
    lost_names = [name for name, node in cluster.nodes.items()
                  if name not in cluster.masters and node.rack in ("rack3", "rack4")]
    for name in [*cluster.masters, *([] if stops_racks_during_freeze else lost_names)]:
        cluster.stop_node(name)
    network = cluster.racks["rack1"][0].removesuffix("1")
    for number in 5, 6:
        cluster.racks[f"rack{number}"] = [f"{network}{number}"]
    cluster.apply_topology()

    def restore_masters():
        for name in cluster.masters:
            node = cluster.nodes[name]
            shutil.rmtree(node.data_directory)
            Path(node.data_directory).mkdir()
            is_seed = name == "master1"
            action = ("master-state", "restore", backup_path) if is_seed else ("format",)
            cluster.run_command(*action, "--config", node.config_file)
            cluster.start_node(name)
        wait_until(lambda: cluster.get_report("status")["freeze_reason"])

    restore_masters()
    if stops_racks_during_freeze:
        wait_until(lambda: cluster.get_report("status")["chunkservers"]["live"] == 4)
        for name in lost_names:
            cluster.stop_node(name)

    assert cluster.try_command("accept-restore", "--timeout=6s").returncode != 0
    for _ in range(restore_count - 1):
        for name in cluster.masters:
            cluster.stop_node(name)
        restore_masters()
        assert cluster.try_command("accept-restore", "--timeout=6s").returncode != 0

    cluster.run_command("accept-restore", "--without-quorum")
    wait_until(lambda: cluster.get_report("status")["chunkservers"]["live"] == 4)


def test_formatted_half_of_a_grown_group_joins_it_with_the_earlier_files(deployed_cluster):
    cluster = deployed_cluster
    cluster.write_file("/file", CONTENT)
    earlier_files = {name: Path(cluster.nodes[name].config_file).read_text()
                     for name in cluster.masters}
    network = cluster.racks["rack1"][0].removesuffix("1")
    for number in (4, 5, 6):
        cluster.racks[f"rack{number}"] = [f"{network}{number}"]
        cluster.masters[f"master{number}"] = f"{network}{number}"
    cluster.apply_topology()
    for node in (cluster.nodes[f"master{number}"] for number in (4, 5, 6)):
        cluster.run_command("add-master", node.name, "--address", node.address, "--rack", node.rack)
    cluster.wait_until_healthy()
    for name, text in earlier_files.items():
        node = cluster.nodes[name]
        cluster.stop_node(name)
        Path(node.config_file).write_text(text)
        shutil.rmtree(Path(node.data_directory) / "paxos")
        cluster.run_command("format", "--config", node.config_file)

    *first_names, last_name = earlier_files
    for name in first_names:
        cluster.start_node(name)
    # A new group needs all three. On a busy machine, the others can miss their first second.
    time.sleep(3)
    cluster.start_node(last_name)

    cluster.run_command("mkdir", "/directory")
    assert cluster.read_file("/file") == CONTENT
