"""One background copy at 1% of its rate slows the clients of every server, if racks have many
servers for their uplink.

Promises: B14, O9 and docs/flow-control.md, "Links" (clients can use idle bandwidth during a
repair).

Trigger: four racks of 60 servers with links of 40 MB/s behind uplinks of 60 MB/s. 24 clients offer
requests of 4 MiB, 70% reads, at three quarters of the uplinks' capacity, first alone and then
beside the drain of one server at `rebalance=1%`. `control` drains nothing. `reference` has the
drain and the brief's rates for each server (3:1 instead of 40:1), and holds.

Cause: any logged copy announces a repair to every server
(src/master/control/liveness/server_monitor.cc:128). Three retransmissions then limit that server's
streams for 30 s to a window of 8 ms of 65% of its equal share of the uplink, here 8 KiB
(src/chunkserver/client_traffic_limiter.cc:235 and 259), whether or not a copy crosses its links.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from limits_harness import (
    IS_CONTROL,
    MIB,
    RequestLoad,
    get_percentile,
    log_message,
    run_scenario,
    start_cluster,
    summarize_requests,
)

SERVERS_PER_RACK, HOST_RATE, RACK_RATE = (
    (2, 125e6, 83e6) if "reference" in sys.argv[1:] else (60, 40e6, 60e6)
)
# A byte of the load leaves a rack 1.3 times.
LOAD_RATE = 0.75 * 4 * 0.95 * RACK_RATE / 1.3
MAX_RATIO = 1.8


def measure_append_p90(cluster, paths, label):
    load = RequestLoad(cluster, 24, LOAD_RATE, 4 * MIB, 0.7, 16 * MIB, paths)
    time.sleep(35)
    requests = load.collect_requests()
    log_message(
        f"{label}:"
        f" running_tasks={cluster.get_status()['repair']['running_tasks']}"
        f" {summarize_requests(requests)}"
    )
    cluster.run_command("rm", "-r", "--purge", "/appends")
    return get_percentile(
        [
            request.latency
            for request in requests
            if (request.kind, request.outcome) == ("append", "ok")
        ],
        90,
    )


def measure_scenario():
    with start_cluster(
        4,
        SERVERS_PER_RACK,
        link_rates=(HOST_RATE, RACK_RATE),
        chunk__size="16MiB",
        parity__enable=False,
        chunkserver__cache_size="0B",
        gc__deletion_delay="1s",
    ) as cluster:
        paths = [f"/file{index}" for index in range(40)]
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(lambda path: cluster.write_file(path, 16 * MIB), paths))
        idle_p90 = measure_append_p90(cluster, paths, "alone")
        cluster.run_command("background", "--set", "rebalance=1%")
        if not IS_CONTROL:
            cluster.try_command(
                "drain", next(iter(cluster.locate_chunks(paths[:1]).values()))[0], "--timeout=1s"
            )
        time.sleep(2)
        drain_p90 = measure_append_p90(cluster, paths, "beside the drain")
        return (
            drain_p90 > MAX_RATIO * idle_p90,
            (
                f"append p90 {idle_p90:.2f} s alone and {drain_p90:.2f} s beside the drain"
                f" (expected at most {MAX_RATIO} times as long)"
            ),
        )


run_scenario(measure_scenario)
