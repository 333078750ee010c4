"""A chunkserver that has lost its fence file cannot exclude a rollback of the masters."""

from pathlib import Path

import pytest

from local_cluster import BINARY, wait_until
from replica_damage import overwrite_bytes
from test_backup_data import TOPOLOGY, start_selected_nodes
from test_upgrade import get_release_binary


@pytest.mark.upgrade
@pytest.mark.parametrize("damage", ["deleted", "zeroed"])
def test_server_with_a_lost_fence_confirms_no_master_at_level_2(cluster, damage):
    cluster.program = [get_release_binary("0.2.0")]
    cluster.start_nodes(*TOPOLOGY)
    cluster.stop_nodes()
    server = cluster.get_nodes(role="chunkserver")[0]
    fence_file = Path(server.data_directory, "fence")
    if damage == "deleted":
        fence_file.unlink()
    else:
        overwrite_bytes(fence_file, 0, bytes(fence_file.stat().st_size))
    # The loss must remain known after the server has rewritten the file.
    start_selected_nodes(cluster, BINARY, [server, *cluster.get_nodes(role="master")])
    wait_until(lambda: fence_file.exists() and any(fence_file.read_bytes()))
    cluster.stop_nodes()

    start_selected_nodes(cluster, BINARY, [server, *cluster.get_nodes(role="master")])

    assert cluster.try_command("mkdir", "/refused", "--timeout=2s").returncode != 0
    cluster.start_nodes()
    cluster.write_file("/file", b"content")
