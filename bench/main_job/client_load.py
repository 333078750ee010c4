"""Runs the load program on the client hosts, and summarizes its operations."""

import os
import random
import subprocess
import tempfile
from pathlib import Path
from typing import IO, Any

from disk_meter import DiskMeter
from local_cluster import GIB
from operations import Operation, parse_operations, summarize_operations
from shaped_cluster import raise_priority
from storage_system import FILES_PER_TEAM, StorageSystem
from topology import Host


def get_machine_cpu_seconds() -> float:
    user, nice, system, _, _, interrupt, soft_interrupt = map(
        int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + interrupt + soft_interrupt) / os.sysconf("SC_CLK_TCK")


def get_process_cpu_seconds(pid: int) -> float:
    """Includes the threads that have ended. The process must not have been reaped."""
    user, system = map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])
    return (user + system) / os.sysconf("SC_CLK_TCK")


class ClientLoad:
    """Runs from its construction until stop_load(), with a process for each host and options."""

    def __init__(self, system: StorageSystem, file_bytes: int,
                 options: list[tuple[Host, list[str]]], is_one_file: bool = False) -> None:
        self.system = system
        self.operations: list[Operation] = []
        self.processes: list[tuple[subprocess.Popen[bytes], IO[str]]] = []
        self.disk_meter = DiskMeter(system)
        self.start_cpu_seconds = get_machine_cpu_seconds()
        self.server_start_cpu_seconds = {pid: get_process_cpu_seconds(pid)
                                         for pids in system.list_server_pids().values()
                                         for pid in pids}
        configs = {host: list(map(str, system.list_client_configs(host))) for host, _ in options}
        for host, host_options in options:
            output = tempfile.TemporaryFile("w+")
            file_options = ([configs[host][0], "--files-per-team=1"] if is_one_file
                            else [*configs[host], f"--files-per-team={FILES_PER_TEAM}"])
            self.processes.append((subprocess.Popen(
                [*system.get_client_prefix(host), system.load_program,
                 *file_options, f"--file-bytes={file_bytes}", f"--seed={random.getrandbits(63)}",
                 *host_options], stdin=subprocess.PIPE, stdout=output, start_new_session=True),
                output))
            raise_priority(self.processes[-1][0].pid)

    def stop_load(self) -> dict[str, Any]:
        """Waits for the running operations, and returns the summary."""
        for process, _ in self.processes:
            assert process.stdin is not None
            process.stdin.close()
        role_cpu_seconds = {"client": 0.0}
        for process, output in self.processes:
            os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
            role_cpu_seconds["client"] += get_process_cpu_seconds(process.pid)
            assert process.wait() == 0, f"the load program exited with {process.returncode}"
            with output:
                output.seek(0)
                self.operations += parse_operations(output)
        byte_count = sum(operation.byte_count for operation in self.operations
                         if operation.kind != "progress")
        cpu_seconds = get_machine_cpu_seconds() - self.start_cpu_seconds
        for role, pids in self.system.list_server_pids().items():
            role_cpu_seconds[role] = sum(
                get_process_cpu_seconds(pid) - self.server_start_cpu_seconds[pid] for pid in pids)
        gib_count = max(byte_count, 1) / GIB
        return {**summarize_operations(self.operations),
                "machine_cpu_seconds_per_gib": round(cpu_seconds / gib_count, 1),
                "role_cpu_seconds_per_gib": {role: round(seconds / gib_count, 2)
                                             for role, seconds in role_cpu_seconds.items()},
                **self.disk_meter.summarize_usage(self.operations)}
