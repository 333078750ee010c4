#!/usr/bin/env python3
"""Measures degraded goodput: the highest offered load that a cluster sustains from the loss of a
rack until the disks hold three racks again, with no error and a p99 wait under one second.

With --trials=1, it measures the latencies and the longest stall at --rate instead."""

import argparse
import contextlib
import json
import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

TESTS_DIRECTORY = Path(__file__).resolve().parents[1] / "tests"
sys.path[:0] = [str(TESTS_DIRECTORY / "cluster"), str(TESTS_DIRECTORY / "testbed")]
from archive_load import ArchiveLoad, audit_repair, wait_for_repair  # noqa: E402
from local_cluster import GIB, LocalCluster  # noqa: E402
from shaped_cluster import ShapedCluster, run_testbed  # noqa: E402
from slow_disk import SlowDisk  # noqa: E402
from topology import add_topology_arguments, build_topology  # noqa: E402

MEGABYTE = 1_000_000
MAX_P99_MS = 1000
WARM_UP_SECONDS = 2
SLOWDOWN_FACTOR = 100
# The default of disk.bandwidth.
HEALTHY_DISK_BANDWIDTH = 150 * MEGABYTE

# The testbed's links have a fifth of the rate of 1 Gbit/s, and its requests a quarter of the size.
LOCAL_DEFAULTS = {"rate": 500, "chunk_size": "256MiB", "request_size": "4MiB"}
TESTBED_DEFAULTS = {"rate": 200, "chunk_size": "4MiB", "request_size": "1MiB"}


@dataclass
class Trial:
    offered_mb_per_second: int
    goodput_mb_per_second: int
    p99_ms: float
    read_p99_ms: float
    append_p99_ms: float
    longest_stall_ms: float
    repair_seconds: float | None
    cpu_seconds_per_gib: float
    is_sustained: bool


@dataclass
class Fault:
    inject: Callable[[], None] = lambda: None
    lost_rack: str | None = None


def get_cpu_seconds(pids: list[int]) -> float:
    """Returns the user and system time of the processes `pids`."""
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(row[11]) + int(row[12]) for row in fields) / os.sysconf("SC_CLK_TCK")


