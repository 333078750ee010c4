"""Record appends of 64 MiB that overload the uplinks are hardly ever refused, and their latency
grows without a limit.

Promises: B10 and O1 (fast refusals under overload), A1 (about 0.5 to 1 s of record appends is
admitted), A2, N8.

Trigger: 32 clients append records of 64 MiB, the documented maximum, at 1.5 times the capacity of
the uplinks for 25 s. Each server has the brief's rates: a link of 1 Gbit/s and a thirtieth of 10
Gbit/s of its uplink. All settings have their defaults. `control` offers the same bytes in records
of 4 MiB.

Cause: RequestBacklog (src/chunkserver/service/request_backlog.cc) counts requests instead of bytes,
admits at least 1.75 x 4 writes for each disk (admission_service.cc:16), and forgets a request after
5 s (request_backlog.cc:66). Fewer than seven such records arrive at a disk in 5 s, so the count
never reaches the limit.
"""

import time

from limits_harness import (
    IS_CONTROL,
    MIB,
    RequestLoad,
    log_message,
    run_scenario,
    start_cluster,
    summarize_requests,
)

SERVERS_PER_RACK = 2
RACK_RATE = 1250e6 / 30 * SERVERS_PER_RACK
# docs/flow-control.md allows 3 to 5 s at the start of an overload.
MAX_LATENCY_S = 10


def measure_scenario():
    with start_cluster(3, SERVERS_PER_RACK, link_rates=(125e6, RACK_RATE)) as cluster:
        load = RequestLoad(
            cluster, 32, 1.5 * 0.95 * RACK_RATE, (4 if IS_CONTROL else 64) * MIB, read_fraction=0
        )
        time.sleep(25)
        requests = load.collect_requests()
        log_message(summarize_requests(requests))
        max_latency = max(request.latency for request in requests)
        refused_count = sum(request.outcome == "refused" for request in requests)
        return (
            max_latency > MAX_LATENCY_S,
            (
                f"{refused_count} of {len(requests)} appends refused; longest wait"
                f" {max_latency:.1f} s (expected at most {MAX_LATENCY_S} s)"
            ),
        )


run_scenario(measure_scenario)
