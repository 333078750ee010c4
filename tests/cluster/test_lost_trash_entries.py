"""The removal of a trash entry without data, as docs/operations.md describes it."""

import json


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
