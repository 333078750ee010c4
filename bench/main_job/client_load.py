"""Runs the load program on the client hosts, and summarizes its operations."""

import os
import random
import subprocess
import tempfile
import time
from pathlib import Path
from typing import IO, Any

from local_cluster import GIB, MIB
from operations import Operation, parse_operations, summarize_operations
from shaped_cluster import raise_priority
from storage_system import FILES_PER_TEAM, StorageSystem
from topology import Host


def get_machine_cpu_seconds() -> float:
    user, nice, system, _, _, interrupt, soft_interrupt = map(
        int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + interrupt + soft_interrupt) / os.sysconf("SC_CLK_TCK")


class ClientLoad:
    """Runs from its construction until stop_load(), with a process for each host and options."""

    def __init__(self, system: StorageSystem, file_bytes: int,
                 options: list[tuple[Host, list[str]]], is_one_file: bool = False) -> None:
        self.system = system
        self.operations: list[Operation] = []
        self.processes: list[tuple[subprocess.Popen[bytes], IO[str]]] = []
        self.start_statistics = system.disks.read_statistics()
        self.start_cpu_seconds = get_machine_cpu_seconds()
        self.start_time = time.time()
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
        for process, output in self.processes:
            assert process.wait() == 0, f"the load program exited with {process.returncode}"
            with output:
                output.seek(0)
                self.operations += parse_operations(output)
        byte_count = sum(operation.byte_count for operation in self.operations
                         if operation.kind != "progress")
        cpu_seconds = get_machine_cpu_seconds() - self.start_cpu_seconds
        return {**summarize_operations(self.operations),
                "machine_cpu_seconds_per_gib": round(cpu_seconds * GIB / max(byte_count, 1), 1),
                **self.summarize_disks()}

    def summarize_disks(self) -> dict[str, Any]:
        seconds = time.time() - self.start_time
        disks = [{key: value - self.start_statistics[disk][key] for key, value in values.items()}
                 for disk, values in self.system.disks.read_statistics().items()
                 if disk.host.get_rack() != self.system.lost_rack]
        totals = {key: sum(disk[key] for disk in disks) for key in disks[0]}
        busy_fractions = [disk["busy_seconds"] / seconds for disk in disks]
        user_bytes = dict.fromkeys(("read_bytes", "written_bytes"), 0)
        for operation in self.operations:
            if operation.kind in ("read", "cat"):
                user_bytes["read_bytes"] += operation.byte_count
            elif operation.kind != "progress":
                user_bytes["written_bytes"] += round(
                    self.system.write_amplification * operation.byte_count)
        read_rate, write_rate = ((totals[key] - byte_count) / seconds / 1e6
                                 for key, byte_count in user_bytes.items())
        seek_count = totals["read_seek_count"] + totals["write_seek_count"]
        return {"disk_busy_min_mean_max": [round(fraction, 2) for fraction in (
                    min(busy_fractions), sum(busy_fractions) / len(disks), max(busy_fractions))],
                # Scrub, repair and journals. A negative read rate indicates cache hits.
                "background_read_write_mb_per_second": [round(read_rate), round(write_rate)],
                # Repair reads what it writes. The rest includes hedged reads.
                "scrub_mb_per_second_per_disk": round((read_rate - write_rate) / len(disks), 1),
                "mib_per_seek": round((totals["read_bytes"] + totals["written_bytes"])
                                      / MIB / max(seek_count, 1), 2)}
