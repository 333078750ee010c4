"""Ceph as the system under test: BlueStore on raw disks, with three copies in three racks.

These choices favor Ceph: it has no authentication or encryption, acknowledges two copies while a
rack is down, does not scrub, and is told at once that the lost rack is down.
"""

import json
import math
import subprocess
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from hardware import Disk
from local_cluster import wait_until
from shaped_cluster import raise_priority
from storage_system import DEAD_TIMEOUT_SECONDS, TEAM_COUNT, StorageSystem, compile_load_program
from topology import Host

# As Ceph recommends, before rounding the pool's count to a power of two.
PLACEMENT_GROUPS_PER_OSD = 100
SETTINGS = {
    "ms_bind_msgr1": "false", "mgr_initial_modules": "iostat", "log_file": "/dev/null",
    "mon_cluster_log_file": "/dev/null", "osd_pool_default_pg_autoscale_mode": "off",
    # Reads must come from the disks.
    "bluestore_default_buffered_read": "false", "osd_memory_target": str(2 << 30),
    # With the defaults, recovery has a fifth of the rate of rackfs.
    "osd_recovery_sleep_hdd": "0", "osd_max_backfills": "4",
    # Peering needs two OSD map epochs, and by default the monitor commits one each second.
    "paxos_propose_interval": "0.05", "paxos_min_wait": "0.01",
    **{f"auth_{peer}_required": "none" for peer in ("cluster", "service", "client")},
    **{f"debug_{part}": "0/0" for part in ("ms", "osd", "bluestore", "bluefs", "bdev", "rocksdb")}}


class CephSystem(StorageSystem):
    def start_cluster(self, settings: dict[str, str], scrub_period_seconds: float) -> None:
        self.directory = self.network.directory
        self.directory.mkdir()
        self.monitor_host = self.hardware.list_client_hosts()[0]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        with ThreadPoolExecutor(32) as executor:
            compilation = executor.submit(compile_load_program, self.directory / "rados_load",
                                          "rados_store.cc", "-lrados")
            disk_creation = executor.submit(self.disks.run_script, "create", "raw")
            self.start_monitor(settings)
            disk_creation.result()
            osd_count = len(self.disks.members)
            list(executor.map(self.start_osd, range(osd_count), self.disks.members))
        self.load_program = compilation.result()
        wait_until(lambda: int(self.run_ceph("osd", "stat")["num_up_osds"]) == osd_count, 180)
        self.group_count: int = 2 ** round(math.log2(osd_count * PLACEMENT_GROUPS_PER_OSD / 3))
        self.run_ceph("osd", "crush", "rule", "create-replicated", "racks", "default", "rack")
        self.run_ceph("osd", "pool", "create", "benchmark", self.group_count,
                      self.group_count, "replicated", "racks")
        wait_until(self.is_clean, 180)

    def start_monitor(self, settings: dict[str, str]) -> None:
        cluster_id = uuid.uuid4()
        address = f"[v2:{self.monitor_host.get_address()}:3300]"
        values = {"fsid": cluster_id, "mon_host": address, "run_dir": self.directory,
                  "crash_dir": self.directory, **SETTINGS, **settings,
                  **{f"{role}_data": self.directory / "$name" for role in ("mon", "mgr", "osd")}}
        (self.directory / "ceph.conf").write_text(
            "[global]\n" + "".join(f"{key} = {value}\n" for key, value in values.items()))
        self.run_program("monmaptool", "--create", "--fsid", cluster_id, "--addv", "a", address,
                         "monitor.map")
        self.run_program("ceph-mon", "--conf=ceph.conf", "--id=a", "--mkfs", "--monmap=monitor.map")
        self.start_daemon(self.monitor_host, "mon", "a")
        self.run_ceph("config", "set", "mgr", "mgr/telemetry/enabled", "false", "--force")
        (self.directory / "mgr.a").mkdir()
        self.start_daemon(self.monitor_host, "mgr", "a")

    def start_osd(self, index: int, disk: Disk) -> None:
        host = disk.host
        osd_uuid = uuid.uuid4()
        self.run_ceph("osd", "new", osd_uuid, index)
        data_directory = self.directory / f"osd.{index}"
        data_directory.mkdir()
        (data_directory / "block").symlink_to((disk.directory / "device").resolve())
        self.run_program("ceph-osd", "--conf=ceph.conf", f"--id={index}", "--mkfs",
                         f"--osd-uuid={osd_uuid}")
        self.start_daemon(host, "osd", str(index), f"--public-addr={host.get_address()}",
                          "--crush-location",
                          f"root=default rack={host.get_rack()} host={host.get_name()}")

    def start_daemon(self, host: Host, role: str, daemon_id: str, *options: str) -> None:
        name = f"{role}.{daemon_id}"
        with open(self.directory / f"{name}.log", "wb") as log:
            self.processes[name] = subprocess.Popen(
                [*self.network.get_command_prefix(host.get_name()), f"ceph-{role}", "--foreground",
                 f"--conf={self.directory}/ceph.conf", f"--id={daemon_id}", *options],
                env={"PATH": "/usr/sbin:/usr/bin"}, stdout=log, stderr=log, start_new_session=True)
        raise_priority(self.processes[name].pid)

    def run_program(self, *arguments: object) -> str:
        result = subprocess.run(
            [*self.network.get_command_prefix(self.monitor_host.get_name()), *map(str, arguments)],
            cwd=self.directory, capture_output=True, text=True, timeout=180, check=False)
        assert result.returncode == 0, f"{arguments}: {result.stderr}"
        return result.stdout

    def run_ceph(self, *arguments: object) -> Any:
        output = self.run_program("/usr/bin/python3", "/usr/bin/ceph", "--conf=ceph.conf",
                                  "--format=json", *arguments)
        return json.loads(output) if output.strip().startswith("{") else None

    def list_client_configs(self, host: Host) -> list[Path]:
        path = self.directory / f"{host.get_name()}.conf"
        path.write_text((self.directory / "ceph.conf").read_text()
                        + f"crush_location = root=default rack={self.get_client_rack(host)}\n")
        return [path] * TEAM_COUNT

    def get_leader_rack(self) -> str:
        return self.monitor_host.get_rack()

    def cut_rack_power(self, rack: str) -> None:
        indexes = [index for index, disk in enumerate(self.disks.members)
                   if disk.host.get_rack() == rack]
        self.lost_bytes = sum(int(osd["kb_used_data"]) << 10
                              for osd in self.run_ceph("osd", "df")["nodes"]
                              if osd["id"] in indexes)
        self.network.drop_packets((rack, None), (None, rack))
        for index in indexes:
            self.processes[f"osd.{index}"].kill()
        # Without the flag, each new interval waits up to 16 s for the read leases of these OSDs.
        self.run_ceph("osd", "down", *indexes, "--definitely-dead")
        threading.Timer(DEAD_TIMEOUT_SECONDS, self.run_ceph, ["osd", "out", *indexes]).start()

    def is_clean(self) -> bool:
        groups = self.run_ceph("status")["pgmap"]
        return groups["num_pgs"] >= self.group_count and all(
            state["state_name"].startswith("active+clean") for state in groups["pgs_by_state"])

    def is_repaired(self, lost_rack: str) -> bool:
        return self.is_clean()

    def audit_repair(self, lost_rack: str) -> int:
        """Relies on Ceph's own report."""
        return self.lost_bytes
