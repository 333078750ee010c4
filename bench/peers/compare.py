#!/usr/bin/env python3
"""Runs the workloads of `rackfs bench stream` on rackfs and its peers in turn, each on a new
cluster, and prints the figures of every round. Needs root and install.sh."""

import argparse
import contextlib
import json
import os
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

sys.path[:0] = [str(Path(__file__).resolve().parents[2] / directory)
                for directory in ("bench", "tests/cluster")]
from systems import SYSTEMS, MooseFs, System, run_program  # noqa: E402

WORKLOADS = ["single", "parallel", "append", "range", "small", "empty"]
UNSUPPORTED_WORKLOADS = {("rackfs-s3", "append"), ("seaweedfs-blob", "empty")}
SIZE_FACTORS = {"parallel": 2, "range": 0.25}

# The interface, the name of the figure and its value.
Sample = tuple[str, str, float]


def extract_samples(interface: str, report: dict[str, Any]) -> Iterator[Sample]:
    for phase, result in report.items():
        if "bytes_per_second" in result:
            yield interface, f"{phase} MB/s", round(result["bytes_per_second"] / 1e6)
            yield interface, f"{phase} CPU s/GiB", result["machine_cpu_seconds_per_gib"]
        elif phase in ("append", "range_read"):
            yield interface, f"{phase} p50 ms", round(result["latency"]["p50_ms"], 2)
            yield interface, f"{phase} p99 ms", round(result["latency"]["p99_ms"], 2)
        else:
            yield interface, f"{phase} per s", result["operations_per_second"]


def measure_roofline(arguments: argparse.Namespace) -> Iterator[Sample]:
    """Direct I/O on new files. A replicated write can reach a third of the device's rate."""
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        for direction, copy_count in (("write", 3), ("read", 1)):
            report = json.loads(run_program(
                "fio", "--name=roofline", f"--directory={directory}", f"--rw={direction}",
                "--bs=4M", "--direct=1", "--numjobs=16", f"--size={arguments.size_mib // 4}M",
                "--fallocate=none", "--end_fsync=1", "--group_reporting", "--output-format=json"))
            rate = report["jobs"][0][direction]["bw_bytes"] / copy_count
            yield "roofline", f"{direction} MB/s", round(rate / 1e6)


@contextlib.contextmanager
def run_system(name: str, arguments: argparse.Namespace) -> Iterator[System]:
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        system = SYSTEMS[name](Path(directory, "data"), arguments.size_mib)
        system.directory.mkdir()
        try:
            system.start_cluster()
            yield system
        finally:
            system.stop_cluster()


def measure_workloads(name: str, arguments: argparse.Namespace) -> Iterator[Sample]:
    with run_system(name, arguments) as system:
        command = system.interfaces[name]
        for workload in arguments.workloads:
            if (name, workload) in UNSUPPORTED_WORKLOADS:
                continue
            # One stream gets more objects in flight from the peers that stripe files.
            is_striped = workload == "single" and {"rados", "blob"} & set(command)
            size = f"{arguments.size_mib * SIZE_FACTORS.get(workload, 1):.0f}MiB"
            yield from extract_samples(name, json.loads(run_program(
                *command, "--json", f"--workload={workload}", f"--size={size}",
                f"--duration={arguments.duration}", *(["--depth=16"] if is_striped else []))))


def measure_round(arguments: argparse.Namespace) -> Iterator[Sample]:
    yield from measure_roofline(arguments)
    for name in arguments.systems:
        time.sleep(arguments.pause_seconds)
        yield from measure_workloads(name, arguments)


def enter_private_namespaces() -> None:
    """Leaves only a loopback interface, and ends all processes and mounts with this script."""
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child",
                              sys.executable, *sys.argv])
    run_program("ip", "link", "set", "lo", "up")
    run_program("ip", "address", "add", MooseFs.NETWORK, "dev", "lo")
    # rackfs selects Reno for connections within a host, so the peers get it too.
    Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("reno")


def print_table(results: dict[tuple[str, str], list[float]]) -> None:
    """Prints a row for each figure and a column for each interface, separated by tabs."""
    interfaces = list(dict.fromkeys(interface for _, interface in results))
    print("figure", *interfaces, sep="\t")
    for figure in dict.fromkeys(figure for figure, _ in results):
        print(figure, *(",".join(map(str, results.get((figure, interface), []))) or "-"
                        for interface in interfaces), sep="\t")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", default="/var/tmp", help="on ext4 or tmpfs; needs 30 GB")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--size-mib", type=int, default=1024, help="of the file of one stream")
    parser.add_argument("--duration", default="1s", help="of each phase with small operations")
    parser.add_argument("--pause-seconds", type=float, default=0,
                        help="before each system, for a disk that slows after a burst of writes")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    arguments = parser.parse_args()
    enter_private_namespaces()

    results: dict[tuple[str, str], list[float]] = defaultdict(list)
    for _ in range(arguments.rounds):
        for interface, figure, value in measure_round(arguments):
            print(interface, figure, value, sep="\t", file=sys.stderr)
            results[figure, interface].append(value)
    print_table(results)


if __name__ == "__main__":
    main()
