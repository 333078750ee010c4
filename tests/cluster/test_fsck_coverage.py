"""`fsck` succeeds only if it has checked the trash and the uploads of its path."""

import json
import subprocess

import pytest

from local_cluster import BINARY, MIB, generate_bytes, wait_until
from test_upgrade import get_release_binary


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


@pytest.mark.upgrade
def test_check_under_masters_of_0_1_0_is_incomplete(cluster):
    cluster.program = [get_release_binary("0.1.0")]
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.program = [BINARY]
    cluster.run_command("mkdir", "/directory")
    for path in "/file", "/directory/file":
        cluster.write_file(path, b"content")
    cluster.run_command("rm", "-r", "/directory")

    for path, checked_count in ("/", 1), ("/file", 1), ("/directory", 0):
        result = cluster.try_command("fsck", "--json", path)

        report = json.loads(result.stdout)
        assert result.returncode == 1 and not report["is_complete"]
        assert report["checked_files"] == checked_count
