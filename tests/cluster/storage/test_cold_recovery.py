"""Cold files across damaged replicas, power cuts, full racks and recoveries of the masters."""

import os
import signal
from collections import Counter
from pathlib import Path

import pytest

from local_cluster import GIB, MIB, CommandLine, generate_bytes, wait_until
from loop_file_system import VolatileFileSystem
from replica_damage import SECTOR_BYTES, overwrite_bytes
from test_backup_data import create_backup, kill_follower, recover_masters, seed_masters
from test_cold_class import wait_for_conversion
from test_cold_faults import list_replicas
from test_server_quorum import roll_back_disks, save_disks, start_nodes_except

TEN_RACKS = ("--racks=10", "--chunkservers-per-rack=2")
DATA_MEMBER_COUNT = 12
MEMBER_COUNT = 18


def start_cluster(cluster, topology=TEN_RACKS, deletion_delay="100ms", settings=None):
    """Returns two standard files, which together fill one stripe of RS(12,6)."""
    cluster.start_nodes(*topology, "--chunk-size=1MiB", settings={
        "gc.deletion_delay": deletion_delay, "liveness.dead_timeout": "5s", **(settings or {})})
    contents = {"/cold/a": generate_bytes(5 * MIB, "a"), "/cold/b": generate_bytes(7 * MIB, "b")}
    cluster.run_command("mkdir", "/cold")
    for path, content in contents.items():
        cluster.write_file(path, content)
    return contents


def wait_for_deletions(cluster):
    wait_for_conversion(cluster)
    wait_until(lambda: cluster.get_report("status")["chunks"]["pending_deletions"] == 0)


def convert_files(cluster):
    cluster.run_command("storage-class", "/cold", "cold")
    wait_for_deletions(cluster)


def wait_for_blocked_reduction(cluster, expected_reason):
    def get_wait_reason():
        cluster.try_command("wait-healthy", "--encoded", "--for=0s", "--timeout=1s")
        return cluster.get_report("status")["cold"]["reduction_wait_reason"]

    cluster.run_command("storage-class", "/cold", "cold")
    wait_until(lambda: expected_reason in get_wait_reason())
    assert cluster.get_report("du", "--stored", "/cold")["cold_bytes"] == 0


def list_replica_files(cluster):
    """Returns (node, chunk id, path) for every replica file."""
    return [(node, path.name.split(".")[0], path) for node in cluster.get_nodes(role="chunkserver")
            for path in Path(node.data_directory).glob("replicas/*")]


def list_chunk_ids(cluster, paths):
    return [extent["chunk_id"] for path in paths for extent in cluster.get_report("locate", path)]


def list_servers(cluster, paths):
    return [replica["server"] for path in paths for replica in list_replicas(cluster, path)]


def restore_backup_without_servers(cluster, server_names):
    lost_nodes = [node for node in cluster.get_nodes() if node.name in server_names]
    seed_masters(cluster, "backup")
    start_nodes_except(cluster, lost_nodes)
    wait_until(lambda: cluster.try_command("accept-restore").returncode == 0)


def wait_for_contents(cluster, contents):
    """After a restore, reads fail until the masters have listed the disks and rebuilt a member."""
    for path, content in contents.items():
        wait_until(lambda: cluster.try_command("cat", path).stdout == content)


def test_only_a_key_with_write_access_sets_the_class(cluster):
    start_cluster(cluster)
    cluster.run_command("team", "add", "owner", "--client-config", cluster.directory / "owner")
    cluster.run_command("team", "add", "other", "--client-config", cluster.directory / "other")
    cluster.run_command("mkdir", "/owner/part")
    for name, option in {"reader": "--read-only", "part": "--path=/owner/part"}.items():
        cluster.run_command("team", "key", "create", "owner", option,
                            "--client-config", cluster.directory / name)
    for name in ("other", "reader", "part"):
        client = CommandLine(cluster.directory / name)
        assert "permission denied" in client.get_error("storage-class", "/owner", "cold")
    CommandLine(cluster.directory / "owner").run_command("storage-class", "/owner", "cold")


def test_reduction_keeps_no_damaged_replica(cluster):
    # A standard stripe can start before the cold one, and its parity would add replica files.
    contents = start_cluster(cluster, settings={"parity.enable": "false"})
    cluster.run_command("background", "--set=scrub=0%")
    create_backup(cluster, "backup")
    wait_for_blocked_reduction(cluster, "backup")
    wait_until(lambda: len(list_replica_files(cluster)) == MEMBER_COUNT + 2 * DATA_MEMBER_COUNT)
    # Damages all parity members, and all but the first replica of each data member.
    data_chunk_ids = set(list_chunk_ids(cluster, contents))
    for _, chunk_id, path in list_replica_files(cluster):
        if chunk_id not in data_chunk_ids:
            overwrite_bytes(path, 2 * SECTOR_BYTES, b"damage")
        data_chunk_ids.discard(chunk_id)

    create_backup(cluster, "backup")
    wait_for_deletions(cluster)

    assert [replica["damaged_ranges"] for _, replica in cluster.audit_disks()] == [
        []] * MEMBER_COUNT
    assert {path: cluster.read_file(path) for path in contents} == contents


def test_trimmed_replicas_replace_more_members_than_parity_can(cluster):
    contents = start_cluster(cluster, deletion_delay="1h")
    cluster.run_command("storage-class", "/cold", "cold")
    wait_for_conversion(cluster)
    kept_replicas = set(zip(list_servers(cluster, contents), list_chunk_ids(cluster, contents),
                            strict=True))
    for node, chunk_id, path in list_replica_files(cluster):
        if (node.name, chunk_id) in kept_replicas:
            path.unlink()

    wait_until(lambda: cluster.try_command("fsck", "--deep").returncode == 0)
    wait_for_contents(cluster, contents)


