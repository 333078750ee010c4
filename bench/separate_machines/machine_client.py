"""Runs one machine's part of each phase. The clients synchronize through files in the cluster."""

import argparse
import json
import random
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from deployment import load_parameters
from local_cluster import MIB, CommandLine
from operations import Report
from rackfs_system import is_rack_repaired
from shaped_cluster import CHUNKSERVER_PORT
from storage_system import MAX_REPAIR_SECONDS, TEAM_COUNT, WARM_UP_SECONDS

POLL_SECONDS = 1
# Leaves time to list the lost chunks within the dead timeout.
PROBE_TIMEOUT_SECONDS = 5
CHUNKSERVER_HTTP_PORT = CHUNKSERVER_PORT + 1000


def poll_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + MAX_REPAIR_SECONDS
    while not predicate():
        assert time.monotonic() < deadline, f"condition is false after {MAX_REPAIR_SECONDS} s"
        time.sleep(POLL_SECONDS)


class MachineClient:
    def __init__(self, arguments: argparse.Namespace, config_directory: Path) -> None:
        self.parameters = load_parameters(arguments.deployment)
        self.index = self.parameters.clients.index(arguments.address)
        self.client_count = len(self.parameters.clients)
        self.output_directory: Path = arguments.output_directory
        self.team_configs = [config_directory / f"team{team}.toml" for team in range(TEAM_COUNT)]
        self.administrator = CommandLine(arguments.deployment / "client.toml")
        self.administrator.program = [self.parameters.get_program()]
        self.random = random.Random(f"{self.parameters.seed} {self.index}")
        self.file_indexes = range(self.index, TEAM_COUNT * self.parameters.files_per_team,
                                  self.client_count)
        self.result: Report = {}

    def run_phases(self) -> None:
        parameters = self.parameters
        self.prepare_teams()
        self.run_phase("store", [f"--create={index}" for index in self.file_indexes])
        for rate in parameters.fault_free:
            self.run_requests("fault-free", rate, lambda: time.sleep(parameters.step_seconds))
        self.run_requests("degraded", parameters.degraded, self.wait_for_repair)
        self.run_phase("read", [f"--read={index}" for index in self.file_indexes])
        self.result["extent_ends"] = [
            (extent["chunk_id"], extent["chunk_offset"] + extent["length"])
            for extent in self.list_extents()]
        self.result["status"] = self.administrator.try_command("status").stdout.decode()
        (self.output_directory / "client.json").write_text(json.dumps(self.result))

    def list_extents(self) -> list[Report]:
        return [extent for index in self.file_indexes for extent in self.administrator.get_report(
            "locate", "/team{}/{}".format(*divmod(index, self.parameters.files_per_team)))]

    def prepare_teams(self) -> None:
        if self.index == 0:
            server_count = sum(map(len, self.parameters.racks))
            poll_until(lambda: bool(
                self.administrator.get_report("status")["chunkservers"]["live"] == server_count))
            for path in self.team_configs:
                self.administrator.write_file(f"/{path.name}", self.administrator.run_command(
                    "team", "add", path.stem, "--client-config=-"))
        self.wait_for_clients("teams")
        rack_index = self.index % (len(self.parameters.racks) - 1)
        for path in self.team_configs:
            path.write_bytes(self.administrator.read_file(f"/{path.name}")
                             + f'rack = "rack{rack_index}"\n'.encode())

    def wait_for_clients(self, barrier_name: str) -> None:
        directory = f"/barriers/{barrier_name}"
        self.administrator.run_command("mkdir", "-p", f"{directory}/{self.index}")
        poll_until(lambda: len(self.administrator.list_names(directory)) == self.client_count)

    def run_phase(self, name: str, options: list[str],
                  wait_for_end: Callable[[], None] = lambda: None) -> None:
        self.wait_for_clients(name)
        print(f"phase {name} started", flush=True)
        with (self.output_directory / f"{name}.operations").open("w") as output, subprocess.Popen(
                [self.parameters.get_program("rackfs_load"), *self.team_configs, *options,
                 f"--file-bytes={self.parameters.file_mib * MIB}",
                 f"--files-per-team={self.parameters.files_per_team}",
                 f"--seed={self.random.getrandbits(63)}"],
                stdin=subprocess.PIPE, stdout=output) as load:
            wait_for_end()
        assert load.returncode == 0, f"the load program exited with {load.returncode}"

    def run_requests(self, name: str, rate: int, wait_for_end: Callable[[], None]) -> None:
        self.run_phase(f"{name}-{rate}",
                       [f"--rate={rate * 1e6 / self.client_count}", "--verify-appends"],
                       wait_for_end)

    def wait_for_repair(self) -> None:
        time.sleep(WARM_UP_SECONDS)
        assert not self.is_rack_lost(), "the last rack was lost before the degraded phase"
        print("cut the last rack now", flush=True)
        poll_until(self.is_rack_lost)
        lost_servers = self.parameters.racks[-1]
        self.result["lost_chunk_ids"] = [
            extent["chunk_id"] for extent in self.list_extents()
            if any(replica["server"] in lost_servers for replica in extent["replicas"])]
        poll_until(lambda: is_rack_repaired(self.administrator, len(lost_servers)))
        self.result["repair_end_time"] = time.time()

    def is_rack_lost(self) -> bool:
        """Records the start of the last successful probe as the time of the fault."""
        probe_time = time.time()
        try:
            socket.create_connection((self.parameters.racks[-1][0], CHUNKSERVER_HTTP_PORT),
                                     PROBE_TIMEOUT_SECONDS).close()
        except OSError:
            return True
        self.result["fault_time"] = probe_time
        return False


def run_client(arguments: argparse.Namespace) -> None:
    arguments.output_directory.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as config_directory:
        MachineClient(arguments, Path(config_directory)).run_phases()
