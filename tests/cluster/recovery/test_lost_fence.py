"""A chunkserver that has lost its fence file cannot exclude a rollback of the masters."""

from pathlib import Path

import pytest

from local_cluster import wait_until
from replica_damage import overwrite_bytes


@pytest.mark.parametrize("damage", ["deleted", "zeroed"])
def test_servers_with_a_lost_fence_confirm_no_master(cluster, damage):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.stop_nodes()
    fence_files = [Path(server.data_directory, "fence")
                   for server in cluster.get_nodes(role="chunkserver")]
    for fence_file in fence_files:
        if damage == "deleted":
            fence_file.unlink()
        else:
            overwrite_bytes(fence_file, 0, bytes(fence_file.stat().st_size))
    # The loss must remain known after the servers have rewritten the files.
    cluster.try_command("cluster", "up", cluster.directory, "--timeout=1s")
    wait_until(lambda: all(path.exists() and any(path.read_bytes()) for path in fence_files))
    cluster.stop_nodes()

    cluster.try_command("cluster", "up", cluster.directory, "--timeout=1s")

    assert "too few chunkservers" in cluster.get_error("mkdir", "/refused", "--timeout=4s",
                                                       exit_status=75)
    cluster.run_command("accept-restore")
    cluster.write_file("/file", b"content")
