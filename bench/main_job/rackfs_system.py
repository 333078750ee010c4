"""Any build of rackfs as the system under test, with TLS and default chunks."""

import collections
import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from hardware import EmulatedDisks
from local_cluster import CommandLine, wait_until
from operations import Report
from shaped_cluster import ShapedCluster
from shaped_network import ShapedNetwork
from storage_system import (DEAD_TIMEOUT_SECONDS, MAX_REPAIR_SECONDS, TEAM_COUNT, StorageSystem,
                            compile_load_program)
from topology import Host

# Passes take this fraction of the period and follow each other at once, as in scrubber.cc.
SCRUB_PASS_FRACTION = 0.8
# Of the size of a replica file to the length of its chunk, if it was written in large records.
MAX_FILE_OVERHEAD = 1.01


def compile_rackfs_load(checkout: Path) -> Path:
    build_directory = checkout / "build/release"
    library = next(build_directory.glob("**/librackfs.so"))
    return compile_load_program(
        build_directory / "rackfs_load", "rackfs_store.cc", f"-I{checkout}/include", str(library),
        f"-Wl,-rpath,{library.parent}")


def is_rack_repaired(administrator: CommandLine, lost_count: int) -> bool:
    status = administrator.get_report("status")
    assert status["chunkservers"]["dead"] <= lost_count, "a live server was declared dead"
    return bool(status["chunkservers"]["dead"] == lost_count
                and status["chunks"]["under_replicated"] == 0)


