"""Starts Ceph without authentication. Its pool "benchmark" has three copies in three racks, or is
erasure-coded."""

import json
import subprocess
import uuid
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from local_cluster import wait_until

TIMEOUT_SECONDS = 180
SETTINGS = {
    "ms_bind_msgr1": "false", "mgr_initial_modules": "iostat", "log_file": "/dev/null",
    "mon_cluster_log_file": "/dev/null", "osd_pool_default_pg_autoscale_mode": "off",
    **{f"auth_{peer}_required": "none" for peer in ("cluster", "service", "client")},
    **{f"debug_{part}": "0/0" for part in ("ms", "osd", "bluestore", "bluefs", "bdev", "rocksdb")}}
# RS(12,6) with two shards in each of nine racks. No profile can express that.
ERASURE_PROFILE = ("k=12", "m=6", "plugin=isa", "technique=cauchy")
ERASURE_RULE = """
rule racks {
    id 1
    type erasure
    min_size 3
    max_size 18
    step set_chooseleaf_tries 50
    step set_choose_tries 500
    step take default
    step choose indep 9 type rack
    step chooseleaf indep 2 type host
    step emit
}
"""


class CephCluster:
    """`command_prefix` runs a program on the monitor's host. The caller ends `processes`."""

    def __init__(self, directory: Path, command_prefix: Sequence[str] = ()) -> None:
        self.directory = directory
        self.config_file = directory / "ceph.conf"
        self.command_prefix = command_prefix
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.group_count = 0

    def start_monitor(self, address: str, settings: Mapping[str, object]) -> None:
        cluster_id = uuid.uuid4()
        endpoint = f"[v2:{address}:3300]"
        values = {"fsid": cluster_id, "mon_host": endpoint, "run_dir": self.directory,
                  "crash_dir": self.directory, **SETTINGS, **settings,
                  **{f"{role}_data": self.directory / "$name" for role in ("mon", "mgr", "osd")}}
        self.config_file.write_text(
            "[global]\n" + "".join(f"{key} = {value}\n" for key, value in values.items()))
        self.run_program("monmaptool", "--create", "--fsid", cluster_id, "--addv", "a", endpoint,
                         "monitor.map")
        self.run_program("ceph-mon", "--conf=ceph.conf", "--id=a", "--mkfs", "--monmap=monitor.map")
        self.start_daemon(self.command_prefix, "mon", "a")
        self.run_ceph("config", "set", "mgr", "mgr/telemetry/enabled", "false", "--force")
        (self.directory / "mgr.a").mkdir()
        self.start_daemon(self.command_prefix, "mgr", "a")

    def start_osd(self, index: int, device: Path, location: str, address: str,
                  command_prefix: Sequence[str] = ()) -> None:
        """`location` has the form "rack=NAME host=NAME"."""
        osd_uuid = uuid.uuid4()
        self.run_ceph("osd", "new", osd_uuid, index)
        data_directory = self.directory / f"osd.{index}"
        data_directory.mkdir()
        (data_directory / "block").symlink_to(device)
        self.run_program("ceph-osd", "--conf=ceph.conf", f"--id={index}", "--mkfs",
                         f"--osd-uuid={osd_uuid}")
        self.start_daemon(command_prefix, "osd", str(index), f"--public-addr={address}",
                          "--crush-location", f"root=default {location}")

    def create_pool(self, osd_count: int, group_count: int, is_erasure_coded: bool = False) -> None:
        wait_until(lambda: int(self.run_ceph("osd", "stat")["num_up_osds"]) == osd_count,
                   TIMEOUT_SECONDS)
        self.group_count = group_count
        if is_erasure_coded:
            self.add_erasure_rule()
        else:
            self.run_ceph("osd", "crush", "rule", "create-replicated", "racks", "default", "rack")
        self.run_ceph("osd", "pool", "create", "benchmark", group_count, group_count,
                      *(("erasure", "cold") if is_erasure_coded else ("replicated",)), "racks")
        wait_until(self.is_clean, TIMEOUT_SECONDS)

    def add_erasure_rule(self) -> None:
        self.run_ceph("osd", "erasure-code-profile", "set", "cold", *ERASURE_PROFILE)
        self.run_ceph("osd", "getcrushmap", "--out-file=crush.map")
        source = self.run_program("crushtool", "--decompile", "crush.map")
        (self.directory / "crush.txt").write_text(source + ERASURE_RULE)
        self.run_program("crushtool", "--compile", "crush.txt", "--outfn", "crush.map")
        self.run_ceph("osd", "setcrushmap", "--in-file=crush.map")

    def is_clean(self) -> bool:
        groups = self.run_ceph("status")["pgmap"]
        return groups["num_pgs"] >= self.group_count and all(
            state["state_name"].startswith("active+clean") for state in groups["pgs_by_state"])

    def start_daemon(self, command_prefix: Sequence[str], role: str, daemon_id: str,
                     *options: str) -> None:
        name = f"{role}.{daemon_id}"
        with open(self.directory / f"{name}.log", "wb") as log:
            self.processes[name] = subprocess.Popen(
                [*command_prefix, f"ceph-{role}", "--foreground", f"--conf={self.config_file}",
                 f"--id={daemon_id}", *options],
                env={"PATH": "/usr/sbin:/usr/bin"}, stdout=log, stderr=log, start_new_session=True)

    def run_program(self, *arguments: object) -> str:
        result = subprocess.run(
            [*self.command_prefix, *map(str, arguments)], cwd=self.directory, capture_output=True,
            text=True, timeout=TIMEOUT_SECONDS, check=False)
        assert result.returncode == 0, f"{arguments}: {result.stderr}"
        return result.stdout

    def run_ceph(self, *arguments: object) -> Any:
        output = self.run_program("/usr/bin/python3", "/usr/bin/ceph", "--conf=ceph.conf",
                                  "--format=json", *arguments)
        return json.loads(output) if output.strip().startswith("{") else None
