#!/usr/bin/python3
"""Runs the main job on emulated spinning disks and shaped links, for builds of rackfs and for Ceph
alternately. Each run stores the files on a new cluster and then executes the selected phases.
It prints one line of JSON for each phase, and at the end a table of the main figures.
Needs root and install.sh; see docs/performance.md."""

import argparse
import contextlib
import json
import math
import os
import random
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[2] / directory)
                for directory in ("bench", "tests/cluster", "tests/testbed")]
from ceph_system import CephSystem, raise_aio_limit  # noqa: E402
from client_load import ClientLoad  # noqa: E402
from command_load import CommandLoad  # noqa: E402
from delay_line import delay_clients  # noqa: E402
from disk_meter import DiskMeter  # noqa: E402
from encoding_progress import observe_encoding  # noqa: E402
from hardware import REQUEST_BYTES, EmulatedDisks, Hardware  # noqa: E402
from interfaces import INTERFACES, InterfaceTransfers  # noqa: E402
from load_search import search_highest_rate  # noqa: E402
from local_cluster import KIB, MIB  # noqa: E402
from operations import Report, list_violations, summarize_latencies, summarize_shares  # noqa: E402
from rackfs_system import RackfsSystem  # noqa: E402
from scenarios import SCENARIOS  # noqa: E402
from shaped_cluster import MEMORY_DIRECTORY  # noqa: E402
from shaped_network import ShapedNetwork  # noqa: E402
from storage_system import (DEAD_TIMEOUT_SECONDS, FILES_PER_TEAM, MAX_REPAIR_SECONDS,  # noqa: E402
                            TEAM_COUNT, WARM_UP_SECONDS, StorageSystem)
from summary import format_summary_line  # noqa: E402
from topology import APPEND_FRACTION, MASTER_COUNT, MEGABIT, Topology  # noqa: E402
from traffic_meter import TrafficMeter  # noqa: E402

FILE_COUNT = TEAM_COUNT * FILES_PER_TEAM
# Relative to the link of a server.
UPLINK_FACTORS = {"A": 10, "B": 1}
CLIENT_LINK_FACTOR = 10
# On nearly empty disks, a shorter period would saturate the few that hold data.
MIN_SCRUB_PERIOD_SECONDS = 60
SMALL_APPEND_BYTES = 64 * KIB
# One server reads a stripe twice, which takes 40 s with members of this size, and 20 minutes with
# full chunks.
ENCODED_FILE_BYTES = 8 * MIB
# The target of the scenario "cold", which is 80% of its roofline.
MIN_COLD_REPAIR_RATE = 48e6
# The number of a rack is one byte of its hosts' addresses.
MAX_RACK_COUNT = 250
# A load with any of these violations is not sustained. Ceph does not promise the second group.
CLIENT_VIOLATIONS = {"failed operations", "p99"}
BACKGROUND_VIOLATIONS = {"repair cap", "repair bound", "scrub deadline"}


def needs_rack_loss(arguments: argparse.Namespace) -> bool:
    return any((arguments.degraded, arguments.degraded_commands, arguments.degraded_one_file))


def needs_team_files(arguments: argparse.Namespace) -> bool:
    return any((arguments.transfers, arguments.fault_free, needs_rack_loss(arguments),
                not (arguments.one_file or arguments.hot_readers)))


