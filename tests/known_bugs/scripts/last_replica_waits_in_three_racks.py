"""A chunk with one reachable replica must be copied after a fifth of the dead timeout.

In three racks of two servers, two servers of a chunk fail. Their racks each keep a writable server.
"""

from core_harness import store_file
from storage_harness import IS_CONTROL, poll_until, run_scenario, start_cluster

DEAD_TIMEOUT_SECONDS = 50


def check_last_replica():
    settings = {"liveness.dead_timeout": f"{DEAD_TIMEOUT_SECONDS}s"}
    with start_cluster(4 if IS_CONTROL else 3, 2, settings=settings) as cluster:
        store_file(cluster, "/file", 1)
        extent = cluster.get_report("locate", "/file")[0]
        for replica in extent["replicas"][:2]:
            cluster.kill_node(replica["server"])
        timeout_seconds = DEAD_TIMEOUT_SECONDS * 4 // 5
        is_copied = poll_until(
            lambda: len(cluster.find_replica_files(extent["chunk_id"])) > 3, timeout_seconds
        )
        writable_count = cluster.get_report("status")["writable_racks"]
        return (
            not is_copied,
            (
                f"copied within {timeout_seconds} s: {bool(is_copied)}; "
                f"writable_racks={writable_count}"
            ),
        )


run_scenario(check_last_replica)
