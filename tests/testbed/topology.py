"""The hosts, racks and link rates of a testbed, and the throughput that they allow."""

import argparse
from dataclasses import dataclass

MEGABIT = 1_000_000 // 8
REPAIR_SHARE = 0.25
MASTER_COUNT = 5

# One TCP segment with timestamps at an MTU of 1,500 bytes, and the Ethernet frame that holds it.
SEGMENT_PAYLOAD_BYTES = 1448
FRAME_BYTES = 1514

# The load of `rackfs bench archive`, and the link crossings that one of its bytes needs on average.
READ_FRACTION = 0.7
APPEND_FRACTION = 1 - READ_FRACTION
OUTGOING_CROSSINGS = READ_FRACTION + 2 * APPEND_FRACTION
INCOMING_CROSSINGS = 3 * APPEND_FRACTION

# No testbed address has a route to or from the machine's own network.
CLIENT_ADDRESS = "10.0.0.1"


@dataclass(frozen=True)
class Host:
    rack_number: int
    number: int
    # Zero on the host of a master.
    chunkserver_count: int

    def get_name(self) -> str:
        return f"r{self.rack_number}h{self.number}"

    def get_rack(self) -> str:
        return f"rack{self.rack_number}"

    def get_address(self) -> str:
        return f"10.{self.rack_number}.0.{self.number}"


@dataclass(frozen=True)
class Topology:
    """Bandwidths are in bytes per second for each direction, and include Ethernet headers."""

    host_bandwidth: int
    rack_bandwidth: int
    rack_count: int = 12
    # The number of chunkservers on each host of a rack.
    chunkserver_counts: tuple[int, ...] = (2, 1, 1, 1, 1)
    # Whether each link has a second queue, for DSCP AF11, with the same weight. Either
    # queue may use the whole link while the other is empty.
    has_repair_queue: bool = False

    def list_racks(self) -> list[str]:
        return [f"rack{number}" for number in range(1, self.rack_count + 1)]

    def list_hosts(self) -> list[Host]:
        """Returns the hosts by rack. Each of the first racks has one more, for its master."""
        return [Host(rack_number, number, count)
                for rack_number in range(1, self.rack_count + 1)
                for number, count in enumerate(
                    self.chunkserver_counts + (0,) * (rack_number <= MASTER_COUNT), start=1)]

    def get_rack_capacity(self) -> int:
        """Returns the rate at which the chunkservers of a rack can send to other racks."""
        return min(self.rack_bandwidth, len(self.chunkserver_counts) * self.host_bandwidth)

    def compute_roofline(self, is_degraded: bool) -> float:
        """Returns the goodput of the archive load at which the links are full.

        If `is_degraded`, one rack is lost and repair takes its share of the others."""
        rack_count = (self.rack_count - 1) * (1 - REPAIR_SHARE) if is_degraded else self.rack_count
        payload_rate = rack_count * self.get_rack_capacity() * SEGMENT_PAYLOAD_BYTES / FRAME_BYTES
        return payload_rate / max(OUTGOING_CROSSINGS, INCOMING_CROSSINGS)

    def compute_copy_bound_seconds(self, lost_bytes: int, chunk_bytes: int) -> float:
        """Returns the bound on the repair of a rack's `lost_bytes`, without the dead timeout.

        It assumes an even spread over the surviving racks, and so is the strictest reading."""
        rack_bytes = lost_bytes / (self.rack_count - 1)
        slowest_server_bandwidth = self.host_bandwidth / max(self.chunkserver_counts)
        return (chunk_bytes / slowest_server_bandwidth
                + 1.25 * rack_bytes / self.get_rack_capacity()) / REPAIR_SHARE


def add_topology_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--host-mbit", type=int, default=200, help="rate of a host link in Mbit/s")
    parser.add_argument("--rack-mbit", type=int, default=400, help="rate of an uplink in Mbit/s")
    parser.add_argument("--repair-queue", action="store_true",
                        help="give DSCP AF11 its own queue on every link")


def build_topology(arguments: argparse.Namespace) -> Topology:
    return Topology(arguments.host_mbit * MEGABIT, arguments.rack_mbit * MEGABIT,
                    has_repair_queue=arguments.repair_queue)
