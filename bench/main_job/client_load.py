"""Runs the load program on the client hosts, and summarizes its operations."""

import collections
import math
import os
import random
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

from local_cluster import GIB, MIB
from shaped_cluster import raise_priority
from storage_system import FILES_PER_TEAM, StorageSystem
from topology import Host


@dataclass
class Operation:
    kind: str
    start_time: float
    latency_seconds: float
    # Zero if the operation failed.
    byte_count: int


def get_machine_cpu_seconds() -> float:
    user, nice, system, _, _, interrupt, soft_interrupt = map(
        int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + interrupt + soft_interrupt) / os.sysconf("SC_CLK_TCK")


def summarize_latencies(operations: list[Operation]) -> dict[str, list[int]]:
    """Returns the p50, p99 and maximum in milliseconds, of all operations and of each kind."""
    latencies = collections.defaultdict(list)
    for operation in sorted(operations, key=lambda operation: operation.latency_seconds):
        for kind in ("all", operation.kind):
            latencies[kind].append(round(operation.latency_seconds * 1000))
    return {kind: [values[math.ceil(fraction * len(values)) - 1] for fraction in (0.5, 0.99, 1)]
            for kind, values in latencies.items()}


def summarize_operations(operations: list[Operation]) -> dict[str, Any]:
    byte_count = sum(operation.byte_count for operation in operations)
    seconds = (max(operation.start_time + operation.latency_seconds for operation in operations)
               - min(operation.start_time for operation in operations))
    return {"goodput_mb_per_second": round(byte_count / seconds / 1e6),
            "operation_count": len(operations),
            "failed_count": sum(operation.byte_count == 0 for operation in operations),
            "p50_p99_max_ms": summarize_latencies(operations)}


class ClientLoad:
    """Runs from its construction until stop_load(), with the given options on each host."""

    def __init__(self, system: StorageSystem, file_bytes: int,
                 options: dict[Host, list[str]]) -> None:
        self.system = system
        self.racks = {host.get_rack() for host in options}
        self.operations: list[Operation] = []
        self.processes: list[tuple[subprocess.Popen[bytes], IO[str]]] = []
        self.start_statistics = system.disks.read_statistics()
        self.start_cpu_seconds = get_machine_cpu_seconds()
        self.start_time = time.time()
        for host, host_options in options.items():
            output = tempfile.TemporaryFile("w+")
            self.processes.append((subprocess.Popen(
                [*system.network.get_command_prefix(host.get_name()), system.load_program,
                 *system.list_client_configs(host), f"--file-bytes={file_bytes}",
                 f"--files-per-team={FILES_PER_TEAM}", f"--seed={random.getrandbits(63)}",
                 *host_options], stdin=subprocess.PIPE, stdout=output, start_new_session=True),
                output))
            raise_priority(self.processes[-1][0].pid)

    def stop_load(self) -> dict[str, Any]:
        """Waits for the running operations, and returns the summary."""
        for process, _ in self.processes:
            assert process.stdin is not None
            process.stdin.close()
        for process, output in self.processes:
            assert process.wait() == 0, f"the load program exited with {process.returncode}"
            with output:
                output.seek(0)
                self.operations += [Operation(kind, float(start), float(latency), int(byte_count))
                                    for kind, _, start, latency, byte_count
                                    in map(str.split, output)]
        byte_count = sum(operation.byte_count for operation in self.operations)
        cpu_seconds = get_machine_cpu_seconds() - self.start_cpu_seconds
        return {**summarize_operations(self.operations),
                "machine_cpu_seconds_per_gib": round(cpu_seconds * GIB / max(byte_count, 1), 1),
                **self.summarize_disks()}

    def summarize_disks(self) -> dict[str, Any]:
        seconds = time.time() - self.start_time
        disks = [{key: value - self.start_statistics[host][key] for key, value in values.items()}
                 for host, values in self.system.disks.read_statistics().items()
                 if host.get_rack() in self.racks]
        totals = {key: sum(disk[key] for disk in disks) for key in disks[0]}
        busy_fractions = [disk["busy_seconds"] / seconds for disk in disks]
        user_bytes = dict.fromkeys(("read_bytes", "written_bytes"), 0)
        for operation in self.operations:
            if operation.kind in ("read", "cat"):
                user_bytes["read_bytes"] += operation.byte_count
            else:
                user_bytes["written_bytes"] += 3 * operation.byte_count
        seek_count = totals["read_seek_count"] + totals["write_seek_count"]
        return {"disk_busy_min_mean_max": [round(fraction, 2) for fraction in (
                    min(busy_fractions), sum(busy_fractions) / len(disks), max(busy_fractions))],
                # Scrub, repair and journals. A negative read rate indicates cache hits.
                "background_read_write_mb_per_second": [
                    round((totals[key] - byte_count) / seconds / 1e6)
                    for key, byte_count in user_bytes.items()],
                "mib_per_seek": round((totals["read_bytes"] + totals["written_bytes"])
                                      / MIB / max(seek_count, 1), 2)}
