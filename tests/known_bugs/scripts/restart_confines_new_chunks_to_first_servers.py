"""After a restart of the cluster, all new chunks keep going to the few servers that registered
first.

Promises: B12 (a mass restart does not starve client requests), B13, and
docs/design/stripe-placement.md (base sets give stripes distinct servers, and a set takes at most
12% of a server's bandwidth).

Trigger: all 420 chunkservers are killed. Three of the 20 racks return first, 800 small files are
uploaded, and the others return. 15 s after all servers are live, 100 new clients append at a
quarter of the uplinks' capacity. The links have a twentieth of the default rates, and chunks 8 MiB.
`control` uploads the files only after all servers are live.

Cause: ActiveCopysets::TryEntry (src/master/control/placement/active_copysets.cc:73) fills its sets
from the disks that are writable at the first allocation, and keeps each for 16 GiB. With few
writable disks no sampled copyset is usable, and PlacementPolicy::CompletePlacement
(placement_policy.cc:110) ignores the limit of two sets for each server.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from limits_harness import (
    IS_CONTROL,
    KIB,
    RequestLoad,
    get_percentile,
    log_message,
    run_scenario,
    start_cluster,
    summarize_requests,
    wait_until,
)

CLIENT_COUNT = 100
# An even placement gives a rack 5% of the replicas.
MAX_RACK_PERCENT = 12


def upload_files(cluster):
    with ThreadPoolExecutor(8) as executor:
        list(
            executor.map(
                lambda index: cluster.run_command(
                    "put", "-p", "-", f"/small/{index}", stdin=bytes(70 * KIB)
                ),
                range(800),
            )
        )


def measure_scenario():
    with start_cluster(20, 21, link_rates=(6.25e6, 62.5e6), chunk__size="8MiB") as cluster:
        cluster.kill_nodes(cluster.servers)
        wait_until(
            lambda: cluster.get_status()["chunkservers"]["live"] == 0,
            30,
            "silence of all chunkservers",
        )
        cluster.start_nodes(cluster.list_servers(range(3)))
        time.sleep(4)
        if not IS_CONTROL:
            upload_files(cluster)
        cluster.start_nodes(cluster.list_servers(range(3, 20)))
        cluster.wait_for_servers()
        log_message("all chunkservers are live again")
        if IS_CONTROL:
            upload_files(cluster)
        time.sleep(15)

        load = RequestLoad(cluster, CLIENT_COUNT, 100e6, 256 * KIB, read_fraction=0)
        time.sleep(15)
        requests = load.collect_requests()
        log_message(summarize_requests(requests))
        chunks = cluster.locate_chunks(f"/appends/{index}" for index in range(CLIENT_COUNT))
        server_counts = collections.Counter(
            server for servers in chunks.values() for server in servers
        )
        rack_counts = collections.Counter(
            cluster.servers[server][0] for server in server_counts.elements()
        )
        percent = 100 * max(rack_counts.values()) // rack_counts.total()
        p99 = get_percentile(
            [request.latency for request in requests if request.outcome == "ok"], 99
        )
        refused_count = sum(request.outcome != "ok" for request in requests)
        return (
            percent > MAX_RACK_PERCENT,
            (
                f"{len(chunks)} new chunks are on {len(server_counts)} of 420 servers in"
                f" {len(rack_counts)} of 20 racks; append p99 {p99:.2f} s, {refused_count} of"
                f" {len(requests)} refused; one rack has {percent}% of the replicas (expected at"
                f" most {MAX_RACK_PERCENT}%)"
            ),
        )


run_scenario(measure_scenario)
