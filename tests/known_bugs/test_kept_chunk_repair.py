"""Below feature level 3, the chunks that are kept for an absent master are not repaired."""

import time

import pytest

from broken_promise import BrokenPromiseError
from local_cluster import MIB, generate_bytes, wait_until
from replica_damage import overwrite_bytes
from test_recovery_limits import (check_content, get_chunk_ids, kill_nodes, recover_from_survivor,
                                  start_upgraded_cluster)

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_chunk_that_is_kept_for_a_master_at_level_1_is_repaired(cluster):
    start_upgraded_cluster(cluster, feature_level=1)
    content = generate_bytes(MIB)
    size = MIB * 3 // 4
    cluster.write_file("/file", content)
    cluster.run_command("truncate", "/file", f"--size={size}")
    chunk_ids = get_chunk_ids(cluster, "/file")
    replica_files = cluster.wait_for_sealed_replicas("/file", 0)
    leader = cluster.get_leader()
    survivor = next(node for node in cluster.get_nodes(role="master") if node.name != leader.name)
    kill_nodes(cluster, name=survivor.name)
    # Only damage starts a compaction while a master is down.
    for replica_file in replica_files:
        overwrite_bytes(replica_file, replica_file.read_bytes().index(content[-32:]), bytes(32))
    wait_until(lambda: get_chunk_ids(cluster, "/file") != chunk_ids)
    for replica_file in replica_files[:-1]:
        replica_file.unlink(missing_ok=True)
        # Exceeds scrub.period.
        time.sleep(6)
    replica_files[-1].unlink(missing_ok=True)

    recover_from_survivor(cluster, survivor)

    check_content(cluster, "/file", content[:size])