def prepare_slowdown(cluster: ShapedCluster, resource: str) -> Fault:
    node = cluster.get_nodes(role="chunkserver")[-1]
    if resource == "disk":
        disk = SlowDisk(cluster, node)
        return Fault(lambda: disk.set_bandwidth(HEALTHY_DISK_BANDWIDTH // SLOWDOWN_FACTOR))
    network = cluster.network
    return Fault(lambda: network.set_host_bandwidth(
        cluster.hosts[node.name].get_name(), network.topology.host_bandwidth // SLOWDOWN_FACTOR))


def prepare_fault(cluster: LocalCluster, arguments: argparse.Namespace) -> Fault:
    leader_rack = cluster.get_leader().rack
    rack = next(node.rack for node in cluster.get_nodes()
                if (node.rack == leader_rack) == arguments.leader_rack)
    if isinstance(cluster, ShapedCluster):
        shaped_cluster = cluster
        if arguments.slow:
            return prepare_slowdown(cluster, arguments.slow)
        if arguments.silent:
            return Fault(lambda: shaped_cluster.cut_rack_power(rack), rack)
    # Stopped processes send no reset, like machines without power.
    signal_number = signal.SIGSTOP if arguments.silent else signal.SIGKILL
    return Fault(lambda: cluster.signal_nodes(signal_number, rack=rack), rack)


def run_load(cluster: LocalCluster, arguments: argparse.Namespace, rate: int,
             fault: Fault) -> Trial:
    pids = [node.pid for node in cluster.get_nodes() if node.pid and node.rack != fault.lost_rack]
    with ArchiveLoad(cluster, rate * MEGABYTE, f"--seed={arguments.seed}",
                     f"--file-size={arguments.file_size}",
                     f"--request-size={arguments.request_size}") as load:
        pids.append(load.process.pid)
        start_cpu_seconds = get_cpu_seconds(pids)
        time.sleep(WARM_UP_SECONDS)
        fault_time = time.time()
        fault.inject()
        if fault.lost_rack:
            wait_for_repair(cluster, fault.lost_rack)
        time.sleep(max(0, fault_time + arguments.minimum_seconds - time.time()))
        cpu_seconds = get_cpu_seconds(pids) - start_cpu_seconds
        end_time = time.time()

    repair_seconds = None
    if fault.lost_rack:
        cluster.signal_nodes(rack=fault.lost_rack)
        repair_end_time = audit_repair(cluster, fault.lost_rack).end_time
        if repair_end_time > end_time:
            sys.exit("status reported three racks before the disks held them")
        repair_seconds = round(repair_end_time - fault_time, 2)
    report = load.report
    return Trial(
        offered_mb_per_second=rate,
        goodput_mb_per_second=report["goodput_bytes_per_second"] // MEGABYTE,
        p99_ms=report["latency"]["p99_ms"], read_p99_ms=report["read_latency"]["p99_ms"],
        append_p99_ms=report["append_latency"]["p99_ms"],
        longest_stall_ms=report["latency"]["max_ms"], repair_seconds=repair_seconds,
        cpu_seconds_per_gib=round(cpu_seconds / (report["completed_bytes"] / GIB), 2),
        is_sustained=report["dropped"] == 0 and report["latency"]["p99_ms"] < MAX_P99_MS)


@contextlib.contextmanager
def run_cluster(arguments: argparse.Namespace) -> Iterator[LocalCluster]:
    settings = {"chunk.size": arguments.chunk_size, "liveness.dead_timeout": "2s",
                **dict(assignment.split("=", 1) for assignment in arguments.set)}
    if arguments.testbed:
        with run_testbed(build_topology(arguments), settings) as shaped_cluster:
            yield shaped_cluster
        return
    with tempfile.TemporaryDirectory(prefix="rackfs-bench-", dir=arguments.directory) as directory:
        cluster = LocalCluster(Path(directory, "cluster"))
        try:
            cluster.start_nodes(settings=settings)
            yield cluster
        finally:
            cluster.stop_nodes()


def run_trial(arguments: argparse.Namespace, rate: int, has_fault: bool) -> Trial:
    """Runs the load at `rate` MB/s on a new cluster."""
    with run_cluster(arguments) as cluster:
        fault = prepare_fault(cluster, arguments) if has_fault else Fault()
        trial = run_load(cluster, arguments, rate, fault)
    print("degraded" if has_fault else "fault-free", trial, file=sys.stderr)
    return trial


def search_highest_load(arguments: argparse.Namespace, has_fault: bool) -> dict[str, Any] | None:
    """Doubles the rate until it is not sustained, and then bisects."""
    best: Trial | None = None
    failed_rate = None
    rate = arguments.rate
    for _ in range(arguments.trials):
        trial = run_trial(arguments, rate, has_fault)
        if trial.is_sustained:
            best = trial
        else:
            failed_rate = rate
        sustained_rate = best.offered_mb_per_second if best else 0
        rate = (sustained_rate + failed_rate) // 2 if failed_rate else 2 * rate
    if not best:
        return None
    result = asdict(best)
    if arguments.testbed:
        roofline = build_topology(arguments).compute_roofline(has_fault and not arguments.slow)
        result["roofline_mb_per_second"] = round(roofline / MEGABYTE)
        result["roofline_fraction"] = round(best.goodput_mb_per_second * MEGABYTE / roofline, 2)
    return result


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--testbed", action="store_true",
                        help=f"use shaped links (needs root) and the defaults {TESTBED_DEFAULTS}")
    parser.add_argument("--directory", default="/var/tmp", help="parent of a local cluster's data")
    parser.add_argument("--rate", type=int, help="first offered load in MB/s")
    parser.add_argument("--trials", type=int, default=6, help="trials of each search")
    parser.add_argument("--only", choices=["fault_free", "degraded"], help="run one search")
    parser.add_argument("--minimum-seconds", type=float, default=8, help="load after the fault")
    parser.add_argument("--seed", type=int, default=1, help="seed of the load")
    parser.add_argument("--chunk-size", help="chunk size of the cluster")
    parser.add_argument("--file-size", default="32MiB", help="initial size of each of 32 files")
    parser.add_argument("--request-size", help="size of each read and append")
    parser.add_argument("--silent", action="store_true", help="the lost rack sends no resets")
    parser.add_argument("--leader-rack", action="store_true", help="cut the rack of the leader")
    parser.add_argument("--slow", choices=["link", "disk"],
                        help="with --testbed: instead of losing a rack, slow one link or disk 100x")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                        help="cluster setting")
    add_topology_arguments(parser)
    parser.set_defaults(**LOCAL_DEFAULTS)
    if parser.parse_args().testbed:
        parser.set_defaults(**TESTBED_DEFAULTS)
    arguments = parser.parse_args()
    if arguments.slow and (arguments.repair_queue or not arguments.testbed):
        parser.error("--slow requires --testbed without --repair-queue")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    names = [arguments.only] if arguments.only else ["fault_free", "degraded"]
    print(json.dumps({name: search_highest_load(arguments, has_fault=name == "degraded")
                      for name in names}, indent=2))


if __name__ == "__main__":
    main()
