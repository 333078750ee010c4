"""A cluster whose racks are ext4 images with a write cache. Needs root, and private namespaces."""

import collections
import contextlib
import dataclasses
import http.client
import json
import os
import re
import shutil
import struct
import subprocess
import tomllib
from pathlib import Path

from .recorder import wait_until

# The images are sparse. After 30 minutes, they hold about a third of this.
TOTAL_IMAGE_SIZE = 36 << 30
DEAD_TIMEOUT_SECONDS = 10
DELETION_DELAY_SECONDS = 5
FIRST_GROUP_ID = 61000
COUNTER_PATTERN = re.compile(rb"^rackfs_(?:master|chunkserver)_(\w+)_total (\S+)", re.MULTILINE)


@dataclasses.dataclass(frozen=True)
class Layout:
    rack_count: int
    servers_per_rack: int
    zone_count: int = 0
    master_count: int = 5
    has_cold_class: bool = False


LAYOUTS = {
    "small": Layout(5, 2),
    # RS(12,6).
    "racks": Layout(10, 2, has_cold_class=True),
    # RS(10,8). Five masters do not restart without a zone that has two of them.
    "zones": Layout(9, 3, zone_count=3, master_count=6, has_cold_class=True),
}
MIRROR_LAYOUT = Layout(3, 1, master_count=3)


def run_program(*command, **options):
    process = subprocess.run(command, capture_output=True, text=True, **options)
    if process.returncode != 0:
        raise RuntimeError(f"command={command} failed: {process.stderr}")
    return process.stdout


@dataclasses.dataclass
class Node:
    name: str
    role: str
    rack: str
    zone: str | None
    port: int
    data_directory: Path
    config_file: Path
    # Identifies the packets that the node sends.
    group_id: int
    # Holds the offset of the node's wall clock, see clock_shift.cc.
    clock_file: Path
    process: subprocess.Popen | None = None


