"""Summarizes the operations of a load, and checks a summary against the targets."""

import collections
import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

from topology import REPAIR_SHARE

MAX_P99_MS = 1000
MAX_WAIT_MS = 2000
MAX_SMALL_APPEND_P99_MS = 500
# The largest default memory limit of a client, and 128 MiB for the program.
MAX_CLIENT_MEMORY_MIB = 1024 + 128
# The rate of the slowest busy team, relative to an equal share.
MIN_TEAM_SHARE = 0.5

Report = dict[str, Any]


@dataclass
class Operation:
    kind: str
    team: int
    start_time: float
    latency_seconds: float
    # Zero if the operation failed.
    byte_count: int
    # The longest time of a read without data.
    wait_seconds: float = 0


def parse_operations(lines: Iterable[str]) -> list[Operation]:
    """Parses the output of load_main.cc."""
    return [Operation(kind, int(team), float(start_time), float(latency), int(byte_count),
                      float(wait))
            for kind, team, start_time, latency, byte_count, wait in map(str.split, lines)]


def compute_percentiles(operations: Iterable[Operation]) -> list[int]:
    """Returns the p50, p99 and maximum of the latency in milliseconds."""
    values = sorted(round(operation.latency_seconds * 1000) for operation in operations)
    return [values[math.ceil(fraction * len(values)) - 1] for fraction in (0.5, 0.99, 1)]


def summarize_latencies(operations: list[Operation]) -> dict[str, list[int]]:
    """Returns the percentiles of all operations and of each kind."""
    groups = collections.defaultdict(list)
    for operation in operations:
        if operation.kind != "progress":
            groups["all"].append(operation)
            groups[operation.kind].append(operation)
    return {kind: compute_percentiles(group) for kind, group in groups.items()}


def summarize_refusals(operations: list[Operation]) -> Report:
    """Returns the count of refusals and the latency of the other operations, if there are both."""
    admitted = [operation for operation in operations if operation.kind != "refused"]
    if len(admitted) in (0, len(operations)):
        return {}
    return {"refused_count": len(operations) - len(admitted),
            "admitted_p50_p99_max_ms": compute_percentiles(admitted)}


def summarize_operations(operations: list[Operation]) -> Report:
    operations = [operation for operation in operations if operation.kind != "progress"]
    byte_count = sum(operation.byte_count for operation in operations)
    seconds = (max(operation.start_time + operation.latency_seconds for operation in operations)
               - min(operation.start_time for operation in operations))
    return {"goodput_mb_per_second": round(byte_count / seconds / 1e6),
            "seconds": round(seconds, 1), "operation_count": len(operations),
            "longest_read_wait_ms": round(1000 * max(item.wait_seconds for item in operations)),
            "failed_count": sum(operation.byte_count == 0 for operation in operations),
            "p50_p99_max_ms": summarize_latencies(operations), **summarize_refusals(operations),
            "team_p99_ms": [
                compute_percentiles(item for item in operations if item.team == team)[1]
                for team in sorted({operation.team for operation in operations})]}


def summarize_shares(operations: list[Operation]) -> Report:
    """Returns the rates while all whole-file transfers were running, for the teams that had any."""
    progress = [operation for operation in operations if operation.kind == "progress"]
    sample_time = progress[0].start_time + progress[0].latency_seconds / 2
    stream_counts = collections.Counter(
        operation.team for operation in operations if operation.kind in ("put", "cat")
        and 0 <= sample_time - operation.start_time < operation.latency_seconds)
    teams = sorted(stream_counts)
    rates = [sum(item.byte_count / item.latency_seconds for item in progress if item.team == team)
             for team in teams]
    return {"steady_mb_per_second": round(sum(rates) / 1e6),
            "team_stream_counts": [stream_counts[team] for team in teams],
            "team_mb_per_second": [round(rate / 1e6) for rate in rates],
            "min_team_share": round(min(rates, default=0) * len(rates) / max(sum(rates), 1), 2)}


def list_violations(report: Report, is_scrub_overdue: bool) -> list[str]:
    """Returns the names of the targets that apply to the phase of `report` and that it misses."""
    latencies = report["p50_p99_max_ms"]
    is_open_loop = "offered_mb_per_second" in report
    violations = {
        "failed operations": report["failed_count"] > 0,
        "p99": is_open_loop and latencies["all"][1] >= MAX_P99_MS,
        "longest wait": is_open_loop and latencies["all"][2] > MAX_WAIT_MS,
        "small append p99": (not is_open_loop and "append" in latencies
                             and latencies["append"][1] > MAX_SMALL_APPEND_P99_MS),
        "team share": report.get("min_team_share", 1) < MIN_TEAM_SHARE,
        "repair cap": report.get("peak_repair_link_share", 0) > REPAIR_SHARE,
        "repair bound": report.get("repair_seconds", 0) > report.get("bound_seconds", 0),
        "client memory": report.get("peak_memory_mib", 0) > MAX_CLIENT_MEMORY_MIB,
        "scrub deadline": is_scrub_overdue}
    return [name for name, is_violated in violations.items() if is_violated]
