"""Runs the load of one client machine through the timetable."""

import json
import random
import re
import subprocess
import threading
import time
from pathlib import Path

from fleet_plan import MASTER_PORT, Machine
from local_cluster import CommandLine
from operations import Report, parse_operations
from topology import MASTER_COUNT

POLL_SECONDS = 0.5
STATUS_KEYS = ("leader", "chunkservers", "chunks", "repair", "parity")
# The first and last phase of each open-loop load, and its key in the profile.
REQUEST_LOADS = (("mix", "repair", "mix"), ("shared", "shared", "shared"),
                 ("overload", "overload", "overload"),
                 ("before_restart", "after_restart", "restart"),
                 ("shared_without_cache", "shared_without_cache", "shared"),
                 ("encoding", "encoding", "mix"))


class FleetClient:
    def __init__(self, machine: Machine) -> None:
        self.machine = machine
        self.profile = machine.profile
        self.client_index = self.profile.get_role(machine.index)[1]
        masters = json.dumps([f"{machine.get_address(index)}:{MASTER_PORT}"
                              for index in range(MASTER_COUNT)])
        self.administrator = CommandLine(machine.write_secret("administrator.toml", re.sub(
            r"(?m)^masters = .*", f"masters = {masters}",
            (machine.bundle / "keys/client.toml").read_text())))
        self.administrator.program = [machine.get_program()]
        self.team_configs: list[Path] = []
        self.processes: dict[str, list[subprocess.Popen[bytes]]] = {}
        self.result: Report = {"statuses": []}

    def run_timetable(self) -> Report:
        machine = self.machine
        self.result["ready_time"] = machine.get_elapsed_seconds()
        machine.wait_for_phase("start")
        if self.client_index == 0:
            threading.Thread(target=self.record_statuses, daemon=True).start()
            threading.Thread(target=self.administer_cluster, daemon=True).start()
        try:
            self.fetch_team_configs()
            self.transfer_files("store", "--create")
            self.transfer_files("read", "--read")
            for first_phase, last_phase, load_name in REQUEST_LOADS:
                self.offer_requests(first_phase, last_phase, load_name)
            self.transfer_files("verify", "--read")
            machine.wait_for_phase_end("verify")
        finally:
            self.collect_outputs()
        return self.result

    def repeat_command(self, *arguments: str, stdin: bytes = b"") -> bytes:
        """Returns the output of the first attempt that succeeds while the cluster starts."""
        while (result := self.administrator.try_command(*arguments, stdin=stdin)).returncode != 0:
            assert self.machine.get_elapsed_seconds() < self.profile.list_phases()["store"].end, (
                f"{arguments}: {result.stderr.decode()}")
            time.sleep(POLL_SECONDS)
        return result.stdout

    def administer_cluster(self) -> None:
        """Pauses rebalancing and encoding until their own phase, and publishes the teams' keys."""
        self.repeat_command("background", "--set", "rebalance=0%")
        configs = [self.repeat_command("team", "add", f"team{team}", "--client-config=-").decode()
                   for team in range(self.profile.team_count)]
        # An earlier write would choose its servers among the first that registered.
        server_count = self.profile.rack_count * self.profile.servers_per_rack
        while not any(status["chunkservers"]["live"] == server_count
                      for status in self.result["statuses"][-1:]):
            time.sleep(POLL_SECONDS)
        self.repeat_command("put", "-", "/keys", stdin=json.dumps(configs).encode())
        self.machine.wait_for_phase("encoding")
        self.administrator.run_command("background", "--set", "rebalance=100%")
        self.machine.wait_for_phase("verify")
        self.administrator.run_command("background", "--set", "rebalance=0%")
        self.result["fsck"] = self.administrator.try_command("fsck", "--json").stdout.decode()

    def fetch_team_configs(self) -> None:
        self.team_configs = [self.machine.write_secret(f"team{team}.toml", config) for team, config
                             in enumerate(json.loads(self.repeat_command("cat", "/keys")))]

    def record_statuses(self) -> None:
        while True:
            result = self.administrator.try_command("status", "--json", "--timeout=2s")
            if result.returncode == 0:
                status = json.loads(result.stdout)
                self.result["statuses"].append({
                    "time": round(self.machine.get_elapsed_seconds(), 1),
                    **{key: status[key] for key in STATUS_KEYS}})
            time.sleep(POLL_SECONDS)

    def list_process_indexes(self) -> range:
        count = self.profile.processes_per_client
        return range(self.client_index * count, (self.client_index + 1) * count)

    def start_process(self, name: str, command: list[str]) -> None:
        processes = self.processes.setdefault(name, [])
        path = self.machine.state_directory / f"{name}-{len(processes)}"
        with path.open("w") as output, path.with_suffix(".log").open("w") as log:
            # Line buffering keeps the output of a process that is killed at the end.
            processes.append(subprocess.Popen(
                ["stdbuf", "-oL", *command], env=self.administrator.environment,
                stdin=subprocess.PIPE, stdout=output, stderr=log))

    def start_load(self, name: str, *options: str) -> None:
        profile = self.profile
        self.start_process(name, [
            self.machine.get_program("rackfs_load"), *map(str, self.team_configs), *options,
            f"--file-bytes={profile.file_bytes}", f"--seed={random.getrandbits(63)}",
            f"--files-per-team={profile.get_files_per_team()}",
            f"--read-bytes={profile.request_bytes}", f"--append-bytes={profile.request_bytes}"])

    def stop_arrivals(self, name: str) -> None:
        for process in self.processes[name]:
            assert process.stdin is not None
            process.stdin.close()

    def transfer_files(self, phase_name: str, option: str) -> None:
        profile = self.profile
        self.machine.wait_for_phase(phase_name)
        for process_index in self.list_process_indexes():
            file_indexes = range(process_index, profile.team_count * profile.get_files_per_team(),
                                 profile.get_process_count())
            self.start_load(phase_name, f"{option}={','.join(map(str, file_indexes))}")
        self.stop_arrivals(phase_name)

    def offer_requests(self, first_phase: str, last_phase: str, load_name: str) -> None:
        """Shared files are only read, so that both of their phases use the same placement."""
        profile = self.profile
        rate = profile.get_offered_rate(load_name) / profile.get_process_count()
        self.machine.wait_for_phase(first_phase)
        self.kill_processes()
        for process_index in self.list_process_indexes():
            options = ["--read-fraction=1"] if load_name == "shared" else [
                f"--partition-index={process_index}",
                f"--partition-count={profile.get_process_count()}",
                *["--verify-appends"] * (load_name == "restart")]
            self.start_load(first_phase, f"--rate={rate}", *options)
        if load_name == "restart":
            phases = profile.list_phases()
            self.start_process("metadata", [
                self.machine.get_program(), "bench", "metadata", "--mix-only", "--json",
                f"--clients={profile.metadata_sessions_per_client}",
                f"--rate={profile.metadata_rate_per_client}",
                f"--duration={phases['restart'].end - phases[first_phase].start:.0f}s"])
        self.machine.wait_for_phase_end(last_phase)
        self.stop_arrivals(first_phase)

    def kill_processes(self) -> None:
        """Keeps the backlog of one load from distorting the next."""
        for processes in self.processes.values():
            for process in processes:
                process.kill()
                process.wait()

    def collect_outputs(self) -> None:
        """An operation is a row of its kind, start, latency and success."""
        self.kill_processes()
        self.result |= {"operations": {}, "metadata": "", "failed_processes": []}
        for name, processes in self.processes.items():
            for index, process in enumerate(processes):
                if process.returncode != 0:
                    self.result["failed_processes"].append([name, process.returncode])
                output = (self.machine.state_directory / f"{name}-{index}").read_text()
                if name == "metadata":
                    self.result["metadata"] = output
                    continue
                self.result["operations"].setdefault(name, []).extend(
                    (item.kind, round(item.start_time - self.machine.start_time, 2),
                     round(item.latency_seconds, 3), int(item.byte_count > 0))
                    for item in parse_operations(output.splitlines()) if item.kind != "progress")
