"""Ceph as the system under test: BlueStore on raw disks, with three copies in three racks or
with an erasure code.

These choices favor Ceph: it has no authentication or encryption, acknowledges two copies while a
rack is down, does not scrub, and is told at once that the lost rack is down.
"""

import contextlib
import math
import threading
import time
from collections.abc import Container, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ceph_cluster import CephCluster
from hardware import COLD_DATA_COUNT, COLD_MEMBER_COUNT, Disk
from shaped_cluster import raise_priority
from storage_system import DEAD_TIMEOUT_SECONDS, TEAM_COUNT, StorageSystem, compile_load_program
from topology import Host

# As Ceph recommends, before rounding the pool's count to a power of two.
PLACEMENT_GROUPS_PER_OSD = 100
SETTINGS = {
    # Reads must come from the disks.
    "bluestore_default_buffered_read": "false", "osd_memory_target": str(2 << 30),
    # With the defaults, recovery has a fifth of the rate of rackfs.
    "osd_recovery_sleep_hdd": "0", "osd_max_backfills": "4",
    # Peering needs two OSD map epochs, and by default the monitor commits one each second.
    "paxos_propose_interval": "0.05", "paxos_min_wait": "0.01"}
# Each OSD reports its usage every 5 s.
STATISTICS_DELAY_SECONDS = 12
AIO_LIMIT_FILE = Path("/proc/sys/fs/aio-max-nr")
# The package ceph-osd sets this at the next boot. The kernel's default suffices for 15 OSDs.
MIN_AIO_LIMIT = 1 << 20


@contextlib.contextmanager
def raise_aio_limit() -> Iterator[None]:
    previous_limit = AIO_LIMIT_FILE.read_text()
    AIO_LIMIT_FILE.write_text(str(max(int(previous_limit), MIN_AIO_LIMIT)))
    try:
        yield
    finally:
        AIO_LIMIT_FILE.write_text(previous_limit)


class CephSystem(StorageSystem):
    def start_cluster(self, settings: dict[str, str], scrub_period_seconds: float) -> None:
        self.directory = self.network.directory
        self.directory.mkdir()
        if self.is_cold:
            self.write_amplification = COLD_MEMBER_COUNT / COLD_DATA_COUNT
        self.monitor_host = self.hardware.list_client_hosts()[0]
        self.cluster = CephCluster(self.directory,
                                   self.network.get_command_prefix(self.monitor_host.get_name()))
        with ThreadPoolExecutor(32) as executor:
            compilation = executor.submit(compile_load_program, self.directory / "rados_load",
                                          "rados_store.cc", "-lrados")
            disk_creation = executor.submit(self.disks.run_script, "create", "raw")
            self.cluster.start_monitor(self.monitor_host.get_address(), SETTINGS | settings)
            disk_creation.result()
            osd_count = len(self.disks.members)
            list(executor.map(self.start_osd, range(osd_count), self.disks.members))
        self.load_program = compilation.result()
        for process in self.cluster.processes.values():
            raise_priority(process.pid)
        group_count = osd_count * PLACEMENT_GROUPS_PER_OSD / (
            COLD_MEMBER_COUNT if self.is_cold else 3)
        self.cluster.create_pool(osd_count, 2 ** round(math.log2(group_count)), self.is_cold)

    def start_osd(self, index: int, disk: Disk) -> None:
        host = disk.host
        self.cluster.start_osd(
            index, (disk.directory / "device").resolve(),
            f"rack={host.get_rack()} host={host.get_name()}", host.get_address(),
            self.network.get_command_prefix(host.get_name()))

    def list_client_configs(self, host: Host) -> list[Path]:
        path = self.directory / f"{host.get_name()}.conf"
        path.write_text(self.cluster.config_file.read_text()
                        + f"crush_location = root=default rack={self.get_client_rack(host)}\n")
        return [path] * TEAM_COUNT

    def get_leader_rack(self) -> str:
        return self.monitor_host.get_rack()

    def cut_rack_power(self, rack: str) -> None:
        indexes = [index for index, disk in enumerate(self.disks.members)
                   if disk.host.get_rack() == rack]
        self.lost_bytes = self.measure_osd_bytes(indexes)
        self.network.drop_packets((rack, None), (None, rack))
        for index in indexes:
            self.cluster.processes[f"osd.{index}"].kill()
        # Without the flag, each new interval waits up to 16 s for the read leases of these OSDs.
        self.cluster.run_ceph("osd", "down", *indexes, "--definitely-dead")
        threading.Timer(DEAD_TIMEOUT_SECONDS, self.remove_rack, [rack, indexes]).start()

    def remove_rack(self, rack: str, indexes: list[int]) -> None:
        if self.is_cold:
            # The rule would otherwise keep choosing the rack, and find no host in it.
            self.cluster.run_ceph("osd", "crush", "reweight-subtree", rack, 0)
        self.cluster.run_ceph("osd", "out", *indexes)

    def measure_osd_bytes(self, indexes: Container[int]) -> int:
        return sum(int(osd["kb_used_data"]) << 10
                   for osd in self.cluster.run_ceph("osd", "df")["nodes"] if osd["id"] in indexes)

    def measure_stored_bytes(self) -> int:
        time.sleep(STATISTICS_DELAY_SECONDS)
        return self.measure_osd_bytes(range(len(self.disks.members)))

    def is_repaired(self, lost_rack: str) -> bool:
        return self.cluster.is_clean()

    def audit_repair(self, lost_rack: str) -> int:
        """Relies on Ceph's own report."""
        return self.lost_bytes
