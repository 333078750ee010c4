"""`fsck` succeeds only if it has checked the trash and the uploads of its path."""

import subprocess

from local_cluster import MIB, generate_bytes, wait_until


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
