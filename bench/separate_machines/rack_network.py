"""Gives each chunkserver of one machine a link of its own, and all of them one uplink.

    machine --uplink-- switch --host link-- chunkserver

The switch and each chunkserver have a network namespace. Other machines see only the machine's
address, whose ports are translated. Each link has a FIFO queue in each direction.
"""

import socket
import subprocess
from collections.abc import Iterable

from fleet_plan import FIRST_CHUNKSERVER_PORT, Machine
from topology import MASTER_COUNT
from traffic_meter import format_ruleset

# RFC 2544 reserves 198.18.0.0/15 for benchmarks. Each link is a /31 subnet.
MACHINE_GATEWAY = "198.18.0.2"
SWITCH_GATEWAY = "198.18.0.3"
HOST_SUBNET = "198.18.1.0/24"
UPLINK = "uplink"
# A packet outside the tracked window would not be translated, and would reset its connection.
ROUTER_SETTINGS = ("ipv4/ip_forward", "netfilter/nf_conntrack_tcp_be_liberal")


def get_host_address(server_index: int) -> str:
    return f"198.18.1.{2 * server_index + 3}"


def get_host_gateway(server_index: int) -> str:
    return f"198.18.1.{2 * server_index + 2}"


def format_prefix(namespace: str | None) -> list[str]:
    """Returns the arguments that run a command in `namespace`, or in that of the machine."""
    return ["nsenter", f"--net=/run/netns/{namespace}"] if namespace else []


def run_script(namespace: str | None, program: str, lines: Iterable[str]) -> None:
    options = {"nft": ["--file", "-"], "sh": ["-e"]}.get(program, ["-batch", "-"])
    subprocess.run([*format_prefix(namespace), program, *options],
                   input="\n".join([*lines, ""]), text=True, check=True)


class RackNetwork:
    def __init__(self, machine: Machine) -> None:
        self.machine = machine
        self.profile = machine.profile
        self.switch = f"fleet{machine.index}"
        self.hosts = [f"host{index}" for index in range(self.profile.servers_per_rack)]

    def get_namespace(self, server_index: int) -> str:
        return f"{self.switch}-{server_index}"

    def list_namespaces(self) -> list[str]:
        return [self.switch, *map(self.get_namespace, range(len(self.hosts)))]

    def create_links(self) -> None:
        profile = self.profile
        run_script(None, "ip", (f"netns add {name}" for name in self.list_namespaces()))
        run_script(None, "ip", [
            f"link add {UPLINK} mtu {profile.mtu} type veth "
            f"peer name {UPLINK} mtu {profile.mtu} netns {self.switch}",
            f"address add {MACHINE_GATEWAY}/31 dev {UPLINK}",
            f"link set {UPLINK} up", f"route add {HOST_SUBNET} via {SWITCH_GATEWAY}"])
        self.connect_to_gateway(self.switch, SWITCH_GATEWAY, MACHINE_GATEWAY,
                                profile.rack_bandwidth)
        run_script(None, "tc", [self.format_shaper(UPLINK, profile.rack_bandwidth)])
        run_script(self.switch, "ip", (line for index, host in enumerate(self.hosts) for line in (
            f"link add {host} mtu {profile.mtu} type veth "
            f"peer name {UPLINK} mtu {profile.mtu} netns {self.get_namespace(index)}",
            f"address add {get_host_gateway(index)}/31 dev {host}",
            f"link set {host} up")))
        run_script(self.switch, "tc",
                   (self.format_shaper(host, profile.host_bandwidth) for host in self.hosts))
        for index in range(len(self.hosts)):
            self.connect_to_gateway(self.get_namespace(index), get_host_address(index),
                                    get_host_gateway(index), profile.host_bandwidth)
        self.translate_addresses()
        self.create_counters()

    def connect_to_gateway(self, namespace: str, address: str, gateway: str,
                           bandwidth: int) -> None:
        run_script(namespace, "ip", [
            "link set lo up", f"address add {address}/31 dev {UPLINK}",
            f"link set {UPLINK} up", f"route add default via {gateway}"])
        run_script(namespace, "tc", [self.format_shaper(UPLINK, bandwidth)])

    def format_shaper(self, device: str, bandwidth: int) -> str:
        burst_bytes = max(2 * self.profile.mtu, bandwidth // 500)
        queue_bytes = int(bandwidth * self.profile.queue_seconds) + burst_bytes
        return (f"qdisc replace dev {device} root tbf rate {bandwidth}bps "
                f"burst {burst_bytes} limit {queue_bytes}")

    def translate_addresses(self) -> None:
        """The switch translates too, so that traffic within the rack avoids the uplink."""
        address = socket.gethostbyname(self.machine.get_address(self.machine.index))
        targets = ", ".join(f"{FIRST_CHUNKSERVER_PORT + index} : {get_host_address(index)}"
                            for index in range(len(self.hosts)))
        inbound = ("chain inbound { type nat hook prerouting priority dstnat; "
                   f"ip daddr {address} dnat to tcp dport map {{ {targets} }}; }}")
        outbound = ("chain outbound { type nat hook postrouting priority srcnat; "
                    f"ip saddr {HOST_SUBNET} snat to {address}; }}")
        for namespace, chains in ((None, [inbound, outbound]), (self.switch, [inbound])):
            run_script(namespace, "nft", ["table ip fleet {", *chains, "}"])
            run_script(namespace, "sh",
                       (f"echo 1 > /proc/sys/net/{name}" for name in ROUTER_SETTINGS))

    def create_counters(self) -> None:
        """Counts on the switch, so only a packet that leaves it is counted before its queue."""
        links_by_port = {
            "iifname": {UPLINK: f"{UPLINK}_in", **{host: f"{host}_out" for host in self.hosts}},
            "oifname": {UPLINK: f"{UPLINK}_out", **{host: f"{host}_in" for host in self.hosts}}}
        rack_addresses = [socket.gethostbyname(self.machine.get_address(MASTER_COUNT + index))
                          for index in range(self.profile.rack_count)]
        run_script(self.switch, "nft", format_ruleset(
            [link for links in links_by_port.values() for link in links.values()], ["forward"],
            lambda kind: [
                f"counter name {key} map {{ "
                + ", ".join(f'"{port}" : "{kind}_{link}"' for port, link in links.items()) + " }"
                for key, links in links_by_port.items()],
            [HOST_SUBNET, *rack_addresses]))

    def cut_uplink(self) -> None:
        """Drops all packets silently, as after a power cut."""
        run_script(self.switch, "nft", [
            "table ip cut { chain forward { type filter hook forward priority 0; policy drop; }; }"
        ])

    def remove_links(self) -> None:
        """Also removes what an interrupted run has left."""
        for command in (["nft", "delete table ip fleet"], ["ip", "link", "delete", UPLINK],
                        *(["ip", "netns", "delete", name] for name in self.list_namespaces())):
            subprocess.run(command, stderr=subprocess.DEVNULL, check=False)
