"""Behind oversubscribed uplinks, the cache makes reads of a popular file many times slower, and
gets them refused.

Promises: H3 and H5 (the limits are parts of a server's link), A1 and B10 (refusals only for an
excess).

Trigger: three racks of 60 servers with links of 40 MB/s behind uplinks of 60 MB/s. 24 clients read
random ranges of 4 MiB of one file of 96 MiB at 100 MB/s, which is 58% of the uplinks' capacity.
`control` sets chunkserver.cache_size=0B.

Cause: CacheService gets the uplink's bandwidth divided by the rack's servers as its link rate
(src/chunkserver/chunkserver.cc:96), and enforces it even while the rack is idle. A replica
redirects above a quarter of that, serves cache servers at 0.47 of it, and a cache server sends at
most 0.94 of it (src/chunkserver/cache/cache_service.cc:67 and 96 to 104). Here that rate is 1 MB/s.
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

MAX_P99_S = 2.5


def measure_scenario():
    settings = {"chunkserver__cache_size": "0B"} if IS_CONTROL else {}
    with start_cluster(3, 60, link_rates=(40e6, 60e6), chunk__size="16MiB", **settings) as cluster:
        cluster.write_file("/popular", 96 * MIB)
        load = RequestLoad(cluster, 24, 100e6, 4 * MIB, 1, 96 * MIB, ["/popular"])
        time.sleep(25)
        requests = load.collect_requests()
        log_message(summarize_requests(requests))
        p99 = get_percentile(
            [request.latency for request in requests if request.outcome == "ok"], 99
        )
        refused_count = sum(request.outcome != "ok" for request in requests)
        return (
            p99 > MAX_P99_S or 20 * refused_count > len(requests),
            (
                f"{refused_count} of {len(requests)} reads refused, p99 {p99:.2f} s (expected at"
                f" most 5% and {MAX_P99_S} s)"
            ),
        )


run_scenario(measure_scenario)
