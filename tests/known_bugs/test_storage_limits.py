"""Replicas and scrubbing, mostly below feature level 3."""

import time

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import BINARY, wait_until
from test_replica_origin import CONTENT
from test_upgrade import get_release_binary

# Not strict, because a stall can change how a file is divided into chunks.
pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=False)]

SCRUB_PERIOD_SECONDS = 20


def test_upgrade_reports_no_overdue_scrub(cluster):
    cluster.program = [get_release_binary("0.2.0")]
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=1MiB",
                        settings={"scrub.period": f"{SCRUB_PERIOD_SECONDS}s",
                                  "disk.bandwidth": "20MB/s", "paxos.snapshot_log_size": "1KiB"})
    start_time = time.monotonic()
    cluster.write_file("/file", 8 * CONTENT)
    # The middle of the second pass. Each takes 80% of the period.
    time.sleep(max(0, start_time + 1.3 * SCRUB_PERIOD_SECONDS - time.monotonic()))
    # Otherwise the new masters would take the times from the log.
    cluster.run_command("background", "--set", "scrub=0%")
    for index in range(20):
        cluster.run_command("mkdir", f"/{index:0250}")

    cluster.stop_nodes()
    cluster.program = [BINARY]
    cluster.start_nodes()

    age = wait_until(lambda: (cluster.get_report("status").get("scrub") or {}).get(
        "oldest_unverified_age_seconds"))
    check_promise(age <= SCRUB_PERIOD_SECONDS, f"oldest_unverified_age_seconds={age}")
