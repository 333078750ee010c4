"""Backup, restore and replacement of masters."""

import shutil
from pathlib import Path

from local_cluster import MIB, CommandLine, generate_bytes, wait_until
from workload import Workload

CONTENT = generate_bytes(3 * MIB)


def empty_data_directories(nodes):
    for node in nodes:
        shutil.rmtree(node.data_directory)
        Path(node.data_directory).mkdir()


def start_restored_cluster(cluster):
    assert "accept-restore" in cluster.get_error("cluster", "up", cluster.directory)
    cluster.run_command("accept-restore")
    cluster.start_nodes()


def test_restored_backup_serves_old_files_and_keeps_newer_replicas(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=1MiB",
                        settings={"gc.deletion_delay": "100ms"})
    masters = cluster.get_nodes(role="master")
    master_config = ("--config", masters[0].config_file)
    cluster.write_file("/old", CONTENT)
    cluster.run_command("master-state", "backup", tmp_path / "backup", *master_config)
    cluster.write_file("/newer", CONTENT[::-1])
    newer_chunk_ids = {extent["chunk_id"] for extent in cluster.get_report("locate", "/newer")}
    cluster.get_error("master-state", "restore", tmp_path / "backup", *master_config)
    cluster.stop_nodes()
    empty_data_directories(masters)

    cluster.run_command("master-state", "restore", tmp_path / "backup", *master_config)
    start_restored_cluster(cluster)

    assert cluster.list_names("/") == ["old"]
    assert cluster.read_file("/old") == CONTENT
    # The deletion of these replicas shows that garbage collection has run since the restore.
    cluster.write_file("/temporary", CONTENT)
    [chunk_id, *_] = [extent["chunk_id"] for extent in cluster.get_report("locate", "/temporary")]
    cluster.run_command("rm", "--purge", "/temporary")
    wait_until(lambda: all(replica["chunk_id"] != chunk_id for _, replica in cluster.audit_disks()))
    assert (sum(replica["chunk_id"] in newer_chunk_ids for _, replica in cluster.audit_disks())
            == 3 * len(newer_chunk_ids))