def estimate_mean_disk_bytes(hardware: Hardware, arguments: argparse.Namespace) -> float:
    """Returns the bytes on a disk after half of the appends and of the repair.

    The scrub rate is proportional to them, and on a full disk they would hardly grow."""
    rack_count = hardware.topology.rack_count
    file_bytes: int = MIB * (arguments.file_mib * FILE_COUNT * needs_team_files(arguments)
                             + arguments.encoded_mib
                             + arguments.one_file_mib * arguments.one_file
                             * len(arguments.interfaces)
                             + arguments.hot_file_mib * bool(arguments.hot_readers))
    degraded_seconds = arguments.step_seconds
    if len(arguments.degraded) == 1:
        degraded_seconds = hardware.compute_copy_bound_seconds(3 * file_bytes // rack_count)
    appended_bytes: float = APPEND_FRACTION * 1e6 * (
        sum(arguments.fault_free) * arguments.step_seconds
        + sum(arguments.degraded) * degraded_seconds)
    repair_growth = needs_rack_loss(arguments) / (rack_count - 1)
    return (3 * (file_bytes + appended_bytes / 2) * (1 + repair_growth / 2)
            / (rack_count * hardware.get_disks_per_rack()))


@contextlib.contextmanager
def run_system(name: str, arguments: argparse.Namespace) -> Iterator[StorageSystem]:
    link_bandwidth = arguments.link_mbit * MEGABIT
    topology = Topology(link_bandwidth, link_bandwidth * UPLINK_FACTORS[arguments.topology],
                        arguments.racks, chunkserver_counts=(1,) * arguments.servers_per_rack)
    hardware = Hardware(topology, arguments.disk_mb_per_second * 1e6, arguments.seek_ms / 1e3,
                        arguments.file_system, arguments.disks_per_server)
    disk_bytes = estimate_mean_disk_bytes(hardware, arguments)
    with contextlib.ExitStack() as stack:
        if name == "ceph":
            stack.enter_context(raise_aio_limit())
        disks = EmulatedDisks(hardware, Path(stack.enter_context(
            tempfile.TemporaryDirectory(prefix="rackfs-disks-"))))
        stack.callback(disks.run_script, "remove")
        network = ShapedNetwork(topology, MEMORY_DIRECTORY)
        stack.callback(network.remove_resources)
        network.create_links()
        for host in hardware.list_client_hosts():
            network.set_host_bandwidth(host.get_name(), CLIENT_LINK_FACTOR * link_bandwidth)
        system = (CephSystem(network, disks) if name == "ceph"
                  else RackfsSystem(network, disks, Path(name).resolve(),
                                    uses_cache=bool(arguments.hot_readers)))
        system.is_cold = arguments.cold
        assignments = arguments.ceph_set if name == "ceph" else arguments.set
        system.start_cluster(dict(assignment.split("=", 1) for assignment in assignments),
                             max(MIN_SCRUB_PERIOD_SECONDS, disk_bytes / hardware.get_scrub_rate()))
        if arguments.client_delay_ms:
            delay_clients(network, arguments.client_delay_ms / 1e3)
            system.has_remote_clients = True
        yield system


class Trial:
    def __init__(self, system: StorageSystem, arguments: argparse.Namespace) -> None:
        self.system = system
        self.arguments = arguments
        self.file_bytes = arguments.file_mib * MIB
        self.hosts = system.hardware.list_client_hosts()

    def run_phases(self) -> Iterator[Report]:
        if self.arguments.one_file:
            yield from self.transfer_one_file("large")
        if reader_count := self.arguments.hot_readers:
            hot_file_bytes = self.arguments.hot_file_mib * MIB
            self.load_one_file("hot", hot_file_bytes, 1, "--create=0")
            yield {"phase": f"{reader_count} readers of one file", **self.load_one_file(
                "hot", hot_file_bytes, reader_count, "--transfers=1")}
        if self.arguments.encoded_mib:
            self.create_encoded_files()
        if needs_team_files(self.arguments):
            yield {"phase": "store", **self.create_files()}
        for specification in self.arguments.transfers:
            yield {"phase": f"transfers {specification}", **self.run_transfers(specification)}
        for rate in self.arguments.fault_free:
            yield {"phase": "fault-free", **self.run_step(rate, is_degraded=False)}
        if needs_rack_loss(self.arguments):
            yield from self.lose_rack(self.arguments.degraded)
        if self.arguments.cold:
            yield {"phase": "read all files", **self.transfer_all_files("read", self.file_bytes)}

    def load_one_file(self, name: str, file_bytes: int, process_count: int, action: str) -> Report:
        options = [f"--file-prefix={name}", "--read-fraction=1", action]
        return ClientLoad(self.system, file_bytes, [
            (self.hosts[-1 - index % len(self.hosts)], options) for index in range(process_count)],
            is_one_file=True).stop_load()

    def transfer_one_file(self, name: str) -> Iterator[Report]:
        """Ceph has only the library."""
        file_bytes = self.arguments.one_file_mib * MIB
        interfaces = [interface for interface in self.arguments.interfaces
                      if interface != "library"]
        if "library" in self.arguments.interfaces:
            for phase, action in (("one writer", "--create=0"), ("one reader", "--transfers=1")):
                yield {"phase": phase, **self.load_one_file(name, file_bytes, 1, action)}
        if interfaces and isinstance(self.system, RackfsSystem):
            transfers = InterfaceTransfers(self.system, self.hosts[-1], name, file_bytes,
                                           self.arguments.s3_parts)
            for interface in interfaces:
                yield from INTERFACES[interface](transfers)

    def transfer_all_files(self, action: str, file_bytes: int, prefix: str = "") -> Report:
        report = ClientLoad(self.system, file_bytes, [
            (host, [f"--{action}=" + ",".join(map(str, range(index, FILE_COUNT, len(self.hosts)))),
                    *[f"--file-prefix={prefix}"] * bool(prefix)])
            for index, host in enumerate(self.hosts)]).stop_load()
        assert report["failed_count"] == 0, f"a transfer failed: action={action} report={report}"
        return report

    def create_encoded_files(self) -> None:
        """The clients of each batch end their sessions, which seals their chunks."""
        for index in range(math.ceil(self.arguments.encoded_mib * MIB
                                     / (FILE_COUNT * ENCODED_FILE_BYTES))):
            self.transfer_all_files("create", ENCODED_FILE_BYTES, f"encoded{index}-")
        self.system.wait_for_parity()

    def create_files(self) -> Report:
        report = self.transfer_all_files("create", self.file_bytes)
        if self.arguments.cold:
            byte_count = FILE_COUNT * self.file_bytes
            report |= self.system.convert_files(byte_count)
            report["space_factor"] = round(self.system.measure_stored_bytes() / byte_count, 3)
        return report

    def run_transfers(self, specification: str) -> Report:
        count, read_percent = map(int, specification.split(":"))
        options = [(host, [f"--transfers={len(range(index, count, len(self.hosts)))}",
                           f"--read-fraction={read_percent / 100}"])
                   for index, host in enumerate(self.hosts[:count])]
        if append_rate := self.arguments.small_appends * SMALL_APPEND_BYTES:
            options.append((self.hosts[-1], [f"--rate={append_rate}", "--read-fraction=0",
                                             f"--append-bytes={SMALL_APPEND_BYTES}"]))
        load = ClientLoad(self.system, self.file_bytes, options)
        time.sleep(self.arguments.step_seconds)
        return load.stop_load() | summarize_shares(load.operations)

    def start_requests(self, rate: int) -> ClientLoad:
        options = [f"--rate={rate * 1e6 / len(self.hosts)}"]
        if self.arguments.cold:
            options.append("--read-fraction=1")
        return ClientLoad(self.system, self.file_bytes, [(host, options) for host in self.hosts])

    def describe_rate(self, rate: int, is_degraded: bool) -> Report:
        hardware = self.system.hardware
        roofline = (hardware.compute_cold_roofline(is_degraded) if self.arguments.cold
                    else hardware.compute_roofline(is_degraded))
        return {"offered_mb_per_second": rate, "roofline_mb_per_second": round(roofline / 1e6)}

    def run_step(self, rate: int, is_degraded: bool) -> Report:
        load = self.start_requests(rate)
        report = self.describe_rate(rate, is_degraded)
        if self.arguments.observe_encoding and isinstance(self.system, RackfsSystem):
            report |= observe_encoding(self.system, self.arguments.step_seconds)
        else:
            time.sleep(self.arguments.step_seconds)
        return report | load.stop_load()

    def lose_rack(self, rates: list[int]) -> Iterator[Report]:
        leader_rack = self.system.get_leader_rack()
        lost_host = [host for host in self.hosts
                     if (host.get_rack() == leader_rack) == self.arguments.leader_rack][-1]
        self.hosts.remove(lost_host)
        rack = self.system.lost_rack = lost_host.get_rack()
        if worker_count := self.arguments.degraded_commands:
            assert isinstance(self.system, RackfsSystem)
            load = CommandLoad(self.system, self.file_bytes, self.hosts, worker_count)
            yield {"phase": "degraded commands", **self.sustain_load_until_repaired(rack, load)}
            return
        if len(rates) == 1 and not self.arguments.degraded_one_file:
            yield {"phase": "degraded", **self.describe_rate(rates[0], is_degraded=True),
                   **self.sustain_load_until_repaired(rack, self.start_requests(rates[0]))}
            return
        self.system.cut_rack_power(rack)
        time.sleep(DEAD_TIMEOUT_SECONDS + WARM_UP_SECONDS)
        if self.arguments.degraded_one_file:
            for report in self.transfer_one_file("degraded"):
                yield report | {"phase": f"degraded {report['phase']}",
                                "has_repair_ended": self.system.is_repaired(rack)}
        for rate in rates:
            yield {"phase": "degraded step", **self.run_step(rate, is_degraded=True),
                   "has_repair_ended": self.system.is_repaired(rack)}

    def sustain_load_until_repaired(self, rack: str, load: ClientLoad | CommandLoad) -> Report:
        # The meter recognizes only the repair traffic of rackfs.
        meter = TrafficMeter(self.system.network) if isinstance(self.system, RackfsSystem) else None
        time.sleep(WARM_UP_SECONDS)
        parity = self.system.describe_parity()
        fault_time = time.time()
        self.system.cut_rack_power(rack)
        time.sleep(DEAD_TIMEOUT_SECONDS)
        disk_meter = DiskMeter(self.system)
        while not self.system.is_repaired(rack):
            assert time.time() < fault_time + MAX_REPAIR_SECONDS, "the repair does not end"
            time.sleep(1)
        repair_seconds = time.time() - fault_time
        report = load.stop_load()
        if isinstance(load, ClientLoad):
            report["disks_while_copying"] = disk_meter.summarize_usage([
                operation for operation in load.operations
                if operation.start_time > disk_meter.start_time])
        if meter:
            report["peak_repair_link_share"] = round(
                meter.stop_sampling().find_peak_repair_share()[0], 3)
        lost_bytes = self.system.audit_repair(rack)
        copy_seconds = (lost_bytes / MIN_COLD_REPAIR_RATE if self.arguments.cold
                        else self.system.hardware.compute_copy_bound_seconds(lost_bytes))
        return report | {
            "parity_before_fault": parity,
            "p50_p99_max_ms_while_copying": summarize_latencies([
                operation for operation in load.operations if operation.start_time
                > fault_time + DEAD_TIMEOUT_SECONDS + WARM_UP_SECONDS]).get("all"),
            "lost_gb": round(lost_bytes / 1e9, 1), "repair_seconds": round(repair_seconds),
            "repair_mb_per_second": round(
                lost_bytes / (repair_seconds - DEAD_TIMEOUT_SECONDS) / 1e6, 1),
            "bound_seconds": round(DEAD_TIMEOUT_SECONDS + copy_seconds)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("systems", nargs="+", metavar="SYSTEM", help="'ceph', or a built checkout of rackfs")
    add("--scenario", choices=SCENARIOS, help="set the defaults of the options; see scenarios.py")
    add("--transfers", nargs="+", default=[], metavar="COUNT:READ_PERCENT",
        help="phases of concurrent whole-file reads and writes")
    add("--small-appends", type=float, default=0, metavar="PER_SECOND",
        help="appends of 64 KiB beside each phase of --transfers")
    add("--one-file", action=argparse.BooleanOptionalAction, default=False,
        help="one client writes and reads one file through each of --interfaces")
    add("--interfaces", nargs="+", choices=["library", *INTERFACES],
        default=["library", *INTERFACES], help="of --one-file and --degraded-one-file")
    add("--s3-parts", nargs="+", default=["16:64"], metavar="COUNT:MIB",
        help="concurrency and part size of each multipart upload")
    add("--hot-readers", type=int, default=0, metavar="COUNT",
        help="this many processes read the same file")
    add("--fault-free", nargs="+", default=[], type=int, metavar="MB_PER_SECOND",
        help="phases of reads and appends at these offered loads")
    add("--degraded", nargs="+", default=[], type=int, metavar="MB_PER_SECOND",
        help="lose a rack; one load lasts until it is repaired, and several run as steps")
    add("--degraded-commands", type=int, default=0, metavar="COUNT",
        help="lose a rack under this many concurrent `put` and `cat` commands")
    add("--degraded-one-file", action="store_true",
        help="lose a rack, and run the transfers of --one-file during its repair")
    add("--search", choices=["fault-free", "degraded"],
        help="find the highest sustained load of this phase, with a new cluster for each load")
    add("--search-range", nargs=3, type=int, default=[200, 820, 20],
        metavar=("MIN", "MAX", "STEP"), help="the loads that --search bisects, in MB/s")
    add("--cold", action="store_true",
        help="store the files with RS(12,6), which needs ten racks, and offer only reads")
    add("--observe-encoding", action="store_true",
        help="report the rate and the backlog of parity in each step")
    add("--encoded-mib", type=int, default=0,
        help="first store this much in files of 8 MiB, and wait until their stripes are committed")
    add("--leader-rack", action="store_true", help="lose the rack of the leader of rackfs")
    add("--step-seconds", type=float, default=30, help="length of a phase or step")
    add("--runs", type=int, default=1, help="runs of each system")
    add("--seed", type=int, default=1, help="seed of the first run")
    add("--file-mib", type=int, default=1152, help="size of each file, a multiple of 4")
    add("--one-file-mib", type=int, default=3000, help="likewise for the transfers of one file")
    add("--hot-file-mib", type=int, default=256, help="likewise for --hot-readers")
    add("--topology", choices=UPLINK_FACTORS, default="A", help="B has oversubscribed uplinks")
    add("--racks", type=int, default=5, help="the first five also have a master and clients")
    add("--servers-per-rack", type=int, default=3, help="in each rack")
    add("--disks-per-server", type=int, default=1, help="in one chunkserver, or each with an OSD")
    add("--client-delay-ms", type=float, default=0,
        help="move the clients out of the racks, to this round-trip time")
    add("--link-mbit", type=int, default=1000, help="rate of a server's link")
    add("--disk-mb-per-second", type=float, default=150, help="sequential rate of a disk")
    add("--seek-ms", type=float, default=8, help="seek time of a disk; 0 is flash")
    add("--file-system", choices=["ext4", "xfs"], default="ext4", help="of the disks of rackfs")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="setting of rackfs")
    add("--ceph-set", action="append", default=[], metavar="KEY=VALUE", help="setting of Ceph")
    parser.set_defaults(**SCENARIOS.get(parser.parse_args().scenario, {}))
    arguments = parser.parse_args()
    for name in ("file_mib", "one_file_mib", "hot_file_mib"):
        if (size := getattr(arguments, name)) <= 0 or size * MIB % REQUEST_BYTES:
            parser.error(f"--{name.replace('_', '-')}: expected a multiple of 4, got {size}")
    if "ceph" in arguments.systems and (arguments.leader_rack or arguments.degraded_commands):
        parser.error("--leader-rack and --degraded-commands do not support ceph")
    if not MASTER_COUNT <= arguments.racks <= MAX_RACK_COUNT:
        parser.error(f"--racks: expected {MASTER_COUNT} to {MAX_RACK_COUNT}, got {arguments.racks}")
    if arguments.cold and (arguments.racks != 10 or arguments.servers_per_rack < 2):
        parser.error("--cold: expected 10 racks of at least 2 servers")
    min_rate, max_rate, step = arguments.search_range
    if not 0 < min_rate <= max_rate or step <= 0:
        parser.error("--search-range: expected 0 < MIN <= MAX and STEP > 0")
    if arguments.search and (arguments.fault_free or needs_rack_loss(arguments)):
        parser.error("--search excludes --fault-free and the --degraded options")
    return arguments


def run_trial(name: str, seed: int, arguments: argparse.Namespace) -> list[Report]:
    """Prints and returns the report of each phase."""
    random.seed(seed)
    reports = []
    with run_system(name, arguments) as system:
        for report in Trial(system, arguments).run_phases():
            violations = list_violations(report, system.is_scrub_overdue())
            reports.append({"system": name, **report, **system.describe_parity(),
                            "violations": violations})
            print(json.dumps(reports[-1]), flush=True)
    return reports


def run_search(name: str, seed: int, arguments: argparse.Namespace) -> None:
    checked_violations = CLIENT_VIOLATIONS | (set() if name == "ceph" else BACKGROUND_VIOLATIONS)

    def is_sustained(rate: int) -> bool:
        options = vars(arguments) | {arguments.search.replace("-", "_"): [rate]}
        return checked_violations.isdisjoint(
            run_trial(name, seed, argparse.Namespace(**options))[-1]["violations"])

    min_rate, max_rate, step = arguments.search_range
    result = search_highest_rate(range(min_rate, max_rate + 1, step), is_sustained)
    print(json.dumps({"system": name, "phase": f"search {arguments.search}", **result}), flush=True)


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    # All nodes share the cores of this machine.
    os.environ["RACKFS_DISABLE_POLLING"] = "1"
    reports = []
    for seed in range(arguments.seed, arguments.seed + arguments.runs):
        for name in arguments.systems:
            if arguments.search:
                run_search(name, seed, arguments)
            else:
                reports += run_trial(name, seed, arguments)
    for report in reports:
        prefix = f"{report['system']} " if len(arguments.systems) > 1 else ""
        print(prefix + format_summary_line(report))


if __name__ == "__main__":
    main()
