"""Checks the copies that the modelled chunkservers were asked for against the bandwidths."""

import array
import heapq
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from scale_cluster import DISK_BANDWIDTH, HOST_BANDWIDTH, RACK_BANDWIDTH, Report, Shape

CHUNK_BYTES = 256 << 20
REPAIR_FRACTION = 0.25
# The promised repair time is one copy plus this multiple of the busiest resource's time.
BOUND_FACTOR = 1.25


class Copy(NamedTuple):
    start_seconds: float
    end_seconds: float
    source: int
    destination: int
    bytes_per_second: int
    replica_count: int


def list_resources(shape: Shape, copy: Copy) -> list[tuple[tuple[str, int], int]]:
    """Returns the disks and links that `copy` crosses, each with its bandwidth."""
    network_factor = shape.network_factor * shape.bandwidth_factor
    resources = []
    for direction, disk in (("out", copy.source), ("in", copy.destination)):
        server = disk // shape.disks_per_server
        resources += [(("disk", disk), DISK_BANDWIDTH * shape.bandwidth_factor),
                      (("host " + direction, server), HOST_BANDWIDTH * network_factor),
                      (("rack " + direction, server // shape.servers_per_rack),
                       RACK_BANDWIDTH * network_factor)]
    return resources


def find_peak_utilization(shape: Shape, copies: list[Copy]) -> float:
    """Returns the highest instantaneous share of a disk, or of one direction of a link."""
    events = [(copy.start_seconds, 1, copy) for copy in copies]
    events += [(copy.end_seconds, -1, copy) for copy in copies]
    rates: dict[tuple[str, int], int] = defaultdict(int)
    peak_utilization = 0.0
    for _, sign, copy in sorted(events):
        for resource, bandwidth in list_resources(shape, copy):
            rates[resource] += sign * copy.bytes_per_second
            peak_utilization = max(peak_utilization, rates[resource] / bandwidth)
    return peak_utilization


def list_sources(shape: Shape, inventory_path: Path) -> list[list[int]]:
    """Returns the other disks of each generated chunk that has a replica in the first rack."""
    rack_disk_count = shape.servers_per_rack * shape.disks_per_server
    end_positions, slots = array.array("Q"), array.array("I")
    with inventory_path.open("rb") as file:
        end_positions.fromfile(file, shape.racks * rack_disk_count)
        slots.fromfile(file, end_positions[-1])
    lost_slots = set(slots[:end_positions[rack_disk_count - 1]])
    disks_by_slot = defaultdict(list)
    for disk in range(rack_disk_count, len(end_positions)):
        for slot in lost_slots.intersection(slots[end_positions[disk - 1]:end_positions[disk]]):
            disks_by_slot[slot].append(disk)
    return list(disks_by_slot.values())


def count_unavoidable_reads(source_pairs: list[list[int]]) -> int:
    """Returns a lower bound on the chunks that the busiest source reads in any schedule.

    The chunks with both sources in a set of disks must be read within that set. The sets result
    from repeatedly removing the disk with the fewest chunks.
    """
    partners = defaultdict(list)
    for first, second in source_pairs:
        partners[first].append(second)
        partners[second].append(first)
    counts = {disk: len(others) for disk, others in partners.items()}
    queue = sorted((count, disk) for disk, count in counts.items())
    chunk_count, read_count = len(source_pairs), 0
    while counts:
        read_count = max(read_count, -(-chunk_count // len(counts)))
        disk = heapq.heappop(queue)[1]
        if disk not in counts:
            continue
        chunk_count -= counts.pop(disk)
        for partner in filter(counts.__contains__, partners[disk]):
            counts[partner] -= 1
            heapq.heappush(queue, (counts[partner], partner))
    return read_count


def audit_repair(shape: Shape, copies: list[Copy], inventory_path: Path) -> Report:
    """Compares the repair of the first rack with an even spread, and with the promised bound."""
    rack_count = shape.racks - 1
    # A disk both reads and writes its share.
    rack_bandwidth = min(
        RACK_BANDWIDTH * shape.network_factor,
        shape.servers_per_rack * min(HOST_BANDWIDTH * shape.network_factor,
                                     shape.disks_per_server * DISK_BANDWIDTH // 2))
    replica_count = sum(copy.replica_count for copy in copies)
    minimum_seconds = replica_count * CHUNK_BYTES / (
        REPAIR_FRACTION * rack_count * rack_bandwidth * shape.bandwidth_factor)
    seconds = max(copy.end_seconds for copy in copies) - min(copy.start_seconds for copy in copies)
    chunk_seconds = CHUNK_BYTES / (REPAIR_FRACTION * DISK_BANDWIDTH * shape.bandwidth_factor)
    source_seconds = chunk_seconds * count_unavoidable_reads(list_sources(shape, inventory_path))
    bound_seconds = chunk_seconds + BOUND_FACTOR * max(minimum_seconds, source_seconds)
    return {"copied_replicas": replica_count, "copy_seconds": seconds,
            "ratio_to_minimum": seconds / minimum_seconds,
            "ratio_to_bound": seconds / bound_seconds,
            "peak_utilization": find_peak_utilization(shape, copies)}