class RackfsSystem(StorageSystem):
    def __init__(self, network: ShapedNetwork, disks: EmulatedDisks, checkout: Path,
                 uses_cache: bool = False) -> None:
        """`checkout` has the binary and the shared library in build/release."""
        super().__init__(network, disks)
        self.checkout = checkout
        self.uses_cache = uses_cache
        self.build_directory = checkout / "build/release"
        self.cluster = ShapedCluster(network, str(self.build_directory / "rackfs"),
                                     self.hardware.disks_per_server)
        self.team_configs: list[str] = []

    def start_cluster(self, settings: dict[str, str], scrub_period_seconds: float) -> None:
        with ThreadPoolExecutor() as executor:
            compilation = executor.submit(compile_rackfs_load, self.checkout)
            self.disks.run_script("create", self.hardware.file_system)
        self.load_program = compilation.result()
        has_cache = b"chunkserver.cache_size" in self.cluster.run_command("settings")
        if has_cache and not self.uses_cache:
            settings = {"chunkserver.cache_size": "0B", **settings}
        self.cluster.create_nodes({
            "liveness.dead_timeout": f"{DEAD_TIMEOUT_SECONDS}s",
            "disk.bandwidth": f"{self.hardware.disk_bandwidth:.0f}B/s",
            **self.choose_scrub_settings(scrub_period_seconds), **settings})
        mount_points = [path for node in self.cluster.get_nodes(role="chunkserver")
                        for path in self.cluster.list_disk_directories(node)]
        for disk, path in zip(self.disks.members, mount_points, strict=True):
            subprocess.run(["mount", "--mkdir", "--bind", disk.directory / "data", path],
                           check=True)
        self.cluster.start_processes()
        self.team_configs = [
            self.cluster.run_command("team", "add", f"team{index}", "--client-config=-").decode()
            for index in range(TEAM_COUNT)]

    def choose_scrub_settings(self, scrub_period_seconds: float) -> dict[str, str]:
        """Gives each disk the scrub rate of a full one, under the default deadline of seven days.

        Release 0.1.0 can only shorten the period. See journal/scrub-pacing.md."""
        if b"scrub.min_rate" in self.cluster.run_command("settings"):
            rate = self.hardware.get_scrub_rate() / SCRUB_PASS_FRACTION
            return {"scrub.min_rate": f"{rate:.0f}B/s"}
        return {"scrub.period": f"{scrub_period_seconds:.0f}s"}

    def list_client_configs(self, host: Host) -> list[Path]:
        paths = []
        for index, config in enumerate(self.team_configs):
            paths.append(self.network.directory / f"{host.get_name()}-team{index}.toml")
            paths[-1].write_text(f'{config}rack = "{self.get_client_rack(host)}"\n')
        return paths

    def get_leader_rack(self) -> str:
        return self.cluster.get_leader().rack

    def cut_rack_power(self, rack: str) -> None:
        self.cluster.cut_rack_power(rack)

    def is_repaired(self, lost_rack: str) -> bool:
        return is_rack_repaired(self.cluster,
                                len(self.cluster.get_nodes(role="chunkserver", rack=lost_rack)))

    def is_scrub_overdue(self) -> bool:
        return b"scrub is overdue" in self.cluster.try_command("status").stdout

    def list_server_pids(self) -> dict[str, list[int]]:
        return {role: [node.pid for node in self.cluster.get_nodes(role=role) if node.pid]
                for role in ("master", "chunkserver")}

    def wait_for_parity(self) -> None:
        deadline = time.monotonic() + MAX_REPAIR_SECONDS
        while self.cluster.try_command("wait-healthy", "--encoded", "--for=0s",
                                       "--timeout=10s").returncode != 0:
            assert time.monotonic() < deadline, f"encoding does not end: {self.describe_parity()}"

    def describe_parity(self) -> Report:
        parity = self.cluster.get_report("status").get("parity", {})
        counts = [parity.get("stripes", 0), parity.get("pending_stripes", 0)]
        if not any(counts):
            return {}
        return {"committed_pending_stripe_counts": counts,
                "gb_with_parity": round(parity["bytes_with_parity"] / 1e9, 1)}

    def convert_files(self, byte_count: int) -> Report:
        start_time = time.monotonic()
        self.cluster.run_command("storage-class", "/", "cold")
        encoding_seconds = 0.0
        while True:
            # This lets the last, narrow stripes start. It keeps failing if a remainder stays
            # standard, because that gets no parity in this scenario.
            self.cluster.try_command("wait-healthy", "--encoded", "--for=0s", "--timeout=3s")
            seconds = time.monotonic() - start_time
            cold = self.cluster.get_report("status")["cold"]
            if cold["stripes"] > 0 and cold["bytes_to_encode"] == 0:
                encoding_seconds = encoding_seconds or seconds
                if cold["bytes_to_reduce"] + cold["stripes_to_replace"] == 0:
                    break
            assert seconds < MAX_REPAIR_SECONDS, f"the conversion does not end: cold={cold}"
        expected_bytes: int = (cold["cold_bytes"] + cold["overhead_bytes"]
                               + 3 * cold["remainder_bytes"])
        wait_until(lambda: self.measure_stored_bytes() < expected_bytes * MAX_FILE_OVERHEAD)
        megabytes = cold["cold_bytes"] / 1e6
        return {"cold_code": cold["code"], "cold_share": round(cold["cold_bytes"] / byte_count, 3),
                "encoding_mb_per_second": round(megabytes / encoding_seconds),
                # Includes the reduction to one copy.
                "conversion_mb_per_second": round(megabytes / seconds)}

    def measure_stored_bytes(self) -> int:
        byte_count = 0
        for disk in self.disks.members:
            for path in (disk.directory / "data/replicas").iterdir():
                with contextlib.suppress(FileNotFoundError):
                    byte_count += path.stat().st_size
        return byte_count

    def audit_repair(self, lost_rack: str) -> int:
        """Uses the names of the replica files, which a repair sets after its CRC check and sync."""
        lost_chunk_ids = set()
        sealed_lengths = {}
        racks = collections.defaultdict(set)
        for disk in self.disks.members:
            for path in (disk.directory / "data/replicas").iterdir():
                chunk_id, *fields = path.name.split(".")
                if disk.host.get_rack() == lost_rack:
                    lost_chunk_ids.add(chunk_id)
                elif path.suffix == ".sealed":
                    racks[chunk_id].add(disk.host.get_rack())
                    sealed_lengths[chunk_id] = int(fields[0])
        # Nothing is deleted after a conversion, so the files that no extent names are parity.
        # Otherwise they may belong to an aborted stripe, so lost parity does not extend the bound.
        if not self.is_cold:
            lost_chunk_ids &= {
                extent["chunk_id"] for entry in self.cluster.get_report("ls", "-r", "/")
                if entry["type"] == "file"
                for extent in self.cluster.get_report("locate", entry["path"])}
        unrepaired_ids = [chunk_id for chunk_id in lost_chunk_ids
                          if len(racks[chunk_id]) < (1 if self.is_cold else 3)]
        assert not unrepaired_ids, f"chunks are in too few racks: {unrepaired_ids}"
        return sum(sealed_lengths[chunk_id] for chunk_id in lost_chunk_ids)
