"""Measures the total and the repair traffic of every link with nftables counters.

Between two chunkservers, a write chain sends its data from the connecting side to the listening
side, and a fetch the other way. Fetches for a client's read, which fill a cache or decode a block,
have the default traffic class. So a connection between chunkservers counts as repair, in both
directions, from the first full-sized segment of class AF11 that its listening side sends. A repair
without that class would go uncounted, so the caller must compare the count with the lost bytes.
The full-sized segments of a connecting side that was already sending them remain write traffic.
"""

import bisect
import json
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from shaped_network import FABRIC, ShapedNetwork
from topology import FRAME_BYTES, SEGMENT_PAYLOAD_BYTES

SAMPLES_PER_SECOND = 20
IP_AND_TCP_HEADER_BYTES = 52
CHUNKSERVER_PORTS = "7100-7199"


def estimate_wire_bytes(ip_bytes: int, packet_count: int) -> float:
    """Returns an upper bound on the Ethernet bytes of packets that were counted unsegmented."""
    payload_bytes = ip_bytes - IP_AND_TCP_HEADER_BYTES * packet_count
    segment_count = payload_bytes / SEGMENT_PAYLOAD_BYTES + packet_count
    return payload_bytes + segment_count * (FRAME_BYTES - SEGMENT_PAYLOAD_BYTES)


@dataclass
class Sample:
    # The counters were read between these Unix times.
    start_time: float
    end_time: float
    # By (kind, link), where kind is "total" or "repair".
    wire_bytes: dict[tuple[str, str], float]


def parse_sample(line: str) -> Sample:
    start_time, end_time, output = line.split(maxsplit=2)
    counters = [item["counter"] for item in json.loads(output)["nftables"] if "counter" in item]
    sample = Sample(float(start_time), float(end_time), {})
    for counter in counters:
        kind, link = counter["name"].split("_", 1)
        sample.wire_bytes[kind, link] = estimate_wire_bytes(counter["bytes"], counter["packets"])
    return sample


@dataclass
class TrafficRecord:
    # By link: HOST_in, HOST_out, RACK_in and RACK_out.
    bandwidths: dict[str, int]
    samples: list[Sample]

    def get_bytes(self, kind: str, link: str) -> float:
        return self.samples[-1].wire_bytes[kind, link] - self.samples[0].wire_bytes[kind, link]

    def get_mean_share(self, kind: str, links: list[str]) -> float:
        """Returns the fraction of the bandwidth of `links` that traffic of `kind` has used."""
        seconds = self.samples[-1].end_time - self.samples[0].start_time
        return (sum(self.get_bytes(kind, link) for link in links)
                / sum(self.bandwidths[link] for link in links) / seconds)

    def select_repair_period(self) -> "TrafficRecord":
        """Returns the samples from the last before any repair traffic to the first after all."""
        totals = [sum(sample.wire_bytes["repair", link] for link in self.bandwidths)
                  for sample in self.samples]
        first_index = bisect.bisect_right(totals, totals[0]) - 1
        last_index = bisect.bisect_left(totals, totals[-1])
        return TrafficRecord(self.bandwidths, self.samples[first_index:last_index + 1])

    def find_peak_repair_share(self) -> tuple[float, str]:
        """Returns the highest share of repair in a one-second window, and its link."""
        return max(
            ((last.wire_bytes["repair", link] - first.wire_bytes["repair", link])
             / bandwidth / max(1, last.end_time - first.start_time), link)
            for first, last in zip(self.samples, self.samples[SAMPLES_PER_SECOND:])
            for link, bandwidth in self.bandwidths.items())


