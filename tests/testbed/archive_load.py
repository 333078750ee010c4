"""Runs `rackfs bench archive` beside a fault, and audits the repair that follows."""

import json
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from local_cluster import COMMAND_TIMEOUT_SECONDS, LocalCluster, wait_until

MAX_REPAIR_SECONDS = 60
# Bounds the appended data if nothing stops the load.
MAX_LOAD_SECONDS = 90


class ArchiveLoad:
    """A context manager that offers `bytes_per_second`, and sets `report` when it exits."""

    def __init__(self, cluster: LocalCluster, bytes_per_second: float, *options: str) -> None:
        self.process = cluster.start_command(
            "bench", "archive", "--json", "--keep", f"--duration={MAX_LOAD_SECONDS}s",
            f"--rate={bytes_per_second:.0f}B/s", *options,
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.report: dict[str, Any] = {}

    def __enter__(self) -> "ArchiveLoad":
        assert self.process.stderr is not None
        line = self.process.stderr.readline()
        assert "load started" in line, f"the load did not start: {line}"
        return self

    def __exit__(self, exception_type: object, *_: object) -> None:
        self.process.send_signal(signal.SIGKILL if exception_type else signal.SIGTERM)
        output, errors = self.process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
        if not exception_type:
            self.report = json.loads(output or "{}")
            assert self.report.get("is_verified"), (
                f"the load failed with status {self.process.returncode}: {errors}")


def wait_for_repair(cluster: LocalCluster, lost_rack: str) -> None:
    """Waits until `status` shows the servers of `lost_rack` dead and every chunk in three racks."""
    lost_count = len(cluster.get_nodes(role="chunkserver", rack=lost_rack))

    def is_repaired() -> bool:
        status = cluster.get_report("status")
        return bool(status["chunkservers"]["dead"] >= lost_count
                    and status["chunks"]["under_replicated"] == 0)

    wait_until(is_repaired, MAX_REPAIR_SECONDS)


def list_file_paths(cluster: LocalCluster) -> list[str]:
    return [entry["path"] for entry in cluster.get_report("ls", "-r", "/")
            if entry["type"] == "file"]


@dataclass
class RepairAudit:
    # The size of the chunks that had a replica in the lost rack.
    lost_bytes: int
    # The Unix time at which the last of their replicas was written.
    end_time: float


def audit_repair(cluster: LocalCluster, lost_rack: str) -> RepairAudit:
    """Asserts that the disks of the running servers hold every file in three racks."""
    paths = list_file_paths(cluster)
    assert cluster.find_underreplicated_chunks(paths) == []
    lost_ids = {path.name.partition(".")[0]
                for node in cluster.get_nodes(role="chunkserver", rack=lost_rack)
                for path in Path(node.data_directory, "replicas").iterdir()}
    lost_ids &= {extent["chunk_id"] for path in paths
                 for extent in cluster.get_report("locate", path)}
    replicas = [(node, replica) for node, replica in cluster.audit_disks()
                if replica["chunk_id"] in lost_ids]
    lengths = {replica["chunk_id"]: replica["length"] for _, replica in replicas}
    return RepairAudit(sum(lengths.values()), max(
        Path(node.data_directory, replica["path"]).stat().st_mtime for node, replica in replicas))
