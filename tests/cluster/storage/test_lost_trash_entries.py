"""The removal of a trash entry without data, as docs/recovery.md describes it."""

import json
import re

import pytest

from local_cluster import REPOSITORY


def test_one_trash_entry_of_a_path_is_purged_by_its_id(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.write_file("/file", b"lost")
    for replica_file in cluster.wait_for_sealed_replicas("/file", 0):
        replica_file.unlink()
    cluster.run_command("rm", "/file")
    cluster.write_file("/file", b"intact")
    cluster.run_command("rm", "/file")
    report = json.loads(cluster.try_command("fsck", "--deep", "--json").stdout)
    [trash_id] = [file["trash_id"] for file in report["affected_files"] if file["lost_ranges"]]

    cluster.run_command("undelete", "/file", "--id", trash_id, "--to", "/file.lost")
    cluster.run_command("rm", "-r", "--purge", "/file.lost")

    cluster.run_command("fsck", "--deep")
    cluster.run_command("undelete", "/file")
    assert cluster.read_file("/file") == b"intact"


@pytest.mark.parametrize("removed_path", ["/team/directory", "/team/directory/file"])
def test_documented_commands_purge_an_entry_of_a_team_at_its_quota(cluster, tmp_path, removed_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("team", "add", "team", "--client-config", tmp_path / "team")
    cluster.run_command("team", "quota", "team", "--bytes=100")
    cluster.run_command("mkdir", "/team/directory")
    cluster.write_file("/team/directory/file", bytes(60))
    for replica_file in cluster.wait_for_sealed_replicas("/team/directory/file", 0):
        replica_file.unlink()
    cluster.run_command("rm", "-r", removed_path)
    cluster.write_file("/team/other", bytes(60))
    report = json.loads(cluster.try_command("fsck", "--deep", "--json").stdout)
    [file] = [file for file in report["affected_files"] if file["lost_ranges"]]
    manual = (REPOSITORY / "docs/recovery.md").read_text()

    for command in re.search(r"`(undelete [^`]+)`[^`]+`(rm [^`]+)`", manual).groups():
        command = command.replace("N", str(file["trash_id"])).replace("PATH", file["path"])
        cluster.run_command(*command.split())

    cluster.run_command("fsck", "--deep")