class LocalCluster:
    def __init__(self, binary, layout, directory, log_directory, history, scrub_period_seconds):
        self.layout = layout
        self.racks = [f"rack{index + 1}" for index in range(layout.rack_count)]
        self.binary = binary
        self.directory = directory
        self.config = directory / "client.toml"
        self.scrub_period_seconds = scrub_period_seconds
        self.nodes = []
        self._log_directory = log_directory
        self._history = history
        # By rack. The end of one discards the writes that its disk has not flushed.
        self._disk_servers = {}
        # By process id, as of the last answer of that process.
        self._counters = {}

    def __enter__(self):
        run_program("ip", "link", "set", "lo", "up")
        self._log_directory.mkdir(exist_ok=True)
        for rack in self.racks:
            (self.directory / rack).mkdir(parents=True)
            run_program("mkfs.ext4", "-q", "-m", "0", self.directory / f"{rack}.img",
                        f"{TOTAL_IMAGE_SIZE // len(self.racks) >> 10}k")
            self._mount_rack(rack)
        settings = (
            f"liveness.dead_timeout={DEAD_TIMEOUT_SECONDS}s", "parity.interval=10s",
            f"gc.deletion_delay={DELETION_DELAY_SECONDS}s",
            f"scrub.period={self.scrub_period_seconds}s", "compaction.interval=15s",
            "paxos.snapshot_log_size=1MiB", "session.timeout=10s", "chunk.idle_timeout=10s")
        options = {"racks": self.layout.rack_count, "zones": self.layout.zone_count,
                   "chunkservers-per-rack": self.layout.servers_per_rack,
                   "masters": self.layout.master_count, "chunk-size": "4MiB"}
        run_program(self.binary, "cluster", "up", self.directory,
                    *(f"--{name}={value}" for name, value in options.items() if value),
                    *(f"--set={setting}" for setting in settings))
        descriptions = json.loads(
            run_program(self.binary, "cluster", "ps", self.directory, "--json"))
        run_program(self.binary, "cluster", "down", self.directory)
        for index, item in enumerate(descriptions):
            node = Node(
                item["name"], item["role"], item["rack"], item.get("zone") or None,
                int(item["address"].split(":")[1]),
                Path(item["data_directory"]), Path(item["config_file"]), FIRST_GROUP_ID + index,
                self.directory / f"{item['name']}.clock")
            node.clock_file.write_bytes(bytes(8))
            self.nodes.append(node)
        self.start_nodes(self.nodes)
        return self

    def __exit__(self, *_):
        self.kill_nodes(self.nodes)
        for rack in self.racks:
            run_program("umount", "--lazy", self.directory / rack)

    def select_nodes(self, **fields):
        return [node for node in self.nodes
                if all(getattr(node, key) == value for key, value in fields.items())]

    def start_nodes(self, nodes):
        library = self.binary.with_name("libaudit_clock_shift.so").resolve(strict=True)
        for node in nodes:
            if node.process is not None:
                continue
            environment = {**os.environ, "LD_PRELOAD": library, "AUDIT_CLOCK_FILE": node.clock_file}
            with (self._log_directory / f"{node.name}.log").open("a") as log:
                node.process = subprocess.Popen(
                    [self.binary, node.role, "--config", node.config_file], stdout=log, stderr=log,
                    env=environment, group=node.group_id)

    def kill_nodes(self, nodes):
        self.record_exits(nodes)
        self._stop_processes(nodes)

    def record_exits(self, nodes):
        """Records each of `nodes` that has ended by itself."""
        for node in nodes:
            if node.process is not None and node.process.poll() is not None:
                self._history.write_event(
                    "exit", name=node.name, exit_status=node.process.returncode)
                node.process = None

    def cut_power(self, racks):
        """Discards the unsynced writes of `racks`, and leaves their nodes stopped."""
        nodes = [node for node in self.nodes if node.rack in racks]
        self.record_exits(nodes)
        for rack in racks:
            self._disk_servers[rack].kill()
        self._stop_processes(nodes)
        for rack in racks:
            self._remount_rack(rack)

    def read_counters(self):
        """Reads the metrics of every node that answers."""
        for node in self.nodes:
            if (process := node.process) is None:
                continue
            address = tomllib.loads(node.config_file.read_text())["http_address"]
            with (contextlib.suppress(OSError, http.client.HTTPException),
                  contextlib.closing(http.client.HTTPConnection(address, timeout=0.5)) as client):
                client.request("GET", "/metrics")
                self._counters[process.pid] = collections.Counter({
                    name.decode(): int(float(value))
                    for name, value in COUNTER_PATTERN.findall(client.getresponse().read())})

    def record_counters(self):
        """Records lower bounds, because a process counts on between its last answer and its end."""
        self.read_counters()
        self._history.write_event(
            "counters", totals=sum(self._counters.values(), collections.Counter()))

    def erase_disk(self, node):
        shutil.rmtree(node.data_directory)
        node.data_directory.mkdir()
        run_program(self.binary, "format", "--config", node.config_file)

    @staticmethod
    def set_clock_offset(node, seconds):
        with node.clock_file.open("r+b") as file:
            file.write(struct.pack("q", seconds))

    @staticmethod
    def _stop_processes(nodes):
        running = [node for node in nodes if node.process is not None]
        for node in running:
            node.process.kill()
        for node in running:
            node.process.wait()
            node.process = None

    def _mount_rack(self, rack):
        disk_file = self.directory / f"{rack}.disk"
        disk_file.touch()
        server = subprocess.Popen(
            [self.binary.with_name("volatile_disk_server"), self.directory / f"{rack}.img",
             disk_file], stdout=subprocess.PIPE)
        self._disk_servers[rack] = server
        with server.stdout as output:
            if not output.readline():
                raise RuntimeError(f"volatile_disk_server cannot mount disk_file={disk_file}")
        run_program("mount", "-o", "loop,noinit_itable", disk_file, self.directory / rack)
        # The loop device keeps the file open.
        run_program("umount", "--lazy", disk_file)

    def _remount_rack(self, rack):
        # The kernel releases the files of a killed process's io_uring asynchronously.
        command = ["umount", self.directory / rack]
        if not wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, 60):
            raise RuntimeError(f"rack={rack} stayed busy after its processes ended")
        self._disk_servers[rack].wait()
        self._mount_rack(rack)
