"""Racks that `drain` calls safe to remove still vote, so the masters do not restart without them.

Promise: P6 (`drain` returns only when removal is safe), P16, and "A cluster thus restarts
unattended" in docs/recovery.md.

Trigger: a hardware refresh. Five of ten racks are drained and switched off. Within the dead
timeout, and before `remove-server`, the masters restart, as after a power cut. `control` leaves one
of the drained racks running.

Cause: IsQuorumVoter() (server_quorum.h) excludes only removed and dead servers. Unconfirmed masters
declare no death and refuse `remove-server`, so the outage lasts until an old rack starts or the
operator passes `--without-quorum`.
"""

import time

from followup_harness import IS_CONTROL, MIB, run_scenario, start_cluster


def count_failed_commands():
    with start_cluster(10, 1, "--masters=5") as cluster:
        contents = cluster.write_files("/data", 1, 4 * MIB)
        masters = cluster.list_nodes("master")
        old_nodes = [
            node
            for node in cluster.list_nodes()
            if node["rack"] not in {master["rack"] for master in masters}
        ]
        for node in old_nodes:
            cluster.log_command("drain", node["rack"])
        cluster.kill_nodes(old_nodes[1:] if IS_CONTROL else old_nodes)
        time.sleep(5)
        cluster.kill_nodes(masters)
        time.sleep(1)
        for master in masters:
            cluster.start_process(master)
        return len(cluster.list_unreadable_files(contents, "30s")) + (
            cluster.log_command("remove-server", old_nodes[-1]["name"], "--timeout=10s") != 0
        )


run_scenario(count_failed_commands, "failed commands")
