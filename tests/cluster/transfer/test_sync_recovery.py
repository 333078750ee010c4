"""`rackfs sync` across restores of the masters, a failover and a failback."""

import re
import shlex

import pytest

from local_cluster import KIB, REPOSITORY, CommandLine, generate_bytes
from mirrors import SMALL_CLUSTER_OPTIONS, Mirror
from test_master_recovery import empty_data_directories


@pytest.fixture
def mirror(cluster, second_cluster):
    for site in (cluster, second_cluster):
        site.start_nodes(*SMALL_CLUSTER_OPTIONS)
        site.run_command("team", "add", "video", "--client-config", site.directory / "video.toml")
    return Mirror(cluster, "/video", second_cluster, "/video")


def run_backup_command(cluster, action):
    cluster.run_command("master-state", action, cluster.directory.with_suffix(".backup"),
                        "--config", cluster.get_nodes(role="master")[0].config_file)


def restore_backup(cluster, *accept_options):
    cluster.stop_nodes()
    empty_data_directories(cluster.get_nodes(role="master"))
    run_backup_command(cluster, "restore")
    assert "accept-restore" in cluster.get_error("cluster", "up", cluster.directory)
    cluster.run_command("accept-restore", *accept_options)
    cluster.start_nodes()


def list_manual_commands():
    """Returns the arguments of the commands in each code block of the manual."""
    blocks = re.findall(r"```sh\n(.*?)```", (REPOSITORY / "docs/mirroring.md").read_text(), re.S)
    return [[shlex.split(line)[1:] for line in block.splitlines()] for block in blocks]


def test_failover_and_failback_of_the_manual(mirror, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "site-a.toml").symlink_to(mirror.source.config_file)
    (tmp_path / "site-b.toml").symlink_to(mirror.destination.config_file)
    synchronize, fail_over, compare, fail_back, resume = list_manual_commands()[:5]

    def run_block(commands):
        return [CommandLine().run_command(*arguments).decode() for arguments in commands]

    names = "appended", "deleted", "directory/inner", "late", "renamed", "replaced", "same"
    mirror.write_source_files({name: generate_bytes(100 * KIB, name) for name in names})
    run_block(synchronize)
    mirror.write_source_files({"late": b"never mirrored"})
    mirror.source.stop_nodes()

    run_block(fail_over)
    failback = Mirror(CommandLine(tmp_path / "video-at-b.toml"), "/video", mirror.source, "/video")
    failback.write_source_files({"new": b"1", "replaced": b"22"})
    for change in (("append", "-", "./appended"), ("rm", "./deleted"),
                   ("mv", "./renamed", "./moved"), ("mv", "./directory", "./archive")):
        failback.change_source(*change, stdin=b"tail")
    mirror.source.start_nodes()
    assert "someone else has written" in mirror.get_error("--delete")

    assert re.findall("conflict +(.*)", run_block(compare)[0]) == ["late"]
    assert "someone else has written /video/late" in failback.get_error("--delete")
    assert failback.list_changes("--delete") == [
        "conflict late", "create archive/", "append appended",
        "rename directory/inner -> archive/inner", "replace late", "rename renamed -> moved",
        "create new", "replace replaced", "delete deleted", "delete directory/"]
    run_block(fail_back)
    failback.change_source("append", "-", "./archive/inner", stdin=b"last")
    assert [output.split(": ")[1] for output in run_block(resume)] == [
        "append 1; 4B copied\n", "no changes; 0B copied\n"]

    mirror.check_equal_trees()
    assert mirror.source.read_file("/video-before-failback/late") == b"never mirrored"
    mirror.write_source_files({"new": b"1"})
    mirror.change_source("append", "-", "./appended", stdin=b"1")
    assert mirror.run_sync("--delete")["copied_bytes"] == 2
    mirror.check_equal_trees()


