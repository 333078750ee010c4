"""The rebuild of cold chunks runs at the rate of one slow member, although it could leave that
member out.

Promises: I11 (a link far below its rate is left in a time independent of load), CO17 and B7.

Trigger: the server of one member of an RS(12,6) stripe sends 10 Mbit/s, as after a failed link
negotiation, and another rack is lost. Thirteen other members remain, and twelve suffice. `control`
has no slow link. With the argument `standard` the file is not cold, and its repair leaves the slow
source.

Cause: a retry lists all members (chunk_rebuilder.cc, PlanTask), and StripeReader::DecodeRange()
(stripe_reader.cc) takes the first k by index. It skips only a member whose last fetch failed, and a
slow fetch succeeds. The task expires, and the next one selects the same members.
"""

import sys
import time

from followup_harness import (
    IS_CONTROL,
    MIB,
    limit_reply_rate,
    log_message,
    poll_until,
    run_scenario,
    start_cluster,
)

DEAD_TIMEOUT_S = 5


def count_absent_members():
    with start_cluster(
        6,
        4,
        chunk_size="32MiB",
        gc__deletion_delay="1s",
        liveness__dead_timeout=f"{DEAD_TIMEOUT_S}s",
    ) as cluster:
        cluster.write_files("/data", 1, 12 * 32 * MIB)
        if "standard" not in sys.argv:
            cluster.run_command("storage-class", "/data", "cold")
        cluster.wait_for_encoding()
        nodes = cluster.list_nodes()
        extent = min(cluster.get_json("locate", "/data/0"), key=lambda extent: extent["chunk_id"])
        slow_node = cluster.get_node(extent["replicas"][0]["server"])
        lost_rack = max(
            {node["rack"] for node in nodes} - {slow_node["rack"]},
            key=lambda rack: sum(
                len(cluster.list_replica_files(node)) for node in nodes if node["rack"] == rack
            ),
        )
        if not IS_CONTROL:
            limit_reply_rate(slow_node, "10mbit")
        cluster.destroy_nodes([node for node in nodes if node["rack"] == lost_rack])
        start_time = time.monotonic()
        time.sleep(DEAD_TIMEOUT_S + 1)
        for _ in range(3):
            is_repaired = poll_until(
                lambda: cluster.get_status()["chunks"]["under_replicated"] == 0, 20
            )
            status = cluster.get_status()
            log_message(
                f"after {time.monotonic() - start_time:.0f} s:"
                f" {cluster.get_headline()} {status['repair']}"
            )
            if is_repaired:
                break
        return status["chunks"]["under_replicated"]


run_scenario(count_absent_members, "members that are not rebuilt")
