"""After a rack loss, the appends of a team at 1% of its quota fail with a quota error that is not
retryable.

Promises: B2 and M17 (service continues without a rack), B10 and O1 (refusals are retryable), O19.

Trigger: 550 clients of a team with a quota of 10 GiB each append one record of 4 KiB a second,
which works. The chunkservers of one of five racks are then killed. All settings have their
defaults. `control` kills nothing.

Cause: after a failure, each client allocates three spare chunks
(src/client/write/chunk_pool.cc:167), and keeps them. Each counts as 256 MiB against
quota.overhead_allowance (src/metadata/teams/team_table.cc:194), so the clients that come later get
none. A writer waits only for the chunks of its own client (chunk_pool.cc:99).
"""

import time

from limits_harness import (
    IS_CONTROL,
    KIB,
    RequestLoad,
    log_message,
    run_scenario,
    start_cluster,
    summarize_requests,
)

CLIENT_COUNT = 550


def measure_scenario():
    with start_cluster(5, 2) as cluster:
        config_path = cluster.directory / "lab.toml"
        config_path.write_bytes(cluster.run_command("team", "add", "lab", "--client-config=-"))
        config_path.chmod(0o600)
        cluster.run_command("team", "quota", "lab", "--bytes=10GiB")
        load = RequestLoad(
            cluster, CLIENT_COUNT, CLIENT_COUNT * 4 * KIB, 4 * KIB, read_fraction=0, team="lab"
        )
        time.sleep(8)
        status = cluster.get_status()
        fault_time = time.time()
        if not IS_CONTROL:
            cluster.kill_nodes(cluster.list_servers([4]))
        time.sleep(30)
        log_message(
            f"open chunks: {status['chunks']['open']} before,"
            f" {cluster.get_status()['chunks']['open']} after"
        )
        requests = load.collect_requests()
        log_message(summarize_requests(requests))
        failure_times = [
            request.start_time - fault_time for request in requests if request.outcome == "failed"
        ]
        if min(failure_times, default=0) < -3:
            raise RuntimeError("appends failed before the fault")
        return (
            bool(failure_times),
            (
                f"{len(failure_times)} of {len(requests)} appends failed with a final error, the"
                f" last one {max(failure_times, default=0):.0f} s after the fault (expected 0)"
            ),
        )


run_scenario(measure_scenario)
