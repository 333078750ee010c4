"""After its readers have read the header of a large file together, their other reads stay on the
cache servers and are refused.

Promises: B13, A1 and B10 (refusals only for an excess), H6 (a redirected reader returns to the
replicas).

Trigger: eight clients read uniformly random ranges of 4 MiB of one file of 2 GiB, at 55% of the
uplinks' capacity. After 10 s, each reads the file's first 64 MiB once. Each of the 12 servers has
the brief's rates: a link of 1 Gbit/s and a thirtieth of 10 Gbit/s of its uplink. All settings have
their defaults. `control` reads no header.

Cause: three reads of one block make a chunk popular (src/chunkserver/cache/demand_tracker.cc:30).
One redirect sends all of that client's reads of the whole file to the cache servers, and any cache
hit renews that (src/client/read/cache_reader.cc:118). The file exceeds the caches, so most reads
cross two more uplinks. A cache server is paced at its share of the uplink, less twice its other
traffic (src/chunkserver/cache/cache_service.cc:96), which includes the fetches of the other cache
servers.
"""

import time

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

PART_COUNT = 8
PART_BYTES = 256 * MIB
MAX_P99_S = 1


def measure_scenario():
    with start_cluster(4, 3, link_rates=(125e6, 125e6)) as cluster:
        cluster.write_file_in_parts("/large", PART_COUNT, PART_BYTES)
        load = RequestLoad(cluster, 8, 260e6, 4 * MIB, 1, PART_COUNT * PART_BYTES, ["/large"])
        time.sleep(10)
        header_time = time.time()
        if not IS_CONTROL:
            load.read_header()
        time.sleep(60)
        requests = [request for request in load.collect_requests() if request.kind == "read"]
        for start_s in range(-20, 60, 20):
            log_message(
                f"from {start_s} s: "
                + summarize_requests(
                    [
                        request
                        for request in requests
                        if 0 <= request.start_time - header_time - start_s < 20
                    ]
                )
            )
        log_message(cluster.sum_metrics(cluster.servers, "cache_hit_bytes"))
        late_requests = [request for request in requests if request.start_time > header_time + 20]
        p99 = get_percentile(
            [request.latency for request in late_requests if request.outcome == "ok"], 99
        )
        refused_count = sum(request.outcome != "ok" for request in late_requests)
        return (
            p99 > MAX_P99_S or 50 * refused_count > len(late_requests),
            (
                f"20 to 60 s after the header: {refused_count} of {len(late_requests)} reads"
                f" refused, p99 {p99:.2f} s (expected at most 2% and {MAX_P99_S} s)"
            ),
        )


run_scenario(measure_scenario)
