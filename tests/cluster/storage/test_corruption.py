"""Bit flips in the replica files of a running cluster."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from local_cluster import (BLOCK_BYTES, COMMAND_TIMEOUT_SECONDS, MIB, RETRYABLE_EXIT_STATUS,
                           generate_bytes, wait_until)
from replica_damage import SECTOR_BYTES
from traced_commands import TracedCommands

CONTENT = generate_bytes(3 * MIB)
DAMAGED_OFFSET = MIB + 5 * BLOCK_BYTES + 100


@pytest.fixture
def replica_files(cluster):
    """Stores /file, and returns the three files that hold its byte DAMAGED_OFFSET."""
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=1MiB")
    cluster.write_file("/file", CONTENT)
    return cluster.wait_for_sealed_replicas("/file", DAMAGED_OFFSET)


def flip_bit(replica_file, file_offset):
    """Flips one bit of the byte that `replica_file` stores for `file_offset` of CONTENT."""
    with open(replica_file, "r+b", buffering=0) as file:
        file.seek(file.read().index(CONTENT[file_offset:file_offset + 32]))
        file.write(bytes([CONTENT[file_offset] ^ 1]))
        os.fsync(file.fileno())


@pytest.mark.parametrize("intact_index", range(3))
def test_read_is_correct_with_two_damaged_replicas(cluster, replica_files, intact_index):
    for replica_file in set(replica_files) - {replica_files[intact_index]}:
        flip_bit(replica_file, DAMAGED_OFFSET)

    for _ in range(5):
        assert cluster.read_file("/file") == CONTENT


def test_concatenation_of_unnoticed_damage_replaces_nothing(cluster, replica_files):
    cluster.write_file("/destination", b"readable")
    for replica_file in replica_files:
        flip_bit(replica_file, DAMAGED_OFFSET)

    assert "cannot read the source" in cluster.get_error("concat", "--overwrite", "/file",
                                                         "/destination")
    assert cluster.read_file("/destination") == b"readable"


def test_replicas_damaged_in_different_blocks_are_read_and_repaired(cluster, replica_files):
    for index, replica_file in enumerate(replica_files):
        flip_bit(replica_file, DAMAGED_OFFSET + index * BLOCK_BYTES)
    assert len(cluster.find_underreplicated_chunks(["/file"])) == 1

    assert cluster.read_file("/file") == CONTENT

    cluster.run_command("fsck", "--deep")
    wait_until(lambda: cluster.find_underreplicated_chunks(["/file"]) == [])


@pytest.mark.parametrize("checked_path", ["/", "/directory"])
def test_fsck_names_lost_file_in_removed_directory(cluster, replica_files, checked_path):
    cluster.run_command("mkdir", "-p", "/directory/child")
    cluster.run_command("mv", "/file", "/directory/child")
    cluster.run_command("rm", "-r", "/directory")
    for replica_file in replica_files:
        flip_bit(replica_file, DAMAGED_OFFSET)

    result = cluster.try_command("fsck", checked_path, "--deep", "--json")

    assert result.returncode == 1
    [file] = json.loads(result.stdout)["affected_files"]
    assert file["path"] == "/directory/child/file"
    cluster.run_command("undelete", "/directory", "--id", file["trash_id"])
    assert isinstance(file["trash_id"], str)
    assert cluster.get_report("stat", "/directory")["file_id"] == file["trash_id"]


def test_block_damaged_in_all_replicas_is_never_output(cluster, replica_files, tmp_path):
    for replica_file in replica_files:
        flip_bit(replica_file, DAMAGED_OFFSET)

    result = cluster.try_command("cat", "/file")

    assert result.returncode == 1
    assert len(result.stdout) <= DAMAGED_OFFSET and CONTENT.startswith(result.stdout)
    assert "fsck" in cluster.get_error("get", "/file", tmp_path / "copy")
    assert list(tmp_path.iterdir()) == [cluster.directory]
    next_offset = DAMAGED_OFFSET + BLOCK_BYTES
    assert cluster.run_command("cat", "/file", "--offset", next_offset) == CONTENT[next_offset:]


def test_fsck_names_file_range_and_disks_of_lost_block(cluster, replica_files):
    cluster.write_file("/intact", b"content")
    for replica_file in replica_files:
        flip_bit(replica_file, DAMAGED_OFFSET)

    result = cluster.try_command("fsck", "--deep", "--json")

    assert result.returncode == 1
    report = json.loads(result.stdout)
    assert (report["checked_files"], report["lost_files"]) == (2, 1)
    [affected_file] = report["affected_files"]
    [lost_range] = affected_file["lost_ranges"]
    assert affected_file["path"] == "/file"
    assert 0 <= DAMAGED_OFFSET - lost_range["offset"] < lost_range["length"] <= BLOCK_BYTES
    assert ({problem["replica"]["disk_path"] for problem in affected_file["problems"]}
            == {node.data_directory for node in cluster.get_nodes(role="chunkserver")})
    assert b"/file: bytes" in cluster.try_command("fsck", "--deep", "/file").stdout
    cluster.run_command("fsck", "--deep", "/intact")


def test_fsck_without_deep_reports_only_the_lost_blocks_of_a_chunk(cluster, replica_files):
    # Compaction would move the intact file to another chunk.
    cluster.run_command("background", "--set", "rebalance=0%")
    cluster.run_command("snapshot", "/file", "/prefix")
    cluster.run_command("truncate", "/prefix", "--size", DAMAGED_OFFSET - 2 * BLOCK_BYTES)
    for replica_file in replica_files:
        flip_bit(replica_file, DAMAGED_OFFSET)
    deep_report = json.loads(cluster.try_command("fsck", "--deep", "--json").stdout)
    wait_until(lambda: cluster.get_report("status")["chunks"]["lost"] == 1)

    report = json.loads(cluster.try_command("fsck", "--json").stdout)

    assert [(file["path"], file["lost_ranges"]) for file in report["affected_files"]] == [
        ("/file", deep_report["affected_files"][0]["lost_ranges"])]
    cluster.run_command("fsck", "/prefix")


# With more files than jobs and queue entries, the error also ends the traversal.
@pytest.mark.parametrize("unreachable_count", [1, 40])
def test_fsck_reports_a_loss_although_other_files_time_out(cluster, tmp_path, unreachable_count):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.write_file("/lost", b"content")
    for replica_file in cluster.wait_for_sealed_replicas("/lost", 0):
        replica_file.unlink()
    cluster.get_error("fsck", "--deep")
    wait_until(lambda: all(replica["state"] == "missing"
                           for replica in cluster.get_report("locate", "/lost")[0]["replicas"]))
    (tmp_path / "tree").mkdir()
    for index in range(unreachable_count):
        (tmp_path / "tree" / str(index)).write_bytes(b"content")
    cluster.run_command("put", "-r", tmp_path / "tree", "/unreachable")

    def check_without_chunkservers(path, timeout):
        # The first two calls start and complete the connection to a master.
        with TracedCommands(cluster, tmp_path / "trace") as commands:
            fsck = commands.start_command(
                ["connect:error=ENETUNREACH:when=3+"], "fsck", path, "--deep", "--json",
                f"--timeout={timeout}", stdout=subprocess.PIPE)
            output, _ = fsck.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
            return fsck.returncode, output

    exit_status, output = check_without_chunkservers("/", "4s")

    assert exit_status == 1
    report = json.loads(output)
    assert (report["lost_files"], report["is_complete"]) == (1, False)
    assert [file["path"] for file in report["affected_files"]] == ["/lost"]
    assert check_without_chunkservers("/unreachable", "1s") == (RETRYABLE_EXIT_STATUS, b"")
    assert json.loads(cluster.try_command("fsck", "--json").stdout)["is_complete"]

    # One file has both kinds of ranges.
    cluster.run_command("append", tmp_path / "tree" / "0", "/lost")
    exit_status, output = check_without_chunkservers("/lost", "4s")

    assert exit_status == 1
    report = json.loads(output)
    assert (report["checked_files"], report["is_complete"]) == (0, False)
    assert report["affected_files"][0]["lost_ranges"] == [{"offset": 0, "length": 7}]


def test_audit_names_damaged_replica_of_stopped_server(cluster, replica_files):
    wait_until(lambda: all(replica["is_sealed"] for _, replica in cluster.audit_disks()))
    cluster.stop_nodes()
    directories = [node.data_directory for node in cluster.get_nodes(role="chunkserver")]
    cluster.run_command("audit", *directories)
    flip_bit(replica_files[0], DAMAGED_OFFSET)

    result = cluster.try_command("audit", *directories)

    assert result.returncode == 1
    assert f"{replica_files[0]}: bytes" in result.stdout.decode()


def test_audit_names_damage_after_an_unreadable_disk(cluster, replica_files, tmp_path):
    cluster.stop_nodes()
    flip_bit(replica_files[0], DAMAGED_OFFSET)

    result = cluster.try_command("audit", tmp_path / "absent", replica_files[0].parents[1])

    assert result.returncode == 1 and b"cannot audit" in result.stderr
    assert f"{replica_files[0]}: bytes" in result.stdout.decode()


def test_audit_reports_an_open_replica_without_its_last_record(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.write_file("/file", b"")
    node = cluster.get_nodes(role="chunkserver")[0]
    file_sizes = []
    with cluster.start_command("write", "--non-atomic", "-", "/file", "--offset=0",
                               stdin=subprocess.PIPE) as appender:
        for size in (MIB, 2 * MIB):
            appender.stdin.write(b"x" * MIB)
            appender.stdin.flush()
            wait_until(lambda: cluster.get_report("stat", "/file")["size"] == size)
            *_, path = sorted(Path(node.data_directory, replica["path"])
                              for holder, replica in cluster.audit_disks() if holder == node)
            file_sizes.append(path.stat().st_size)
        cluster.signal_nodes()
        appender.kill()
    wait_until(lambda: all(node.pid is None for node in cluster.get_nodes()))
    os.truncate(path, file_sizes[0])

    for options in [], ["--json"]:
        assert "cannot verify the length" in cluster.get_error(
            "audit", node.data_directory, *options)
    assert b"fsck --deep" in cluster.run_command("audit", "--allow-open", node.data_directory)
    os.truncate(path, file_sizes[0] - 2 * SECTOR_BYTES)
    error = cluster.get_error("audit", "--allow-open", node.data_directory)
    assert "cannot tell damage from an interrupted append in 1 open replica" in error
