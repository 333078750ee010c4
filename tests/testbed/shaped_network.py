"""Network namespaces for the hosts of a topology, joined by shaped links.

One more namespace, the fabric, holds every switch as a routing table, so that one nftables table
sees all links. A link is a veth pair with a token bucket and a FIFO queue in each direction.
"""

import subprocess
import uuid
from collections.abc import Iterable
from pathlib import Path

from topology import CLIENT_ADDRESS, Topology

FABRIC = "fabric"
CLIENTS = "clients"
CORE_TABLE = 1000

# With one hardware address on all interfaces, no link needs ARP.
LINK_OPTIONS = "address 02:00:00:00:00:01 arp off"
# The kernel forwards, queues and drops the bytes of one connection in unsegmented packets. On fast
# links they have the size of a network card's offloads; shorter ones would exhaust the CPU.
MIN_PACKET_BYTES = 16384
MAX_PACKET_BYTES = 65536
PACKET_SECONDS = 100e-6
QUEUE_SECONDS = 0.02
AF11_TYPE_OF_SERVICE = 0x28

# Waits for the end of its standard input, which also comes when the parent is killed.
CLEANUP_SCRIPT = """
cat
namespaces=$(ls /run/netns | grep "^$1-")
while pids=$(for name in $namespaces; do ip netns pids "$name"; done); [ -n "$pids" ]; do
  kill -KILL $pids 2>/dev/null
  sleep 0.1
done
for name in $namespaces; do echo "netns delete $name"; done | ip -batch -
findmnt --list --noheadings --output TARGET | grep "^$2/" | xargs --no-run-if-empty umount --lazy
rm -rf "$2"
"""