def test_keys_that_are_created_after_a_recovery_have_their_rights(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    survivor, *others = cluster.get_nodes(role="master")
    cluster.stop_nodes()
    empty_data_directories(others)
    cluster.run_command("master-state", "recover", "--uncommitted=keep",
                        "--config", survivor.config_file)
    start_restored_cluster(cluster)

    cluster.run_command("team", "add", "team", "--client-config", tmp_path / "writer")
    cluster.run_command("team", "key", "create", "team", "--read-only",
                        "--client-config", tmp_path / "reader")

    CommandLine(tmp_path / "writer").write_file("/team/file", b"content")
    assert "read-only" in CommandLine(tmp_path / "reader").get_error("mkdir", "/team/directory")


def test_replace_master_refuses_an_unknown_old_name(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    member = cluster.get_nodes(role="master")[0]

    error = cluster.get_error("replace-master", "misspelt", member.name,
                              "--address", member.address, "--rack", member.rack)

    assert "not a member: name=misspelt" in error


def test_master_with_a_large_state_restarts_to_load_a_fetched_snapshot(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1",
                        settings={"metadata.budget": "1MiB", "paxos.snapshot_log_size": "64KiB"})
    for index in range(50):
        cluster.run_command("mkdir", f"/{index}")
        cluster.run_command("attributes", f"/{index}", "--set", "tag=" + "v" * 7000)
    leader = cluster.get_leader()
    follower = next(node for node in cluster.get_nodes(role="master") if node.name != leader.name)

    with cluster.pause_nodes(name=follower.name):
        wait_until(lambda: not all(master["is_reachable"]
                                   for master in cluster.get_report("status")["masters"]))
        # Each backup forces a snapshot, after which the leader discards older log entries.
        for _ in range(2):
            for index in range(20):
                cluster.run_command("attributes", "/0", "--set", f"tag={index}" + "v" * 7000)
            cluster.run_command("master-state", "backup", tmp_path / "backup",
                                "--config", leader.config_file)

    wait_until(lambda: "restarting to load" in cluster.format_logs(line_count=1000))
    cluster.run_command("wait-healthy", "--allow-write-outage")
    assert cluster.get_nodes(name=follower.name)[0].pid == follower.pid
    cluster.signal_nodes(name=leader.name)
    assert len(cluster.list_names("/")) == 50


def test_emptied_masters_with_a_longer_log_do_not_replace_the_backup(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    backup_command = ("master-state", "backup", tmp_path / "backup",
                      "--config", cluster.get_nodes(role="master")[0].config_file)
    cluster.run_command(*backup_command)
    content = (tmp_path / "backup").read_bytes()
    cluster.stop_nodes()
    empty_data_directories(cluster.get_nodes())
    cluster.start_nodes()
    for index in range(40):
        cluster.run_command("mkdir", f"/{index}")

    assert "holds state that the masters lack" in cluster.get_error(*backup_command)

    assert (tmp_path / "backup").read_bytes() == content


def test_restored_backup_serves_a_file_that_was_compacted_after_it(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=1MiB",
                        settings={"gc.deletion_delay": "100ms", "compaction.interval": "200ms"})
    masters = cluster.get_nodes(role="master")
    master_config = ("--config", masters[0].config_file)

    def get_chunk_id(path):
        return cluster.get_report("locate", path)[0]["chunk_id"]

    cluster.run_command("background", "--set", "rebalance=0%")
    records = [b"%02d" % index for index in range(40)]
    for record in records:
        cluster.run_command("append", "--record", "-", "/log", stdin=record)
    original_chunk_id = get_chunk_id("/log")
    cluster.run_command("master-state", "backup", tmp_path / "backup", *master_config)
    cluster.run_command("background", "--set", "rebalance=100%")
    wait_until(lambda: get_chunk_id("/log") != original_chunk_id)
    # The deletion of these replicas shows that garbage collection has run since the compaction.
    cluster.write_file("/temporary", CONTENT)
    chunk_id = get_chunk_id("/temporary")
    cluster.run_command("rm", "--purge", "/temporary")
    wait_until(lambda: all(replica["chunk_id"] != chunk_id for _, replica in cluster.audit_disks()))
    cluster.stop_nodes()
    empty_data_directories(masters)

    cluster.run_command("master-state", "restore", tmp_path / "backup", *master_config)
    start_restored_cluster(cluster)

    assert cluster.read_file("/log") == b"".join(records)


def test_one_surviving_master_recovers_cluster(cluster):
    cluster.start_nodes("--chunkservers-per-rack=1")
    cluster.write_file("/file", CONTENT)
    survivor = cluster.get_leader()
    cluster.stop_nodes()
    empty_data_directories(node for node in cluster.get_nodes(role="master")
                           if node.name != survivor.name)

    state = cluster.get_report("master-state", "inspect", "--config", survivor.config_file)
    cluster.run_command("master-state", "recover", "--uncommitted=keep",
                        "--config", survivor.config_file)
    start_restored_cluster(cluster)

    assert state["last_log_index"] > 0 and not state["is_damaged"]
    assert cluster.read_file("/file") == CONTENT
    cluster.write_file("/after", CONTENT)


def test_master_is_replaced_under_load(cluster):
    cluster.start_nodes("--chunkservers-per-rack=1", "--chunk-size=1MiB")
    old = cluster.get_leader()
    # No other socket can take the old master's port on another loopback address.
    address = old.address.replace("127.0.0.1", "127.0.0.2")
    identity, separator, rest = Path(old.config_file).read_text().partition("masters = [")
    identity = identity.replace(f'http_address = "{old.http_address}"', "")
    (cluster.directory / "config/new.toml").write_text(
        identity.replace(old.name, "new").replace(old.address, address) + separator + rest)
    cluster.try_command("cluster", "up", cluster.directory, "--timeout=1s")

    with Workload(cluster) as workload:
        workload.wait_for_steps(3)
        cluster.run_command("replace-master", old.name, "new", "--address", address,
                            "--rack", old.rack)
        cluster.signal_nodes(name=old.name)
        workload.wait_for_steps(5)

    workload.verify_results()
    masters = cluster.get_report("status")["masters"]
    assert [master["name"] for master in masters if master["rack"] == old.rack] == ["new"]
    assert all(master["is_recovered"] for master in masters)
