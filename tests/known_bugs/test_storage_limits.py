"""Replicas and scrubbing, mostly below feature level 3."""

import os
import time

import pytest

from broken_promise import BrokenPromiseError, check_promise
from cluster.conftest import second_cluster  # noqa: F401
from local_cluster import BINARY, KIB, MIB, wait_until
from test_replica_origin import CONTENT, read_from_damaged_foreign_files, write_sealed_file
from test_upgrade import get_release_binary

# Not strict, because a stall can change how a file is divided into chunks.
pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=False)]

SALVAGE_TIMEOUT_SECONDS = 20
SCRUB_PERIOD_SECONDS = 20


def test_range_read_at_level_2_refuses_a_damaged_file_of_another_cluster(
        cluster, second_cluster):  # noqa: F811
    binary = get_release_binary("0.2.0")
    content = read_from_damaged_foreign_files(cluster, second_cluster, binary)
    # The masters now list no good replica.
    wait_until(lambda: cluster.get_report("status")["chunks"]["unavailable"] > 0)
    content += cluster.try_command("cat", "/file", "--length=1000", "--timeout=10s").stdout

    check_promise(not content, "cat returns the bytes of another cluster")


def test_truncated_replica_at_level_2_is_salvaged(cluster):
    path, *other_paths = write_sealed_file(cluster, CONTENT, get_release_binary("0.2.0"))
    for other_path in other_paths:
        other_path.unlink()
    os.truncate(path, MIB)
    # The disk gets a new id, under which the masters list no replica.
    (path.parents[1] / "identity").write_bytes(bytes(100))
    cluster.start_nodes()

    deadline = time.monotonic() + SALVAGE_TIMEOUT_SECONDS
    while cluster.try_command("cat", "/file", "--length", 512 * KIB,
                              "--timeout=3s").stdout != CONTENT[:512 * KIB]:
        check_promise(time.monotonic() < deadline, "the intact prefix is not readable")
        time.sleep(1)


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
