"""A cluster whose nodes run on the hosts of a ShapedNetwork."""

import contextlib
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator, Mapping
from dataclasses import replace
from pathlib import Path

from local_cluster import BINARY, LocalCluster, Node, wait_until
from shaped_network import CLIENTS, ShapedNetwork
from topology import Host, Topology

FIRST_PORT = 7000
MEMORY_DIRECTORY = Path("/dev/shm")


class ShapedCluster(LocalCluster):
    """Commands run in the clients' namespace, which is attached to the core switch unshaped."""

    def __init__(self, network: ShapedNetwork) -> None:
        super().__init__(network.directory)
        self.network = network
        self.program = [*network.get_command_prefix(CLIENTS), BINARY]
        self.nodes: list[Node] = []
        # By node name.
        self.hosts: dict[str, Host] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def create_nodes(self, settings: Mapping[str, object]) -> None:
        """Lets `rackfs cluster up` write the configuration, and moves its nodes to the hosts."""
        topology = self.network.topology
        self.start_nodes(
            f"--racks={topology.rack_count}",
            f"--chunkservers-per-rack={sum(topology.chunkserver_counts)}",
            settings={"network.host_bandwidth": f"{topology.host_bandwidth}B/s",
                      "network.rack_bandwidth": f"{topology.rack_bandwidth}B/s", **settings})
        super().stop_nodes()
        local_nodes = super().get_nodes()
        hosts = topology.list_hosts()
        slots = [(host, FIRST_PORT) for host in hosts if host.chunkserver_count == 0]
        slots += [(host, FIRST_PORT + index) for host in hosts
                  for index in range(host.chunkserver_count)]
        addresses = {}
        for node, (host, port) in zip(local_nodes, slots, strict=True):
            assert node.rack == host.get_rack(), f"{node} does not belong on {host}"
            addresses[node.address] = f"{host.get_address()}:{port}"
            self.hosts[node.name] = host
            self.nodes.append(replace(node, address=addresses[node.address]))
            shutil.rmtree(node.data_directory)
            Path(node.data_directory).mkdir()
            Path(node.log_file).unlink()
        for path in [self.directory / "client.toml", *self.directory.glob("config/*.toml")]:
            text = re.sub(r"127\.0\.0\.1:\d+", lambda match: addresses[match[0]], path.read_text())
            # Without this key, chunkservers that share an IP address share a host.
            path.write_text(re.sub(r"(?m)^host = .*\n", "", text))

    def start_processes(self) -> None:
        """Starts the nodes that are not running, and waits until all chunkservers are live."""
        for node in self.get_nodes(pid=None):
            with open(node.log_file, "ab") as log:
                self.processes[node.name] = subprocess.Popen(
                    [*self.network.get_command_prefix(self.hosts[node.name].get_name()), BINARY,
                     node.role, "--config", node.config_file, "--format"],
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        chunkserver_count = len(self.get_nodes(role="chunkserver"))
        wait_until(lambda: self.get_report("status")["chunkservers"]["live"] == chunkserver_count)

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
        yield cluster
    finally:
        cluster.stop_nodes()
        network.remove_resources()
