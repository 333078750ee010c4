"""Limits of the backup, restore and replacement of masters.

A test is not strict if its bug depends on the timing of an election or of a background task.
"""

import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from broken_promise import BrokenPromiseError, check_promise
from cluster.conftest import second_cluster  # noqa: F401
from local_cluster import BINARY, MIB, CommandLine, generate_bytes, wait_until
from test_legacy_replicas import read_prefix
from test_replica_origin import CONTENT, read_from_damaged_foreign_files
from test_server_quorum import roll_back_disks, save_disks, start_nodes_except
from test_upgrade import get_release_binary

pytestmark = pytest.mark.known_bug

TOPOLOGY = ("--racks=3", "--chunkservers-per-rack=1")


def kill_nodes(cluster, **fields):
    cluster.signal_nodes(**fields)
    wait_until(lambda: all(node.pid is None for node in cluster.get_nodes(**fields)))


def empty_disks(nodes):
    for node in nodes:
        shutil.rmtree(node.data_directory)
        os.mkdir(node.data_directory)


def get_backup_command(cluster):
    return ("master-state", "backup", cluster.directory / "backup",
            "--config", cluster.get_nodes(role="master")[0].config_file)


def restore_backup(cluster, *accept_options):
    masters = cluster.get_nodes(role="master")
    cluster.stop_nodes()
    empty_disks(masters)
    cluster.run_command("master-state", "restore", cluster.directory / "backup",
                        "--config", masters[0].config_file)
    start_nodes_except(cluster)
    cluster.run_command("accept-restore", *accept_options)


def recover_from_survivor(cluster, survivor, excluded_nodes=()):
    cluster.stop_nodes()
    empty_disks(node for node in cluster.get_nodes(role="master") if node.name != survivor.name)
    cluster.run_command("master-state", "recover", "--uncommitted=keep",
                        "--config", survivor.config_file)
    start_nodes_except(cluster, excluded_nodes)
    cluster.run_command("accept-restore")


def get_chunk_ids(cluster, path):
    return {extent["chunk_id"] for extent in cluster.get_report("locate", path)}


