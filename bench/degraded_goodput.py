#!/usr/bin/env python3
"""Measures degraded goodput: the highest offered load that a local cluster sustains from the loss
of a rack until the disks hold three racks again, with no error and a p99 wait under one second."""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from local_cluster import GIB, LocalCluster, wait_until  # noqa: E402

MEGABYTE = 1_000_000
MAX_P99_MS = 1000
WARM_UP_SECONDS = 2
MAX_REPAIR_SECONDS = 120


@dataclass
class Trial:
    offered_mb_per_second: int
    goodput_mb_per_second: int
    p99_ms: float
    longest_stall_ms: float
    repair_seconds: float | None
    cpu_seconds_per_gib: float
    is_sustained: bool


def get_cpu_seconds(pids: list[int]) -> float:
    """Returns the user and system time of the processes `pids`."""
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(row[11]) + int(row[12]) for row in fields) / os.sysconf("SC_CLK_TCK")


def is_repaired(cluster: LocalCluster) -> bool:
    status = cluster.get_report("status")
    return bool(status["chunkservers"]["dead"] > 0 and status["chunks"]["under_replicated"] == 0)


def audit_repair(cluster: LocalCluster, lost_rack: str) -> float:
    """Checks three racks on the disks, and returns the Unix time of the last repaired replica."""
    paths = [entry["path"] for entry in cluster.get_report("ls", "-r", "/")
             if entry["type"] == "file"]
    if chunk_ids := cluster.find_underreplicated_chunks(paths):
        sys.exit(f"the disk audit found chunks in fewer than three racks: {chunk_ids}")
    affected_chunk_ids = {
        extent["chunk_id"] for path in paths for extent in cluster.get_report("locate", path)
        if any(replica["rack"] == lost_rack for replica in extent["replicas"])}
    return max(Path(node.data_directory, replica["path"]).stat().st_mtime
               for node, replica in cluster.audit_disks()
               if replica["chunk_id"] in affected_chunk_ids)


def run_load(cluster: LocalCluster, arguments: argparse.Namespace, rate: int,
             lost_rack: str | None) -> Trial:
    surviving_pids = [node.pid for node in cluster.get_nodes()
                      if node.pid and node.rack != lost_rack]
    with cluster.start_command(
            "bench", "archive", "--json", "--keep", f"--rate={rate}MB/s", "--duration=1h",
            f"--seed={arguments.seed}", f"--file-size={arguments.file_size}",
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as load:
        assert load.stderr is not None
        try:
            if "load started" not in (line := load.stderr.readline()):
                sys.exit(line)
            start_cpu_seconds = get_cpu_seconds([*surviving_pids, load.pid])
            time.sleep(WARM_UP_SECONDS)
            fault_time = time.time()
            if lost_rack:
                # Stopped processes send no reset, like machines without power.
                cluster.signal_nodes(signal.SIGSTOP if arguments.silent else signal.SIGKILL,
                                     rack=lost_rack)
                wait_until(lambda: is_repaired(cluster), MAX_REPAIR_SECONDS)
            time.sleep(max(0, fault_time + arguments.minimum_seconds - time.time()))
            cpu_seconds = get_cpu_seconds([*surviving_pids, load.pid]) - start_cpu_seconds
        finally:
            end_time = time.time()
            load.send_signal(signal.SIGINT)
        output, errors = load.communicate()

    report = json.loads(output)
    if not report["is_verified"]:
        sys.exit(f"the load failed at {rate} MB/s: {errors}")
    repair_seconds = None
    if lost_rack:
        cluster.signal_nodes(rack=lost_rack)
        repair_seconds = round(audit_repair(cluster, lost_rack) - fault_time, 2)
        if fault_time + repair_seconds > end_time:
            sys.exit("status reported three racks before the disks held them")
    return Trial(
        offered_mb_per_second=rate,
        goodput_mb_per_second=report["goodput_bytes_per_second"] // MEGABYTE,
        p99_ms=report["latency"]["p99_ms"], longest_stall_ms=report["latency"]["max_ms"],
        repair_seconds=repair_seconds,
        cpu_seconds_per_gib=round(cpu_seconds / (report["completed_bytes"] / GIB), 2),
        is_sustained=report["dropped"] == 0 and report["latency"]["p99_ms"] < MAX_P99_MS)


def run_trial(arguments: argparse.Namespace, rate: int, has_fault: bool) -> Trial:
    """Runs the load at `rate` MB/s on a new cluster."""
    with tempfile.TemporaryDirectory(prefix="rackfs-bench-", dir=arguments.directory) as directory:
        cluster = LocalCluster(Path(directory, "cluster"))
        try:
            cluster.start_nodes(f"--chunk-size={arguments.chunk_size}",
                                "--set=liveness.dead_timeout=2s",
                                *(f"--set={assignment}" for assignment in arguments.set))
            leader_rack = cluster.get_leader().rack
            lost_rack = next(node.rack for node in cluster.get_nodes()
                             if (node.rack == leader_rack) == arguments.leader_rack)
            trial = run_load(cluster, arguments, rate, lost_rack if has_fault else None)
        finally:
            cluster.stop_nodes()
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
    return asdict(best) if best else None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", default="/var/tmp", help="parent of the cluster's data")
    parser.add_argument("--rate", type=int, default=500, help="first offered load in MB/s")
    parser.add_argument("--trials", type=int, default=6, help="trials of each search")
    parser.add_argument("--minimum-seconds", type=float, default=8, help="load after the fault")
    parser.add_argument("--seed", type=int, default=1, help="seed of the load")
    parser.add_argument("--chunk-size", default="256MiB", help="chunk size of the cluster")
    parser.add_argument("--file-size", default="32MiB", help="initial size of each of 32 files")
    parser.add_argument("--silent", action="store_true", help="stop the rack instead of killing it")
    parser.add_argument("--leader-rack", action="store_true", help="cut the rack of the leader")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                        help="cluster setting")
    arguments = parser.parse_args()
    print(json.dumps({"fault_free": search_highest_load(arguments, has_fault=False),
                      "degraded": search_highest_load(arguments, has_fault=True)}, indent=2))


if __name__ == "__main__":
    main()
