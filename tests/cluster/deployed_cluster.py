"""A cluster that `rackfs init` configures, and whose nodes run as a service manager runs them."""

import random
import subprocess
import tomllib
from pathlib import Path

from local_cluster import BINARY, LocalCluster, Node, wait_until


def generate_loopback_racks(rack_count):
    """Returns one host for each rack. Random addresses keep concurrent tests apart."""
    network = f"127.{random.SystemRandom().randint(1, 254)}.{random.SystemRandom().randint(0, 255)}"
    return {f"rack{number}": [f"{network}.{number}"] for number in range(1, rack_count + 1)}


class DeployedCluster(LocalCluster):
    """Change `racks`, `masters` or `settings`, then call apply_topology()."""

    def __init__(self, directory, get_command_prefix=lambda host: []):
        super().__init__(directory / "deployment")
        self.directory = directory
        self.get_command_prefix = get_command_prefix
        self.node_binary = BINARY
        # Hosts by rack, each with one chunkserver, and hosts by master name.
        self.racks = {}
        self.masters = {}
        self.settings = {"chunk.size": "1MiB"}
        self.nodes = {}
        self.processes = {}
        (directory / "logs").mkdir(parents=True)

    def format_topology(self):
        lines = ['cluster_id = "test"']
        lines += [f'{key} = "{value}"' for key, value in self.settings.items()]
        for rack, hosts in self.racks.items():
            lines += ["[[racks]]", f'name = "{rack}"', f"hosts = {hosts}"]
            for host in hosts:
                lines += ["[[chunkservers]]", f'hosts = ["{host}"]',
                          f'disks = ["{self.directory}/data/{host}"]']
        for name, host in self.masters.items():
            lines += ["[[masters]]", f'name = "{name}"', f'host = "{host}"',
                      f'data_directory = "{self.directory}/data/{name}"']
        return "\n".join(lines)

    def apply_topology(self):
        """Runs `rackfs init`, starts the added nodes, and returns its report."""
        (self.directory / "topology.toml").write_text(self.format_topology())
        changes = self.get_report("init", self.directory / "topology.toml", self.config_file.parent)
        for name in changes["added"]:
            node = self.nodes[name] = self.load_node(name)
            Path(node.data_directory).mkdir(parents=True)
            self.run_command("format", "--config", node.config_file, "--allow-root-file-system")
            self.start_node(name)
        return changes

    def load_node(self, name):
        [path] = self.config_file.parent.glob(f"hosts/*/{name}.toml")
        config = tomllib.loads(path.read_text())
        return Node(name, "master" if name in self.masters else "chunkserver", config["rack"], None,
                    f"{self.directory}/data/{name}", config["address"], config["http_address"],
                    str(path), f"{self.directory}/logs/{name}.log")

    def start_node(self, name):
        node = self.nodes[name]
        with open(node.log_file, "ab") as log:
            process = self.processes[name] = subprocess.Popen(
                [*self.get_command_prefix(Path(node.config_file).parent.name), self.node_binary,
                 node.role, "--config", node.config_file],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        node.pid = process.pid
        wait_until(lambda: f"pid {process.pid})" in self.read_log(name) or process.poll())
        assert process.poll() is None, self.read_log(name)

    def stop_node(self, name):
        process = self.processes.pop(name)
        process.terminate()
        assert process.wait() == 0, self.read_log(name)

    def remove_node(self, name):
        self.stop_node(name)
        del self.nodes[name]

    def restart_nodes_in_turn(self):
        for name in list(self.nodes):
            self.stop_node(name)
            self.start_node(name)
            self.wait_until_healthy()

    def wait_until_healthy(self):
        self.run_command("wait-healthy", "--for=300ms")

    def stop_nodes(self):
        for process in self.processes.values():
            process.kill()
            process.wait()

    def read_log(self, name):
        return Path(self.nodes[name].log_file).read_text(errors="replace")

    def get_nodes(self, **fields):
        """A stopped node keeps its pid, so audit_disks() includes it until it is removed."""
        return [node for node in list(self.nodes.values()) if fields.items() <= vars(node).items()]
