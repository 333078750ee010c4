"""`fsck` succeeds only if it has checked the trash and the uploads of its path."""

import json
import subprocess

from local_cluster import MIB, generate_bytes, wait_until
from monitoring import get_metrics


def test_upload_to_an_absent_path_is_checked(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=1MiB")
    cluster.write_file("/file", b"")
    cluster.run_command("rm", "/file")

    with cluster.start_command("put", "-", "/file", stdin=subprocess.PIPE) as upload:
        upload.stdin.write(generate_bytes(20 * MIB))
        wait_until(lambda: cluster.get_report("uploads", "list"))

        assert cluster.get_report("fsck", "/file")["checked_files"] == 2
        cluster.run_command("trash", "purge", "/file")
        assert cluster.get_report("fsck", "/file")["checked_files"] == 1
        assert "no such file" in cluster.get_error("fsck", "/fil")


def test_check_by_a_grantee_is_incomplete_beside_a_hidden_upload(add_team):
    owner_name, owner = add_team()
    reader_name, reader = add_team()
    owner.run_command("team", "grant", owner_name, reader_name, "read")
    directory = f"/{owner_name}"
    owner.write_file(f"{directory}/file", b"content")
    assert reader.get_report("fsck", directory)["is_complete"]

    with owner.start_command("put", "-", f"{directory}/new", stdin=subprocess.PIPE) as upload:
        upload.stdin.write(generate_bytes(20 * MIB))
        wait_until(lambda: owner.get_report("uploads", "list"))

        for path in "/", directory:
            result = reader.try_command("fsck", "--json", path)

            report = json.loads(result.stdout)
            assert result.returncode == 1 and not report["is_complete"]
            assert report["checked_files"] == 1
        assert reader.get_report("fsck", f"/{reader_name}")["is_complete"]
        assert owner.get_report("fsck", directory)["checked_files"] == 2


def test_check_of_the_root_covers_the_trash_of_a_grantor(add_team):
    owner_name, owner = add_team()
    reader_name, reader = add_team()
    owner.run_command("team", "grant", owner_name, reader_name, "read")
    owner.write_file(f"/{owner_name}/file", b"content")
    owner.run_command("rm", f"/{owner_name}/file")

    assert reader.get_report("fsck")["checked_files"] == 1


def test_intact_files_need_no_lookup_and_each_is_counted_on_shortened_pages(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.write_file("/part", b"content")
    # The extents of 100 such files exceed what the masters check for one page.
    cluster.run_command("concat", *["/part"] * 100, "/file")
    cluster.run_command("mkdir", "/tree")
    for index in range(100):
        cluster.run_command("snapshot", "/file", f"/tree/{index}")
    for index in range(4):
        cluster.run_command("snapshot", "/tree", "/copy")
        cluster.run_command("mv", "/copy", f"/tree/copy{index}")
    addresses = [node.http_address for node in cluster.get_nodes(role="master")]

    def count_transferred_bytes():
        return sum(get_metrics(address)["rackfs_rpc_transferred_bytes_total"]
                   for address in addresses)

    initial_bytes = count_transferred_bytes()
    report = cluster.get_report("fsck", "/tree")

    assert count_transferred_bytes() - initial_bytes < 1600 * 500
    assert report["checked_files"] == 1600 and report["affected_files"] == []
    assert report["checked_bytes"] == report["bytes_without_parity"] == 1600 * 100 * len("content")
