"""A cluster whose nodes run on the hosts of a ShapedNetwork."""

import contextlib
import json
import os
import signal
import subprocess
from collections.abc import Iterator, Mapping
from dataclasses import replace
from pathlib import Path

from local_cluster import BINARY, LocalCluster, Node, wait_until
from shaped_network import CLIENTS, ShapedNetwork
from topology import Host, Topology

# The defaults of `rackfs init`.
MASTER_PORT = 7000
CHUNKSERVER_PORT = 7100
MEMORY_DIRECTORY = Path("/dev/shm")
NODE_NICENESS = -15


def raise_priority(pid: int) -> None:
    """Keeps other work on this machine from delaying a node, which stands for its own machine."""
    with contextlib.suppress(PermissionError, FileNotFoundError, ProcessLookupError):
        os.setpriority(os.PRIO_PGRP, pid, NODE_NICENESS)
        # With automatic grouping, the niceness of a process counts only within its session.
        Path(f"/proc/{pid}/autogroup").write_text(str(NODE_NICENESS))


def format_table(table_name: str, **fields: object) -> list[str]:
    """Returns the TOML lines of one element of an array of tables."""
    return [f"[[{table_name}]]", *(f"{key} = {json.dumps(value)}" for key, value in fields.items())]


class ShapedCluster(LocalCluster):
    """Commands run in the clients' namespace, which is attached to the core switch unshaped."""

    def __init__(self, network: ShapedNetwork, binary: str = BINARY,
                 disks_per_server: int = 1) -> None:
        super().__init__(network.directory)
        self.network = network
        self.binary = binary
        self.disks_per_server = disks_per_server
        self.program = [*network.get_command_prefix(CLIENTS), binary]
        self.nodes: list[Node] = []
        # By node name.
        self.hosts: dict[str, Host] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def add_node(self, host: Host, role: str, name: str, port: int) -> Node:
        address = host.get_address()
        node = Node(name=name, role=role, rack=host.get_rack(), pid=None,
                    data_directory=str(self.directory / host.get_rack() / name),
                    address=f"{address}:{port}", http_address="",
                    config_file=str(self.directory / "hosts" / address / f"{name}.toml"),
                    log_file=str(self.directory / "logs" / f"{name}.log"))
        Path(node.data_directory).mkdir(parents=True)
        self.nodes.append(node)
        self.hosts[name] = host
        return node

    def list_disk_directories(self, node: Node) -> list[str]:
        if self.disks_per_server == 1:
            return [node.data_directory]
        return [f"{node.data_directory}/disk{index}" for index in range(self.disks_per_server)]

    def create_nodes(self, settings: Mapping[str, object]) -> None:
        """Describes the hosts in a topology file, from which `rackfs init` configures the nodes."""
        topology = self.network.topology
        hosts = topology.list_hosts()
        settings = {"cluster_id": self.network.name,
                    "network.host_bandwidth": f"{topology.host_bandwidth}B/s",
                    "network.rack_bandwidth": f"{topology.rack_bandwidth}B/s", **settings}
        lines = [f'{key} = "{value}"' for key, value in settings.items()]
        for rack in topology.list_racks():
            addresses = self.network.list_addresses(rack)
            lines += format_table("racks", name=rack, hosts=addresses)
        for host in hosts:
            address = host.get_address()
            if host.chunkserver_count == 0:
                node = self.add_node(host, "master", f"master{host.rack_number}", MASTER_PORT)
                lines += format_table("masters", name=node.name, host=address,
                                      data_directory=node.data_directory)
            for port in range(CHUNKSERVER_PORT, CHUNKSERVER_PORT + host.chunkserver_count):
                name = address if port == CHUNKSERVER_PORT else f"{address}-{port}"
                node = self.add_node(host, "chunkserver", name, port)
                lines += format_table("chunkservers", hosts=[address], port=port,
                                      disks=self.list_disk_directories(node))
        (self.directory / "logs").mkdir()
        self.run_command("init", "/dev/stdin", self.directory, stdin="\n".join(lines).encode())

    def start_processes(self) -> None:
        """Starts the nodes that are not running, and waits until all chunkservers are live."""
        for node in self.get_nodes(pid=None):
            with open(node.log_file, "ab") as log:
                self.processes[node.name] = subprocess.Popen(
                    [*self.network.get_command_prefix(self.hosts[node.name].get_name()),
                     self.binary, node.role, "--config", node.config_file, "--format"],
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
            raise_priority(self.processes[node.name].pid)
        server_count = len(self.get_nodes(role="chunkserver"))
        wait_until(lambda: bool(self.get_report("status")["chunkservers"]["live"] == server_count))

    def wait_for_online_disks(self) -> None:
        """A live server gets no chunks until its disks are reconciled, which would skew a load."""
        wait_until(lambda: all(disk["state"] == "online"
                               for server in self.get_report("status", "--servers")["servers"]
                               for disk in server["disks"]))

    def stop_nodes(self) -> None:
        self.signal_nodes()
        for process in self.processes.values():
            process.wait()

    def get_nodes(self, **fields: object) -> list[Node]:
        pids = {name: process.pid for name, process in self.processes.items()
                if process.poll() is None}
        nodes = [replace(node, pid=pids.get(node.name)) for node in self.nodes]
        return [node for node in nodes if fields.items() <= vars(node).items()]

    def cut_rack_power(self, rack: str) -> None:
        """Kills the nodes of `rack` so that no reset reaches their peers."""
        self.network.drop_packets((rack, None), (None, rack))
        self.signal_nodes(signal.SIGKILL, rack=rack)

    def restore_power(self) -> None:
        self.network.heal_partitions()
        self.start_processes()


@contextlib.contextmanager
def run_testbed(topology: Topology, settings: Mapping[str, object],
                parent_directory: Path = MEMORY_DIRECTORY) -> Iterator[ShapedCluster]:
    """Yields a running cluster, and removes its processes, namespaces and data afterwards."""
    network = ShapedNetwork(topology, parent_directory)
    cluster = ShapedCluster(network)
    try:
        network.create_links()
        cluster.create_nodes(settings)
        cluster.start_processes()
        cluster.wait_for_online_disks()
        yield cluster
    finally:
        cluster.stop_nodes()
        network.remove_resources()