def test_backup_that_allowed_the_reduction_survives_six_servers(cluster):
    contents = start_cluster(cluster)
    create_backup(cluster, "backup")
    wait_for_blocked_reduction(cluster, "backup")
    create_backup(cluster, "backup")
    wait_for_deletions(cluster)

    restore_backup_without_servers(cluster, list_servers(cluster, contents)[:6])

    wait_for_contents(cluster, contents)


def test_restore_finds_more_moved_members_than_parity_can_decode(cluster):
    contents = start_cluster(cluster, ("--racks=10", "--chunkservers-per-rack=3"))
    convert_files(cluster)
    create_backup(cluster, "backup")
    old_names = list_servers(cluster, contents)
    for name in old_names[:8]:
        cluster.run_command("drain", name)
        cluster.run_command("drain", "--cancel", name)
    wait_for_deletions(cluster)
    new_names = list_servers(cluster, contents)
    assert sum(old != new for old, new in zip(old_names, new_names, strict=True)) > 6

    restore_backup_without_servers(cluster, new_names[:3])

    wait_for_contents(cluster, contents)


@pytest.mark.parametrize("leaves_stripe_first", [False, True])
def test_latest_backup_stays_redundant_after_the_purge_of_other_members(cluster,
                                                                        leaves_stripe_first):
    contents = start_cluster(cluster)
    convert_files(cluster)
    create_backup(cluster, "backup")
    if leaves_stripe_first:
        cluster.run_command("mv", "/cold/b", "/b")
        wait_for_conversion(cluster)
    cluster.run_command("rm", "--purge", "/b" if leaves_stripe_first else "/cold/b")
    wait_for_deletions(cluster)
    assert cluster.get_report("status")["cold"]["overhead_bytes"] == 6 * MIB

    restore_backup_without_servers(cluster, list_servers(cluster, ["/cold/a"]))

    wait_for_contents(cluster, {"/cold/a": contents["/cold/a"]})


def test_master_that_is_down_blocks_the_reduction(cluster):
    contents = start_cluster(cluster)
    survivor = kill_follower(cluster)
    wait_for_blocked_reduction(cluster, "a master is behind")

    recover_masters(cluster, survivor)

    assert cluster.find_underreplicated_chunks(contents) == []


@pytest.mark.root
@pytest.mark.long
def test_drain_into_the_only_writable_rack_keeps_the_rack_limit(cluster, create_file_system):
    file_systems = {rack: create_file_system(cluster.directory / rack, GIB // 2)
                    for rack in (f"rack{number}" for number in range(1, 7))}
    start_cluster(cluster, ("--racks=6", "--chunkservers-per-rack=4"))
    convert_files(cluster)

    def count_members_by_rack():
        return Counter(node.rack for node, _, _ in list_replica_files(cluster))

    [(writable_rack, _), (drained_rack, _)] = count_members_by_rack().most_common(2)
    full_racks = file_systems.keys() - {writable_rack}
    for rack in full_racks:
        file_systems[rack].fill_space()
    wait_until(lambda: b"1 writable rack" in cluster.run_command("status"))

    assert "not safe to remove" in cluster.get_error("drain", drained_rack, "--timeout=3s")

    for rack in full_racks:
        file_systems[rack].release_space()
    cluster.run_command("drain", drained_rack)
    wait_for_deletions(cluster)
    assert max(count_members_by_rack().values()) == 4


@pytest.mark.root
@pytest.mark.long
def test_power_cuts_during_conversions_lose_nothing(cluster, create_file_system):
    file_systems = [create_file_system(cluster.directory / f"rack{number}", 2 * GIB,
                                       VolatileFileSystem) for number in range(1, 11)]
    contents = start_cluster(cluster)

    def cut_power():
        nodes = cluster.get_nodes()
        for file_system in file_systems:
            file_system.cut_power()
        for node in nodes:
            os.kill(node.pid, signal.SIGKILL)
        cluster.stop_nodes()
        for file_system in file_systems:
            file_system.remount_image()

    def has_stripe():
        return cluster.get_report("status")["cold"]["stripes"] > 0

    def is_reduced():
        return len(list_servers(cluster, contents)) == DATA_MEMBER_COUNT

    def cut_power_after_step(is_step_finished):
        def poll_conversion():
            # The command ends the wait for the next survey.
            cluster.try_command("wait-healthy", "--encoded", "--for=0s", "--timeout=100ms")
            return is_step_finished()

        wait_until(poll_conversion)
        cut_power()
        cluster.start_nodes()
        assert {path: cluster.read_file(path) for path in contents} == contents

    outdated_nodes = cluster.get_nodes(rack="rack2", role="chunkserver")[:1]
    cluster.stop_nodes()
    save_disks(outdated_nodes)
    cluster.start_nodes()
    to_cold = [has_stripe, is_reduced]
    to_standard = [lambda: not is_reduced(), lambda: not has_stripe()]
    for storage_class, steps in [("cold", to_cold), ("standard", to_standard), ("cold", to_cold)]:
        cluster.run_command("storage-class", "/cold", storage_class)
        for is_step_finished in steps:
            cut_power_after_step(is_step_finished)

    wait_for_deletions(cluster)
    cut_power()
    roll_back_disks(outdated_nodes)
    start_nodes_except(cluster, cluster.get_nodes(rack="rack1"))
    wait_for_contents(cluster, contents)
