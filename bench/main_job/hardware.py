"""The emulated hardware of the main job, and the limits that follow from it."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from local_cluster import MIB, REPOSITORY
from topology import (APPEND_FRACTION, FRAME_BYTES, READ_FRACTION, REPAIR_SHARE,
                      SEGMENT_PAYLOAD_BYTES, Host, Topology)

DISK_SCRIPT = REPOSITORY / "bench/spinning_disk/spinning_disk.sh"
REQUEST_BYTES = 4 * MIB
BACKGROUND_TRANSFER_BYTES = 8 * MIB
CHUNK_BYTES = 256 * MIB
FLUSH_SECONDS = 0.001
REFERENCE_DISK_BANDWIDTH = 150e6
# The average rate of a seven-day scrub of a full reference disk.
REFERENCE_SCRUB_RATE = 17e6
# What fio gets with synced 8 MiB transfers on the reference disk, relative to the model's rate.
SYNCED_TRANSFER_EFFICIENCY = 122 / 131
# The code of cold data on ten racks.
COLD_DATA_COUNT = 12
COLD_MEMBER_COUNT = 18


@dataclass(frozen=True)
class Hardware:
    topology: Topology
    disk_bandwidth: float
    seek_seconds: float
    file_system: str
    disks_per_server: int

    def get_disks_per_rack(self) -> int:
        return len(self.topology.chunkserver_counts) * self.disks_per_server

    def get_scrub_rate(self) -> float:
        """A slower disk is assumed to be smaller in proportion."""
        return REFERENCE_SCRUB_RATE * min(1, self.disk_bandwidth / REFERENCE_DISK_BANDWIDTH)

    def get_flush_seconds(self) -> float:
        return min(FLUSH_SECONDS, self.seek_seconds)

    def list_server_hosts(self) -> list[Host]:
        return [host for host in self.topology.list_hosts() if host.chunkserver_count > 0]

    def list_client_hosts(self) -> list[Host]:
        """Returns the hosts of the masters or the monitor: one in each of the first five racks."""
        return [host for host in self.topology.list_hosts() if host.chunkserver_count == 0]

    def get_access_seconds(self, byte_count: int) -> float:
        return self.seek_seconds + byte_count / self.disk_bandwidth

    def get_background_bandwidth(self) -> float:
        return BACKGROUND_TRANSFER_BYTES / self.get_access_seconds(BACKGROUND_TRANSFER_BYTES)

    def compute_roofline(self, is_degraded: bool) -> float:
        """Returns the goodput at which the disks, the server links or the uplinks are full.

        Each request needs one seek on each disk, and an append one flush. Repair takes its share if
        `is_degraded`, and otherwise scrubbing does."""
        topology = self.topology
        rack_count = topology.rack_count - is_degraded
        server_count = rack_count * len(topology.chunkserver_counts)
        scrub_share = self.get_scrub_rate() / self.get_background_bandwidth()
        access_seconds = self.get_access_seconds(REQUEST_BYTES)
        request_seconds = (READ_FRACTION * access_seconds
                           + 3 * APPEND_FRACTION * (access_seconds + self.get_flush_seconds()))
        disk_limit = (rack_count * self.get_disks_per_rack() * REQUEST_BYTES / request_seconds
                      * (1 - (REPAIR_SHARE if is_degraded else scrub_share)))
        link_share = (1 - REPAIR_SHARE * is_degraded) * SEGMENT_PAYLOAD_BYTES / FRAME_BYTES
        host_limit = server_count * topology.host_bandwidth / (READ_FRACTION + 2 * APPEND_FRACTION)
        # A request's first hop stays in the client's rack if that has one of the three replicas.
        uplink_crossings = 1 - 3 / topology.rack_count + 2 * APPEND_FRACTION
        uplink_limit = rack_count * topology.rack_bandwidth / uplink_crossings
        return min(disk_limit, link_share * min(host_limit, uplink_limit))

    def compute_cold_roofline(self, is_degraded: bool) -> float:
        """Like compute_roofline(), for reads of cold data. A decoded read accesses k + 1 disks."""
        rack_count = self.topology.rack_count
        disk_count = (rack_count - is_degraded) * self.get_disks_per_rack()
        background_share = (REPAIR_SHARE if is_degraded
                            else self.get_scrub_rate() / self.get_background_bandwidth())
        access_count = 1 + is_degraded * COLD_DATA_COUNT / rack_count
        return (disk_count * REQUEST_BYTES / self.get_access_seconds(REQUEST_BYTES)
                * (1 - background_share) / access_count)

    def compute_copy_bound_seconds(self, lost_bytes: int) -> float:
        """Returns the promised repair time without the dead timeout, for an even spread."""
        topology = self.topology
        disk_count = (topology.rack_count - 1) * self.get_disks_per_rack()
        disk_rate = REPAIR_SHARE * SYNCED_TRANSFER_EFFICIENCY * self.get_background_bandwidth()
        return max(topology.compute_copy_bound_seconds(lost_bytes, CHUNK_BYTES),
                   (CHUNK_BYTES + 1.25 * 2 * lost_bytes / disk_count) / disk_rate)


@dataclass(frozen=True)
class Disk:
    host: Host
    directory: Path


class EmulatedDisks:
    """The disks of all servers of `hardware`, below `directory`."""

    def __init__(self, hardware: Hardware, directory: Path) -> None:
        self.hardware = hardware
        self.members = [Disk(host, directory / f"{host.get_name()}d{index}")
                        for host in hardware.list_server_hosts()
                        for index in range(hardware.disks_per_server)]

    def run_script(self, action: str, *arguments: str) -> None:
        environment = {**os.environ, "DISK_MB_PER_SECOND": str(self.hardware.disk_bandwidth / 1e6),
                       "DISK_SEEK_MS": f"{self.hardware.seek_seconds * 1e3:g}",
                       "DISK_FLUSH_MS": str(self.hardware.get_flush_seconds() * 1e3)}
        with ThreadPoolExecutor(len(self.members)) as executor:
            list(executor.map(lambda disk: subprocess.run(
                [DISK_SCRIPT, action, disk.directory, *arguments], env=environment, check=True),
                self.members))

    def read_statistics(self) -> dict[Disk, dict[str, float]]:
        return {disk: json.loads((disk.directory / "fuse/statistics").read_text())
                for disk in self.members}