class ShapedNetwork:
    """Until remove_resources(), owns the namespaces and the processes in them, and `directory` and
    the mounts below it."""

    def __init__(self, topology: Topology, parent_directory: Path) -> None:
        self.topology = topology
        self.packet_bytes = min(MAX_PACKET_BYTES, max(
            MIN_PACKET_BYTES, int(topology.host_bandwidth * PACKET_SECONDS)))
        self.name = f"rackfs-{uuid.uuid4().hex[:8]}"
        self.directory = parent_directory / self.name
        self.cleaner = subprocess.Popen(
            ["sh", "-c", CLEANUP_SCRIPT, "cleanup", self.name, self.directory],
            stdin=subprocess.PIPE, start_new_session=True)

    def remove_resources(self) -> None:
        self.cleaner.communicate()

    def get_command_prefix(self, namespace: str) -> list[str]:
        """Returns the arguments that run a program on a host, in FABRIC or in CLIENTS."""
        return ["nsenter", f"--net=/run/netns/{self.name}-{namespace}"]

    def run_script(self, namespace: str, program: str, lines: Iterable[str]) -> None:
        option = "--file" if program == "nft" else "-batch"
        subprocess.run([*self.get_command_prefix(namespace), program, option, "-"],
                       input="\n".join(lines) + "\n", text=True, check=True)

    def create_links(self) -> None:
        hosts = self.topology.list_hosts()
        addresses = {host.get_name(): host.get_address() for host in hosts}
        addresses[CLIENTS] = CLIENT_ADDRESS
        subprocess.run(["ip", "-batch", "-"], text=True, check=True, input="".join(
            f"netns add {self.name}-{name}\n" for name in [FABRIC, *addresses]))
        subprocess.run([*self.get_command_prefix(FABRIC), "sysctl", "--quiet",
                        "net.ipv4.ip_forward=1", "net.ipv4.conf.all.rp_filter=0",
                        "net.ipv4.conf.default.rp_filter=0"], check=True)
        self.create_switches()
        for name, address in addresses.items():
            self.run_script(name, "ip", [
                "link set lo up", f"address add {address} dev eth0",
                f"link set eth0 {LINK_OPTIONS} gso_max_size {self.packet_bytes} up",
                "route add 10.0.0.0/8 dev eth0 congctl cubic"])
        for host in hosts:
            self.set_host_bandwidth(host.get_name(), self.topology.host_bandwidth)
        self.run_script(FABRIC, "tc", (
            line for rack in self.topology.list_racks() for end in ("top", "core")
            for line in self.format_shaper(f"{rack}-{end}", self.topology.rack_bandwidth)))
        self.run_script(FABRIC, "nft", [
            "table ip faults { chain forward { type filter hook forward priority 0; }; }"])

    def create_switches(self) -> None:
        """A port has the name of its host. RACK-top and RACK-core are the ends of an uplink."""
        links = [f"link add {CLIENTS} type veth peer eth0 netns {self.name}-{CLIENTS}"]
        ports = [(CLIENTS, CORE_TABLE, CLIENT_ADDRESS)]
        for number, rack in enumerate(self.topology.list_racks(), start=1):
            links.append(f"link add {rack}-top type veth peer {rack}-core")
            ports.append((f"{rack}-top", CORE_TABLE + number, "default"))
            ports.append((f"{rack}-core", CORE_TABLE, f"10.{number}.0.0/16"))
        for host in self.topology.list_hosts():
            name = host.get_name()
            links.append(f"link add {name} type veth peer eth0 netns {self.name}-{name}")
            ports.append((name, CORE_TABLE + host.rack_number, host.get_address()))
        self.run_script(FABRIC, "ip", links + [
            line for port, table, destination in ports for line in (
                f"link set {port} {LINK_OPTIONS} up",
                f"rule add iif {port} table {table} priority 1",
                f"route add {destination} dev {port} table {table}")])

    def format_shaper(self, device: str, bandwidth: int) -> list[str]:
        """Returns the `tc` commands that limit what `device` sends to `bandwidth` bytes/s."""
        burst_bytes = max(2 * self.packet_bytes, bandwidth // 500)
        queue_bytes = int(bandwidth * QUEUE_SECONDS) + burst_bytes
        if not self.topology.has_repair_queue:
            return [f"qdisc replace dev {device} root tbf rate {bandwidth}bps "
                    f"burst {burst_bytes} limit {queue_bytes}"]
        lines = [f"qdisc add dev {device} root handle 1: htb default 2"]
        for parent, number, share in [("1:", 1, 1), ("1:1", 2, 0.5), ("1:1", 3, 0.5)]:
            lines.append(f"class add dev {device} parent {parent} classid 1:{number} htb "
                         f"rate {share * bandwidth:.0f}bps ceil {bandwidth}bps burst {burst_bytes} "
                         f"cburst {burst_bytes} quantum {self.packet_bytes}")
        return [*lines,
                *(f"qdisc add dev {device} parent 1:{number} bfifo limit {queue_bytes}"
                  for number in (2, 3)),
                f"filter add dev {device} parent 1: protocol ip u32 "
                f"match ip tos {AF11_TYPE_OF_SERVICE:#x} 0xfc flowid 1:3"]

    def set_host_bandwidth(self, host_name: str, bandwidth: int) -> None:
        """With Topology.has_repair_queue, only the first call for a host succeeds."""
        self.run_script(host_name, "tc", self.format_shaper("eth0", bandwidth))
        self.run_script(FABRIC, "tc", self.format_shaper(host_name, bandwidth))

    def list_addresses(self, name: str | None) -> list[str]:
        """Returns the addresses of the host or rack `name`, or all addresses for None."""
        if name is None:
            return ["10.0.0.0/8"]
        return [host.get_address() for host in self.topology.list_hosts()
                if name in (host.get_name(), host.get_rack())]

    def drop_packets(self, *directions: tuple[str | None, str | None]) -> None:
        """Silently drops the packets of each (source, destination), as in list_addresses()."""
        self.run_script(FABRIC, "nft", (
            f"add rule ip faults forward ip saddr {{ {','.join(self.list_addresses(source))} }} "
            f"ip daddr {{ {','.join(self.list_addresses(destination))} }} drop"
            for source, destination in directions))

    def block_port(self, address: str) -> None:
        """Silently drops the packets to HOST:PORT. Connections that the host opens still work."""
        host, port = address.split(":")
        self.run_script(FABRIC, "nft",
                        [f"add rule ip faults forward ip daddr {host} th dport {port} drop"])

    def heal_partitions(self) -> None:
        self.run_script(FABRIC, "nft", ["flush chain ip faults forward"])
