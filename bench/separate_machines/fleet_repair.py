"""Derives the duration and the limits of a rack's repair from the replica files of all racks."""

import collections
from collections.abc import Hashable, Sequence
from dataclasses import dataclass

from fleet_plan import Profile
from operations import Report
from topology import REPAIR_SHARE

BALANCING_ROUND_COUNT = 50
BOUND_FACTOR = 1.25


@dataclass(frozen=True)
class Copy:
    byte_count: int
    # Since the fault.
    end_seconds: float
    # The rack index and server index of each surviving replica.
    sources: list[tuple[int, int]]


def list_copies(racks: dict[int, Report], lost_rack_index: int, fault_time: float) -> list[Copy]:
    sources = collections.defaultdict(list)
    for rack_index, rack in racks.items():
        for server_index, chunk_id, _, _ in rack["replicas_before_repair"]:
            sources[chunk_id].append((rack_index, server_index))
    lost_ids = {row[1] for row in racks[lost_rack_index]["replicas_before_repair"]}
    return [Copy(size, time - fault_time,
                 [source for source in sources[chunk_id] if source[0] != lost_rack_index])
            for rack in racks.values() for _, chunk_id, size, time in rack["replicas_of_repair"]
            if chunk_id in lost_ids and time > fault_time]


def compute_busiest_source_bytes(choices: list[tuple[int, Sequence[Hashable]]]) -> float:
    """Returns the least load of the busiest source, if each size is split among its sources."""
    loads: dict[Hashable, float] = collections.defaultdict(float)
    for _ in range(BALANCING_ROUND_COUNT):
        for byte_count, sources in choices:
            if sources:
                loads[min(sources, key=loads.__getitem__)] += byte_count / BALANCING_ROUND_COUNT
    return max(loads.values(), default=0)


def compute_limits(profile: Profile, copies: list[Copy]) -> dict[str, float]:
    """Returns seconds since the fault. The bound is that of docs/guarantees.md."""
    rack_rate = REPAIR_SHARE * profile.rack_bandwidth
    server_rate = REPAIR_SHARE * min(profile.host_bandwidth, profile.disk_bandwidth)
    even_seconds = sum(copy.byte_count for copy in copies) / (profile.rack_count - 1) / rack_rate
    rack_seconds = compute_busiest_source_bytes(
        [(copy.byte_count, [rack for rack, _ in copy.sources]) for copy in copies]) / rack_rate
    server_seconds = compute_busiest_source_bytes(
        [(copy.byte_count, copy.sources) for copy in copies]) / server_rate
    copy_seconds = {
        "even spread": even_seconds, "busiest source rack": rack_seconds,
        "busiest source server": server_seconds,
        "bound": profile.chunk_bytes / server_rate
        + BOUND_FACTOR * max(even_seconds, rack_seconds, server_seconds)}
    return {name: profile.dead_timeout_seconds + seconds for name, seconds in copy_seconds.items()}
