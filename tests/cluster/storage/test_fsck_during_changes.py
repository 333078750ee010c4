"""`fsck` names every lost file, however the namespace changes meanwhile."""

import fcntl
import os
import subprocess

import pytest

from local_cluster import BINARY, COMMAND_TIMEOUT_SECONDS, wait_until
from replica_damage import overwrite_bytes

# The report of these files exceeds the buffers of standard output and the queue of checks.
BULK_DOUBLING_COUNT = 7
BULK_FILE_NAME = "x" * 200
# `fsck` lists this many directories ahead. They sort between /bulk and /temporary.
PADDING_DIRECTORIES = [f"/padding{index}" for index in range(8)]


def create_lost_files(cluster):
    """All files share one lost chunk, so `fsck` names each one that it checks."""
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    for directory in ("/archive", "/bulk", "/temporary", "/trashed", "/video/child",
                      *PADDING_DIRECTORIES):
        cluster.run_command("mkdir", "-p", directory)
    cluster.write_file("/video/child/moved", b"content")
    for path in (f"/bulk/{BULK_FILE_NAME}", "/trashed/moved"):
        cluster.run_command("snapshot", "/video/child/moved", path)
    cluster.run_command("rm", "-r", "/trashed")
    for index in range(BULK_DOUBLING_COUNT):
        cluster.run_command("snapshot", "/bulk", "/copy")
        cluster.run_command("mv", "/copy", f"/bulk/{index}")
    for replica_file in cluster.wait_for_sealed_replicas("/video/child/moved", 0):
        overwrite_bytes(replica_file, replica_file.read_bytes().index(b"content"), b"damaged")
    cluster.program = [BINARY]
    cluster.get_error("fsck", "--deep", "/video")
    wait_until(lambda: b"LOST" in cluster.try_command("fsck", "/video").stdout)


def check_during_change(cluster, change):
    """Runs `change` after the check of /archive, and before that of /temporary and /video."""
    read_end, write_end = os.pipe()
    fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, 1)
    with cluster.start_command("fsck", stdout=write_end, stderr=subprocess.STDOUT) as fsck:
        os.close(write_end)
        with open(read_end, "rb", buffering=0) as pipe:
            output = pipe.read(1)
            cluster.run_command(*change.split())
            output += pipe.readall()
        return fsck.wait(COMMAND_TIMEOUT_SECONDS), output.decode()


@pytest.mark.parametrize("change", ["mv /video/child/moved /archive", "mv /video /archive",
                                    "mv /video /movies", "rm -r /video", "rm -r --purge /temporary",
                                    "undelete /trashed --to /archive/restored"])
def test_every_file_is_checked_once(cluster, change):
    create_lost_files(cluster)

    exit_status, output = check_during_change(cluster, change)

    assert exit_status == 1
    assert f"Checked {2 ** BULK_DOUBLING_COUNT + 2} files" in output
    assert sum("/moved" in line and line.endswith("LOST") for line in output.splitlines()) == 2