@pytest.mark.parametrize("recovers_changes", [False, True])
def test_restored_source_stops_the_mirror(mirror, recovers_changes):
    mirror.write_source_files({"log": b"old ", "same": b"1"})
    run_backup_command(mirror.source, "backup")
    mirror.change_source("append", "-", "./log", stdin=b"lost")
    mirror.write_source_files({"new": b"1"})
    mirror.run_sync("--delete")
    destination = mirror.describe_destination()
    restore_backup(mirror.source)

    assert "was restored" in mirror.get_error("--delete")
    assert mirror.describe_destination() == destination
    if recovers_changes:
        mirror.get_reverse_mirror().run_sync("--delete")
        assert mirror.describe_source() == destination
    else:
        # The id and the rewrite version are those of the copy, but the prefix differs.
        mirror.change_source("append", "-", "./log", stdin=b"other bytes")
        assert mirror.list_changes("--delete") == ["replace log", "delete new"]
        mirror.run_sync("--delete", "--accept-restore")
        assert mirror.list_trashed_paths() == ["log", "new"]
    assert mirror.run_sync("--delete")["changes"] == {}
    mirror.check_equal_trees()


def test_restore_also_stops_a_mirror_of_a_parent_or_a_subdirectory(mirror):
    def select_directory(path):
        return Mirror(mirror.source, path, mirror.destination, path)

    mirror.write_source_files({f"a/b/{name}": b"old" for name in "123"})
    run_backup_command(mirror.source, "backup")
    mirror.write_source_files({"a/b/1": b"new"})
    select_directory("/video/a").run_sync()
    restore_backup(mirror.source)

    for path in ("/video", "/video/a/b"):
        assert "was restored" in select_directory(path).get_error()
    assert mirror.destination.read_file("/video/a/b/1") == b"new"


def test_failback_after_a_second_restore_keeps_the_files_of_the_later_backup(mirror):
    source, failback = mirror.source, mirror.get_reverse_mirror()
    backup, older_backup, later_backup = (source.directory.with_suffix(suffix)
                                          for suffix in (".backup", ".older", ".later"))
    mirror.write_source_files({"index": b"1"})
    run_backup_command(source, "backup")
    backup.rename(older_backup)
    mirror.run_sync("--delete")
    mirror.write_source_files({"late": b"never mirrored"})
    run_backup_command(source, "backup")
    backup.rename(later_backup)
    older_backup.rename(backup)
    restore_backup(source, "--discard-later-backup")
    failback.run_sync("--delete")
    mirror.run_sync("--delete")
    later_backup.rename(backup)
    restore_backup(source)

    assert "someone else has written /video/late" in failback.get_error("--delete")


def test_failback_keeps_the_storage_rule_of_a_renamed_directory(cluster, second_cluster):
    cluster.start_nodes("--racks=7", "--chunkservers-per-rack=2")
    second_cluster.start_nodes(*SMALL_CLUSTER_OPTIONS)
    cluster.run_command("mkdir", "/video")
    mirror = Mirror(cluster, "/video", second_cluster, "/video")
    mirror.write_source_files({"masters/1": b"1"})
    mirror.change_source("storage-class", "./masters", "cold", "--after=1h")
    mirror.run_sync("--delete")
    mirror.change_destination("mv", "./masters", "./archive")
    mirror.get_reverse_mirror().run_sync("--delete")

    assert cluster.run_command("storage-class", "/video/archive").startswith(b"cold after 1h")


def test_restored_destination_receives_the_lost_changes_again(mirror):
    mirror.write_source_files({"deleted": b"1", "same": b"1"})
    mirror.run_sync("--delete")
    run_backup_command(mirror.destination, "backup")
    mirror.write_source_files({"new": b"22"})
    mirror.change_source("rm", "./deleted")
    mirror.run_sync("--delete")
    restore_backup(mirror.destination)

    assert mirror.run_sync("--delete")["copied_bytes"] == 2
    mirror.check_equal_trees()
