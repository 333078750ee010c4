"""Runs the master or the rack of one machine through the timetable, and records its state."""

import collections
import contextlib
import json
import os
import re
import subprocess
import threading
import urllib.request
from pathlib import Path

from fleet_plan import CLUSTER_ID, FIRST_CHUNKSERVER_PORT, HTTP_PORT_OFFSET, MASTER_PORT, Machine
from machine_sampler import LinkSampler
from operations import Report
from rack_network import RackNetwork, format_prefix, get_host_address
from topology import MASTER_COUNT

# The images are sparse, so that no disk appears to be nearly full.
DISK_IMAGE_BYTES = 64 << 30
WAIT_METRIC_PATTERN = re.compile(
    r'(?m)^rackfs_(?:queue_wait_seconds_sum\{queue="(\w+)"\}'
    r'|chunkserver_(disk)_wait_seconds_sum\S*) (\S+)$')
SCRAPE_TIMEOUT_SECONDS = 2


class Node:
    """One master or chunkserver."""

    def __init__(self, machine: Machine, role: str, name: str, port: int,
                 namespace: str | None, local_address: str) -> None:
        self.machine = machine
        self.role = role
        self.name = name
        self.port = port
        self.namespace = namespace
        self.http_address = f"{local_address}:{port + HTTP_PORT_OFFSET}"
        self.local_address = local_address
        self.directory = machine.state_directory / name
        self.process: subprocess.Popen[bytes] | None = None
        self.wait_totals: dict[str, float] = {}

    def start_process(self, **settings: str) -> None:
        machine, profile = self.machine, self.machine.profile
        data_directory = str(self.directory / "data")
        values: Report = {
            "cluster_id": CLUSTER_ID, "key_file": "cluster.key", "name": self.name,
            "rack": f"rack{profile.get_role(machine.index)[1]}", "host": self.name,
            "address": f"{machine.get_address(machine.index)}:{self.port}",
            "listen_address": f"{self.local_address}:{self.port}",
            "http_address": self.http_address, "chunk.size": f"{profile.chunk_bytes}B",
            "liveness.dead_timeout": f"{profile.dead_timeout_seconds}s",
            "network.host_bandwidth": f"{profile.host_bandwidth}B/s",
            "network.rack_bandwidth": f"{profile.rack_bandwidth}B/s",
            "disk.bandwidth": f"{profile.disk_bandwidth}B/s",
            **profile.settings, **settings}
        if self.role == "master":
            values["data_directory"] = data_directory
        else:
            values["disks"] = [data_directory]
        masters = ", ".join(
            f'{{ name = "master{index}", rack = "rack{index}", '
            f'address = "{machine.get_address(index)}:{MASTER_PORT}" }}'
            for index in range(MASTER_COUNT))
        config_path = self.directory.with_suffix(".toml")
        config_path.write_text(f"masters = [{masters}]\n" + "".join(
            f"{key} = {json.dumps(value)}\n" for key, value in values.items()))
        os.makedirs(data_directory, exist_ok=True)
        self.wait_totals = {}
        with self.directory.with_suffix(".log").open("a") as log:
            self.process = subprocess.Popen(
                [*format_prefix(self.namespace), machine.get_program(), self.role,
                 f"--config={config_path}", *["--format"] * (self.process is None)],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def create_file_system(self) -> None:
        image = self.directory.with_suffix(".image")
        image.touch()
        os.truncate(image, DISK_IMAGE_BYTES)
        self.directory.mkdir()
        subprocess.run(["mkfs.ext4", "-q", "-b4096", "-N16384", "-m0", "-Jsize=8", "-O",
                        "^resize_inode,sparse_super2,flex_bg,extent,uninit_bg",
                        "-Enodiscard,lazy_itable_init,lazy_journal_init", image], check=True)
        subprocess.run(["mount", "-oloop,noinit_itable", image, self.directory], check=True)

    def unmount_file_system(self) -> None:
        subprocess.run(["umount", "--lazy", self.directory], check=True)

    def take_waits(self) -> dict[str, float]:
        """Returns the seconds of waiting in each queue since the previous successful call."""
        totals: dict[str, float] = collections.defaultdict(float)
        try:
            with urllib.request.urlopen(f"http://{self.http_address}/metrics",
                                        timeout=SCRAPE_TIMEOUT_SECONDS) as response:
                for queue, disk, seconds in WAIT_METRIC_PATTERN.findall(response.read().decode()):
                    totals[queue or disk] += float(seconds)
        except OSError:
            return {}
        previous, self.wait_totals = self.wait_totals, totals
        return {name: seconds - previous.get(name, 0) for name, seconds in totals.items()}

    def list_replicas(self) -> dict[str, os.stat_result]:
        replicas = {}
        for path in self.directory.glob("data/replicas/*"):
            with contextlib.suppress(FileNotFoundError):
                replicas[path.name.split(".")[0]] = path.stat()
        return replicas


class FleetServer:
    def __init__(self, machine: Machine) -> None:
        self.machine = machine
        self.role, self.role_index = machine.profile.get_role(machine.index)
        self.network = RackNetwork(machine)
        self.result: Report = {"waits": {}, "new_replicas": {}, "exited_nodes": []}
        if self.role == "master":
            self.nodes = [Node(machine, "master", f"master{self.role_index}", MASTER_PORT, None,
                               machine.get_address(machine.index))]
        else:
            self.nodes = [Node(machine, "chunkserver", f"r{self.role_index}s{index}",
                               FIRST_CHUNKSERVER_PORT + index, self.network.get_namespace(index),
                               get_host_address(index))
                          for index in range(machine.profile.servers_per_rack)]

    def run_timetable(self) -> Report:
        self.machine.write_secret("cluster.key",
                                  (self.machine.bundle / "keys/cluster.key").read_text())
        with contextlib.ExitStack() as cleanup:
            if self.role == "rack":
                self.prepare_rack(cleanup)
            cleanup.callback(self.kill_nodes)
            self.result["ready_time"] = self.machine.get_elapsed_seconds()
            recorder = threading.Thread(target=self.record_phases, daemon=True)
            recorder.start()
            self.inject_faults()
            recorder.join()
        if self.role == "master":
            self.result["master_log"] = self.nodes[0].directory.with_suffix(".log").read_text()
        return self.result

    def prepare_rack(self, cleanup: contextlib.ExitStack) -> None:
        self.network.remove_links()
        cleanup.callback(self.network.remove_links)
        self.network.create_links()
        for node in self.nodes:
            node.create_file_system()
            cleanup.callback(node.unmount_file_system)
        sampler = LinkSampler(self.network)
        cleanup.callback(sampler.stop_sampling)
        self.result["links"] = sampler.rows

    def inject_faults(self) -> None:
        machine = self.machine
        machine.wait_for_phase("start")
        for node in self.nodes:
            node.start_process()
        if self.role == "rack" and self.role_index == machine.profile.rack_count - 1:
            machine.wait_for_phase("repair")
            self.network.cut_uplink()
            self.kill_nodes()
            return
        machine.wait_for_phase("outage")
        self.kill_nodes()
        machine.wait_for_phase("restart")
        for node in self.nodes:
            node.start_process(**{"chunkserver.cache_size": "0B"})

    def kill_nodes(self) -> None:
        processes = {node.name: node.process for node in self.nodes
                     if node.process and node.process.returncode is None}
        for name, process in processes.items():
            if process.poll() is not None:
                self.result["exited_nodes"].append([name, process.returncode])
            process.kill()
        for process in processes.values():
            process.wait()

    def record_phases(self) -> None:
        """A replica is a row of its server index, chunk id, size and modification time."""
        known_replicas: set[tuple[int, str]] = set()
        for name, phase in self.machine.profile.list_phases().items():
            self.machine.wait_until_elapsed(phase.end)
            replicas = [(index, chunk_id, status.st_size,
                         round(status.st_mtime - self.machine.start_time, 1))
                        for index, node in enumerate(self.nodes)
                        for chunk_id, status in node.list_replicas().items()]
            new_replicas = [row for row in replicas if row[:2] not in known_replicas]
            known_replicas.update(row[:2] for row in new_replicas)
            self.result["new_replicas"][name] = len(new_replicas)
            if name == "mix":
                self.result["replicas_before_repair"] = replicas
            elif name == "repair":
                self.result["replicas_of_repair"] = new_replicas
            waits: dict[str, float] = collections.defaultdict(float)
            for node in self.nodes:
                if node.process and node.process.returncode is None:
                    for queue, seconds in node.take_waits().items():
                        waits[queue] += seconds
            self.result["waits"][name] = {queue: round(seconds, 1)
                                          for queue, seconds in waits.items() if seconds > 0.05}


def summarize_logs(directory: Path) -> list[tuple[str, int, str]]:
    """Returns the most frequent kinds of log line, with a count and an example of each."""
    counts: collections.Counter[str] = collections.Counter()
    examples: dict[str, str] = {}
    for path in directory.glob("*.log"):
        for line in path.read_text(errors="replace").splitlines():
            kind = re.sub(r"\w*\d\w*", "N", line)[:120]
            counts[kind] += 1
            examples.setdefault(kind, f"{path.stem}: {line[:400]}")
    return [(kind, count, examples[kind]) for kind, count in counts.most_common(60)]