def wait_for_deletion(cluster, chunk_ids, timeout_seconds=10):
    """Also returns after `timeout_seconds`, because a correct cluster keeps the chunks."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline and chunk_ids <= {
            replica["chunk_id"] for _, replica in cluster.audit_disks()}:
        time.sleep(0.2)


def check_content(cluster, path, expected_content):
    # Replicas that have moved since the restored state are found only after the acceptance.
    cluster.try_command("wait-healthy", "--for=2s", "--timeout=10s")
    result = cluster.try_command("cat", path, "--timeout=5s")
    check_promise(result.stdout == expected_content, f"{path} is lost: {result.stderr.decode()}")


# It passes with --masters=6.
@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_five_masters_restart_without_a_zone(cluster):
    cluster.start_nodes("--racks=6", "--zones=3", "--chunkservers-per-rack=1", "--masters=5")
    kill_nodes(cluster)

    start_nodes_except(cluster, cluster.get_nodes(zone="zone1"))

    result = cluster.try_command("mkdir", "/directory", "--timeout=6s")
    check_promise(result.returncode == 0, f"two zones refused a mkdir: {result.stderr}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_later_backup_outlasts_an_accepted_older_one_and_three_disk_losses(cluster):
    cluster.start_nodes(*TOPOLOGY)
    backup_path = cluster.directory / "backup"
    cluster.run_command(*get_backup_command(cluster))
    backup_path.rename(cluster.directory / "older")
    cluster.write_file("/file", b"content")
    cluster.run_command(*get_backup_command(cluster))
    backup_path.rename(cluster.directory / "later")
    (cluster.directory / "older").rename(backup_path)
    restore_backup(cluster, "--discard-later-backup")
    for node in cluster.get_nodes(role="chunkserver"):
        kill_nodes(cluster, name=node.name)
        empty_disks([node])
        cluster.start_nodes()
    (cluster.directory / "later").rename(backup_path)

    restore_backup(cluster)

    check_content(cluster, "/file", b"content")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_chunk_of_0_2_0_that_is_kept_for_a_master_is_repaired(cluster):
    cluster.program = [get_release_binary("0.2.0")]
    cluster.start_nodes("--racks=5", "--chunkservers-per-rack=1",
                        settings={"gc.deletion_delay": "1h", "scrub.period": "5s",
                                  "compaction.interval": "200ms"})
    content = generate_bytes(MIB)
    cluster.write_file("/file", content)
    chunk_ids = get_chunk_ids(cluster, "/file")
    replica_files = cluster.wait_for_sealed_replicas("/file", 0)
    leader = cluster.get_leader()
    survivor = next(node for node in cluster.get_nodes(role="master") if node.name != leader.name)
    kill_nodes(cluster, name=survivor.name)
    cluster.run_command("truncate", "/file", "--size=1000")
    wait_until(lambda: get_chunk_ids(cluster, "/file") != chunk_ids)
    cluster.stop_nodes()
    cluster.program = [BINARY]
    start_nodes_except(cluster, [survivor])
    cluster.run_command("mkdir", "/migrated")
    for replica_file in replica_files:
        # Exceeds scrub.period.
        time.sleep(6)
        replica_file.unlink()

    recover_from_survivor(cluster, survivor)

    check_content(cluster, "/file", content)


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_key_stays_revoked_after_65_revocations_and_a_restore(cluster, tmp_path):
    cluster.start_nodes(*TOPOLOGY)
    cluster.run_command("team", "add", "video", "--client-config", tmp_path / "revoked")
    [key_id] = cluster.get_report("team", "list", "video")[0]["key_ids"]
    cluster.run_command("team", "key", "create", "video", "--client-config", tmp_path / "current")
    cluster.run_command(*get_backup_command(cluster))
    cluster.run_command("team", "key", "revoke", "video", "--id", key_id)
    for number in range(64):
        cluster.run_command("team", "add", f"team{number}", "--client-config", tmp_path / "other")
        (tmp_path / "other").unlink()
    with ThreadPoolExecutor(64) as pool:
        list(pool.map(lambda number: cluster.run_command("team", "remove", f"team{number}"),
                      range(64)))

    restore_backup(cluster)

    result = CommandLine(tmp_path / "revoked").try_command("ls", "/video")
    check_promise(result.returncode != 0, "the revoked key is accepted")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_key_stays_revoked_after_the_restore_of_level_4(cluster, tmp_path):
    cluster.program = [get_release_binary("0.4.0")]
    cluster.start_nodes(*TOPOLOGY)
    cluster.run_command("team", "add", "video", "--client-config", tmp_path / "revoked")
    [key_id] = cluster.get_report("team", "list", "video")[0]["key_ids"]
    cluster.run_command(*get_backup_command(cluster))
    cluster.stop_nodes()
    cluster.program = [BINARY]
    cluster.start_nodes()
    cluster.run_command("wait-healthy", "--allow-write-outage")
    cluster.run_command("raise-feature-level", "5")
    cluster.run_command("team", "key", "revoke", "video", "--id", key_id)

    restore_backup(cluster)

    result = CommandLine(tmp_path / "revoked").try_command("ls", "/video")
    check_promise(result.returncode != 0, "the revoked key is accepted")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_cluster_is_healthy_after_the_restore_of_expired_trash(cluster):
    cluster.start_nodes(*TOPOLOGY, settings={"gc.deletion_delay": "1s"})
    cluster.write_file("/file", b"content")
    chunk_ids = get_chunk_ids(cluster, "/file")
    cluster.wait_for_sealed_replicas("/file", 0)
    cluster.run_command("rm", "/file")
    cluster.run_command(*get_backup_command(cluster))
    cluster.run_command("settings", "set", "trash.lifetime=1s", "--force")
    wait_until(lambda: not chunk_ids & {item["chunk_id"] for _, item in cluster.audit_disks()})

    restore_backup(cluster)

    result = cluster.try_command("wait-healthy", "--timeout=10s")
    check_promise(result.returncode == 0, result.stderr.decode())


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_master_of_an_unaccepted_restore_does_not_stop_the_accepted_group(cluster):
    cluster.start_nodes(*TOPOLOGY)
    masters = cluster.get_nodes(role="master")
    cluster.run_command(*get_backup_command(cluster))

    def seed_master(master, *options):
        cluster.run_command("master-state", "restore", cluster.directory / "backup", *options,
                            "--config", master.config_file)

    cluster.stop_nodes()
    empty_disks(masters)
    seed_master(masters[-1], "--min-restore-epoch", int(time.time()) + 86400)
    save_disks(masters[-1:])
    empty_disks(masters)
    seed_master(masters[0])
    assert "accept-restore" in cluster.get_error("cluster", "up", cluster.directory)
    cluster.run_command("accept-restore")
    cluster.run_command("mkdir", "/before")
    kill_nodes(cluster, name=masters[-1].name)
    roll_back_disks(masters[-1:])

    start_nodes_except(cluster)
    time.sleep(3)

    result = cluster.try_command("mkdir", "/after", "--timeout=4s")
    check_promise(result.returncode == 0, f"the accepted group refused a mkdir: {result.stderr}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_formatted_masters_that_start_alone_join_their_grown_group(deployed_cluster):
    cluster = deployed_cluster
    earlier_files = {name: Path(cluster.nodes[name].config_file).read_text()
                     for name in cluster.masters}
    network = cluster.racks["rack1"][0].removesuffix("1")
    added_names = [f"master{number}" for number in (4, 5, 6)]
    for number, name in enumerate(added_names, start=4):
        cluster.racks[f"rack{number}"] = [f"{network}{number}"]
        cluster.masters[name] = f"{network}{number}"
    cluster.apply_topology()
    for node in (cluster.nodes[name] for name in added_names):
        cluster.run_command("add-master", node.name, "--address", node.address, "--rack", node.rack)
    for name in cluster.masters:
        cluster.stop_node(name)
    for name, text in earlier_files.items():
        node = cluster.nodes[name]
        Path(node.config_file).write_text(text)
        empty_disks([node])
        cluster.run_command("format", "--config", node.config_file)
        cluster.start_node(name)
    wait_until(lambda: cluster.get_report("status")["freeze_reason"])

    for name in added_names:
        cluster.start_node(name)

    result = cluster.try_command("mkdir", "/directory", "--timeout=6s")
    check_promise(result.returncode == 0, result.stderr.decode())


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_audit_accepts_an_interrupted_append(cluster):
    cluster.start_nodes(*TOPOLOGY)
    cluster.write_file("/file", b"")
    node = cluster.get_nodes(role="chunkserver")[0]

    def find_open_replica():
        return max(Path(node.data_directory).glob("replicas/*.open"),
                   key=lambda path: path.stat().st_size)

    with cluster.start_command("write", "--non-atomic", "-", "/file", "--offset=0",
                               stdin=subprocess.PIPE) as appender:
        appender.stdin.write(generate_bytes(MIB))
        appender.stdin.flush()
        wait_until(lambda: cluster.get_report("stat", "/file")["size"] == MIB)
        kill_nodes(cluster)
        appender.kill()
    cluster.run_command("audit", "--allow-open", node.data_directory)
    # The power cut has spared a data sector of the next record, but not its header.
    with open(find_open_replica(), "ab") as file:
        file.write(bytes(4096) + generate_bytes(4096))

    result = cluster.try_command("audit", "--allow-open", node.data_directory)

    check_promise(result.returncode == 0, result.stderr.decode())


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_trusted_legacy_replica_of_another_cluster_is_refused(cluster,
                                                              second_cluster):  # noqa: F811
    """Not strict, because the read can precede the discovery of the replicas."""
    read_from_damaged_foreign_files(cluster, second_cluster, get_release_binary("0.2.0"))
    cluster.stop_nodes()
    for path in cluster.directory.glob("config/master*.toml"):
        path.write_text(f"repair.trust_legacy_replicas = true\n{path.read_text()}")
    start_nodes_except(cluster)

    content = read_prefix(cluster, 1000).stdout

    check_promise(CONTENT.startswith(content), "the read returned the other cluster's bytes")
