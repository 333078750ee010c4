"""Checks the copies that the modelled chunkservers were asked for against the bandwidths."""

from collections import defaultdict
from typing import NamedTuple

from scale_cluster import DISK_BANDWIDTH, HOST_BANDWIDTH, RACK_BANDWIDTH, Report, Shape

CHUNK_BYTES = 256 << 20
REPAIR_FRACTION = 0.25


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


def audit_repair(shape: Shape, copies: list[Copy]) -> Report:
    """Compares the repair of one rack with an even spread over the narrowest resource."""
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
    busy_seconds: dict[tuple[str, int], float] = defaultdict(float)
    for copy in copies:
        for resource, bandwidth in list_resources(shape, copy):
            busy_seconds[resource] += copy.replica_count * CHUNK_BYTES / bandwidth / REPAIR_FRACTION
    return {"copied_replicas": replica_count, "copy_seconds": seconds,
            "ratio_to_minimum": seconds / minimum_seconds,
            "ratio_to_busiest_resource": seconds / max(busy_seconds.values()),
            "source_disks": len({copy.source for copy in copies}),
            "peak_utilization": find_peak_utilization(shape, copies)}
