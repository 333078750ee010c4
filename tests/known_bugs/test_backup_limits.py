"""Data that only a backup references."""

import time

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import BINARY, MIB
from test_backup_data import seed_older_backup_of_0_2_0, start_selected_nodes
from test_recovery_limits import RELEASED_BINARIES

pytestmark = pytest.mark.known_bug


# Not strict, because it depends on the timing of a background task.
@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_late_chunkservers_of_0_2_0_keep_the_bytes_of_a_later_backup(cluster):
    seed_older_backup_of_0_2_0(cluster)
    start_selected_nodes(cluster, BINARY, cluster.get_nodes(role="chunkserver")[:1])
    cluster.run_command("accept-restore")

    start_selected_nodes(cluster, RELEASED_BINARIES[2], cluster.get_nodes())

    # Correct chunkservers never shorten a replica, so the timeout is no error.
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        lengths = [replica["length"] for _, replica in cluster.audit_disks()]
        check_promise(MIB not in lengths, f"a replica was truncated: lengths={lengths}")
        time.sleep(0.2)