def format_ruleset(links: list[str], hooks: list[str],
                   format_counting_rules: Callable[[str], list[str]],
                   server_addresses: list[str]) -> list[str]:
    """`format_counting_rules(KIND)` returns the rules that add a packet to a counter KIND_LINK."""
    servers = ", ".join(server_addresses)
    source_first = "ip saddr . tcp sport . ip daddr . tcp dport"
    destination_first = "ip daddr . tcp dport . ip saddr . tcp sport"
    return [
        "table ip traffic {",
        *(f"counter {kind}_{link} {{}}" for kind in ("total", "repair") for link in links),
        *(f"set {kind}_connections {{ type ipv4_addr . inet_service . ipv4_addr . inet_service;"
          " size 1000000; flags dynamic; }" for kind in ("repair", "write")),
        "chain repair {", *format_counting_rules("repair"), "}",
        "chain total {", *format_counting_rules("total"),
        f"ip saddr {{ {servers} }} ip daddr {{ {servers} }} tcp sport {CHUNKSERVER_PORTS} "
        f"ip dscp af11 meta length >= {SEGMENT_PAYLOAD_BYTES} "
        f"add @repair_connections {{ {source_first} }}",
        f"{source_first} @repair_connections goto repair",
        f"meta length >= {SEGMENT_PAYLOAD_BYTES} {destination_first} @write_connections accept",
        f"{destination_first} @repair_connections goto repair",
        f"ip saddr {{ {servers} }} ip daddr {{ {servers} }} tcp dport {CHUNKSERVER_PORTS} "
        f"meta length >= {SEGMENT_PAYLOAD_BYTES} add @write_connections {{ {destination_first} }}",
        "}",
        *(f"chain {hook} {{ type filter hook {hook} priority 1; goto total; }}" for hook in hooks),
        "}"]


def start_sampler(command_prefix: list[str], sample_file: Path) -> subprocess.Popen[bytes]:
    """The process writes the input of parse_sample() until its standard input is closed."""
    with sample_file.open("w") as output:
        return subprocess.Popen(
            [*command_prefix, "/usr/bin/python3", Path(__file__).with_name("counter_sampler.py"),
             str(1 / SAMPLES_PER_SECOND)], stdin=subprocess.PIPE, stdout=output)


class TrafficMeter:
    """Samples the counters from its construction until stop_sampling(). One runs at a time."""

    def __init__(self, network: ShapedNetwork) -> None:
        self.network = network
        self.sample_file = network.directory / "traffic_samples"
        self.bandwidths: dict[str, int] = {}
        network.run_script(FABRIC, "nft", self.build_ruleset())
        self.sampler = start_sampler(network.get_command_prefix(FABRIC), self.sample_file)

    def build_ruleset(self) -> list[str]:
        topology = self.network.topology
        # A packet is counted after it has crossed a link. Only HOST_in is counted before its queue,
        # and so includes what the queue drops.
        links_by_port: dict[str, dict[str, str]] = {"iifname": {}, "oifname": {}}
        for host in topology.list_hosts():
            name = host.get_name()
            links_by_port["iifname"][name] = f"{name}_out"
            links_by_port["oifname"][name] = f"{name}_in"
            self.bandwidths |= dict.fromkeys([f"{name}_in", f"{name}_out"], topology.host_bandwidth)
        for rack in topology.list_racks():
            links_by_port["iifname"] |= {f"{rack}-core": f"{rack}_out", f"{rack}-top": f"{rack}_in"}
            self.bandwidths |= dict.fromkeys([f"{rack}_in", f"{rack}_out"], topology.rack_bandwidth)

        def format_counting_rules(kind: str) -> list[str]:
            return [f"counter name {key} map {{ "
                    + ", ".join(f'"{port}" : "{kind}_{link}"' for port, link in links.items())
                    + " }" for key, links in links_by_port.items()]

        return format_ruleset(
            list(self.bandwidths), ["forward"], format_counting_rules,
            [host.get_address() for host in topology.list_hosts() if host.chunkserver_count > 0])

    def stop_sampling(self) -> TrafficRecord:
        self.sampler.communicate()
        assert self.sampler.returncode == 0, f"the sampler exited with {self.sampler.returncode}"
        self.network.run_script(FABRIC, "nft", ["delete table ip traffic"])
        with self.sample_file.open() as lines:
            return TrafficRecord(self.bandwidths, [parse_sample(line) for line in lines])
