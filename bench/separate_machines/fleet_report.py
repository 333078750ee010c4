"""Prints where the time went in one run of a fleet, as Markdown."""

import collections
import json
import math
import statistics
from collections.abc import Iterable
from typing import NamedTuple

from fleet_plan import Phase, Profile
from fleet_repair import compute_limits, list_copies
from operations import Report
from topology import REPAIR_SHARE

# The clients of a new load connect during this time, which the latencies omit.
WARM_UP_SECONDS = 3
USAGE_HEADER = ("Median (busiest) rack: uplink; its busiest host; CPU; disk. Clients' CPU",
                "Mean count of waiting requests")
PEAK_KEYS = ("peak_uplink_in", "peak_uplink_out", "peak_host_in", "peak_host_out")


class Request(NamedTuple):
    client_index: int
    kind: str
    start: float
    latency: float
    is_successful: bool

    def get_end(self) -> float:
        return self.start + self.latency


def compute_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(fraction * len(ordered)) - 1)] if ordered else math.nan


def format_quantiles(values: Iterable[float], *fractions: float) -> str:
    ordered = sorted(values)
    return ", ".join(f"{compute_quantile(ordered, fraction):.3g}" for fraction in fractions)


def compute_mean(rows: list[Report], key: str, start: float, end: float) -> float:
    return statistics.fmean([row[key] for row in rows if start < row["time"] <= end] or [0])


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def print_header(*cells: str) -> None:
    print()
    print_row(*cells)
    print("|---" * len(cells) + "|")


class FleetReport:
    def __init__(self, profile: Profile, results: list[Report]) -> None:
        self.profile = profile
        self.phases = profile.list_phases()
        self.results = results
        roles: dict[str, dict[int, Report]] = collections.defaultdict(dict)
        for result in results:
            role, role_index = profile.get_role(result["index"])
            roles[role][role_index] = result
        self.masters, self.racks, self.clients = roles["master"], roles["rack"], roles["client"]
        self.statuses: list[Report] = self.clients[0]["statuses"]

    def print_tables(self) -> None:
        print_header("Phase", "Time / limit, s", "50%, 90%, last, s", *USAGE_HEADER, "The last")
        self.print_registration("start", self.profile.rack_count)
        self.print_transfer("store", 3 / self.profile.rack_count)
        self.print_transfer("read", 1 / self.profile.rack_count)
        repair = self.print_repair()
        self.print_registration("restart", self.profile.rack_count - 1)
        self.print_transfer("verify", 1 / (self.profile.rack_count - 1))
        print_header("Requests", "Offered, completed MB/s", "Median, p99, longest, s",
                     "p99 of the median client, s",
                     "Refused (p99, longest, s); dropped; failed", *USAGE_HEADER, "The slowest 1%")
        before_p99 = self.print_requests("mix", self.phases["mix"])
        fault_p99 = self.print_requests("mix", repair, "from the fault to the end of the repair")
        copy_p99 = self.print_requests(
            "mix", Phase("repair", repair.start + self.profile.dead_timeout_seconds, repair.end),
            "from the dead timeout to the end of the repair")
        for name in ("shared", "shared_without_cache", "overload", "encoding"):
            self.print_requests(name, self.phases[name])
        self.print_requests("before_restart", Phase("restart", self.phases["before_restart"].start,
                                                    self.phases["restart"].end))
        self.print_requests("before_restart", self.phases["after_restart"])
        print(f"\n- The p99 is {fault_p99 / before_p99:.2f} times that of `mix` from the fault on, "
              f"and {copy_p99 / before_p99:.2f} times from the dead timeout on.")
        self.print_background_peaks()
        self.print_new_replicas()
        self.print_checks()

    def list_requests(self, load_name: str) -> list[Request]:
        return [Request(index, *row) for index, client in self.clients.items()
                for row in client["operations"].get(load_name, [])]

    def list_statuses(self, phase: Phase) -> list[Report]:
        return [status for status in self.statuses if phase.start < status["time"] <= phase.end]

    def format_usage(self, start: float, end: float) -> str:
        def format_shares(shares: list[float]) -> str:
            return f"{statistics.median(shares):.0%} ({max(shares):.0%})"

        links = [[max(compute_mean(rack["links"], f"{link}_{direction}", start, end)
                      for direction in ("in", "out")) for rack in self.racks.values()]
                 for link in ("uplink", "host")]
        devices = [[compute_mean(result["usage"], key, start, end) for result in results.values()]
                   for results, key in ((self.racks, "cpu"), (self.racks, "disk"),
                                        (self.clients, "cpu"))]
        *racks, clients = map(format_shares, links + devices)
        return f"{'; '.join(racks)}. {clients}"

    def format_waits(self, phase_name: str) -> str:
        phase = self.phases[phase_name]
        counts: dict[str, float] = collections.defaultdict(float)
        for prefix, results in (("", self.racks), ("master ", self.masters)):
            for result in results.values():
                for queue, seconds in result["waits"][phase_name].items():
                    counts[prefix + queue] += seconds / (phase.end - phase.start)
        return ", ".join(f"{queue} {counts[queue]:.0f}"
                         for queue in sorted(counts, key=lambda name: -counts[name])[:4]
                         if counts[queue] >= 0.5) or "None"

    def print_registration(self, name: str, rack_count: int) -> None:
        phase = self.phases[name]
        server_count = rack_count * self.profile.servers_per_rack
        statuses = [status for status in self.statuses if status["time"] > phase.start]
        seconds = [next((status["time"] - phase.start for status in statuses
                         if status["chunkservers"]["live"] >= fraction * server_count), math.inf)
                   for fraction in (0, 0.5, 0.9, 1)]
        master_cpu = max(compute_mean(master["usage"], "cpu", phase.start, phase.start + seconds[3])
                         for master in self.masters.values())
        print_row(f"{name}: live servers", f"{seconds[3]:.0f}",
                  ", ".join(f"{value:.0f}" for value in seconds[1:]),
                  self.format_usage(phase.start, phase.start + seconds[2]), self.format_waits(name),
                  f"The masters answered after {seconds[0]:.0f} s; busiest CPU {master_cpu:.0%}")

    def print_transfer(self, name: str, crossings_per_rack: float) -> None:
        profile, start = self.profile, self.phases[name].start
        requests = self.list_requests(name)
        file_count = profile.team_count * profile.get_files_per_team()
        byte_count = file_count * profile.file_bytes
        # Sorted by end, so the last request of each client remains.
        ends = {item.client_index: item.get_end() for item in sorted(requests, key=Request.get_end)}
        tail_start = compute_quantile(ends.values(), 0.9)
        last_index = max(ends, key=ends.__getitem__)
        usage = self.clients[last_index]["usage"]
        print_row(
            f"{name}: {byte_count / 1e9:.1f} GB, "
            f"{sum(item.is_successful for item in requests)} of {file_count} files",
            f"{ends[last_index] - start:.1f} / "
            f"{byte_count * crossings_per_rack / profile.rack_bandwidth:.1f}",
            "Clients: " + format_quantiles((end - start for end in ends.values()), 0.5, 0.9, 1)
            + ". Files: " + format_quantiles((item.get_end() - start for item in requests),
                                             0.5, 0.9, 1),
            self.format_usage(start, tail_start), self.format_waits(name),
            f"{sum(item.get_end() > tail_start for item in requests)} files; the last client had "
            f"{compute_mean(usage, 'cpu', start, ends[last_index]):.0%} CPU and "
            f"{compute_mean(usage, 'steal', start, ends[last_index]):.0%} steal")

    def print_repair(self) -> Phase:
        """Returns the time from the fault until `status` shows full redundancy."""
        profile, phase = self.profile, self.phases["repair"]
        end = next((status["time"] for status in self.statuses if status["time"] > phase.start
                    and status["chunkservers"]["dead"] >= profile.servers_per_rack
                    and status["chunks"]["under_replicated"] == 0), math.inf)
        copies = list_copies(self.racks, profile.rack_count - 1, phase.start)
        limits = compute_limits(profile, copies)
        ends = [copy.end_seconds for copy in copies]
        sent_bytes = [profile.rack_bandwidth * sum(row["background_out"] for row in rack["links"]
                                                   if phase.start < row["time"] <= phase.end)
                      for rack in self.racks.values()]
        print_row(
            f"repair: {sum(copy.byte_count for copy in copies) / 1e9:.1f} GB, {len(copies)} copies"
            + " (INCOMPLETE: the phase ended first)" * (end > phase.end),
            f"{end - phase.start:.0f} / "
            + ", ".join(f"{name} {seconds:.0f}" for name, seconds in limits.items()),
            "Copies: " + format_quantiles(ends, 0.5, 0.9, 1),
            self.format_usage(phase.start, phase.start + compute_quantile(ends, 0.9)),
            self.format_waits("repair"),
            f"{len({frozenset(copy.sources) for copy in copies})} pairs of sources; the busiest "
            f"rack sent {max(sent_bytes) / 1e6:.0f} MB, the median "
            f"{statistics.median(sent_bytes) / 1e6:.0f}; all {sum(sent_bytes) / 1e9:.1f} GB")
        return Phase("repair", phase.start, min(end, phase.end))

    def print_requests(self, load_name: str, phase: Phase, label: str = "") -> float:
        """Returns the p99 of the admitted requests that arrived during `phase`."""
        start = max(phase.start, self.phases[load_name].start + WARM_UP_SECONDS)
        all_requests = [item for item in self.list_requests(load_name) if item.kind != "verify"]
        requests = [item for item in all_requests if start <= item.start < phase.end]
        admitted = [item for item in requests if item.kind in ("read", "append")]
        refused = [item.latency for item in requests if item.kind == "refused"]
        completed_count = sum(item.is_successful and start <= item.get_end() < phase.end
                              for item in all_requests)
        rate_per_request = self.profile.request_bytes / (phase.end - start) / 1e6
        p99 = compute_quantile((item.latency for item in admitted), 0.99)
        print_row(
            label or phase.name,
            f"{len(requests) * rate_per_request:.0f}, {completed_count * rate_per_request:.0f}",
            format_quantiles((item.latency for item in admitted), 0.5, 0.99, 1),
            format_quantiles((compute_quantile(
                (item.latency for item in admitted if item.client_index == index), 0.99)
                for index in {item.client_index for item in admitted}), 0.5),
            f"{len(refused)}" + f" ({format_quantiles(refused, 0.99, 1)})" * bool(refused)
            + f"; {sum(item.kind == 'dropped' for item in requests)}"
            + f"; {sum(not item.is_successful for item in admitted)}",
            self.format_usage(start, phase.end), self.format_waits(phase.name),
            self.describe_slowest([item for item in admitted if item.latency >= p99], phase))
        return p99

    def describe_slowest(self, requests: list[Request], phase: Phase) -> str:
        if not requests:
            return "None"
        [(client_index, count)] = collections.Counter(
            item.client_index for item in requests).most_common(1)
        steal = compute_mean(self.clients[client_index]["usage"], "steal", phase.start, phase.end)
        arrivals = [item.start - phase.start for item in requests]
        return (f"{sum(item.kind == 'append' for item in requests) / len(requests):.0%} appends; "
                f"80% arrived from {compute_quantile(arrivals, 0.1):.0f} to "
                f"{compute_quantile(arrivals, 0.9):.0f} s; {count / len(requests):.0%} on one "
                f"client, with {steal:.0%} steal")

    def print_background_peaks(self) -> None:
        for name in ("repair", "encoding"):
            phase = self.phases[name]
            rows = [row for rack in self.racks.values() for row in rack["links"]
                    if phase.start < row["time"] <= phase.end]
            print(f"- Peak of the background copies in one second of `{name}`:", ", ".join(
                f"{key.removeprefix('peak_')} {max(row[key] for row in rows):.1%}"
                f" (above the cap in {sum(row[key] > REPAIR_SHARE for row in rows)})"
                for key in PEAK_KEYS), f"of {len(rows)} rack-seconds.")
        for status in self.list_statuses(self.phases["encoding"])[-1:]:
            parity = status["parity"]
            print(f"- At the end of `encoding`: {parity['stripes']} stripes with "
                  f"{parity['bytes_with_parity'] / 1e9:.1f} GB, and {parity['pending_stripes']} "
                  "pending.")

    def print_new_replicas(self) -> None:
        racks = [rack for index, rack in self.racks.items() if index < self.profile.rack_count - 1]
        for name in ("store", "mix", "restart", "after_restart"):
            phase = self.phases[name]
            counts = [rack["new_replicas"][name] for rack in racks]
            loads = [compute_mean(rack["links"], "uplink_in", phase.start, phase.end)
                     for rack in racks]
            print(f"- `{name}`: the busiest rack got "
                  f"{max(counts) * len(racks) / max(1, sum(counts)):.1f} times its share of "
                  f"{sum(counts)} new replicas, and {max(loads) / statistics.fmean(loads):.1f} "
                  "times its share of the bytes.")

    def print_checks(self) -> None:
        outputs = [client["metadata"] for client in self.clients.values()]
        mixes = [json.loads(output)["mix"] for output in outputs if output]
        print(f"- Metadata load through the restart, from {len(mixes)} clients: "
              f"{sum(mix['operations_per_second'] for mix in mixes)} operations/s, "
              f"{sum(mix['errors'] for mix in mixes)} errors, longest wait "
              f"{max((mix['latency']['max_ms'] for mix in mixes), default=0) / 1e3:.1f} s.")
        verified = [item for item in self.list_requests("before_restart") if item.kind == "verify"]
        print(f"- Records of the restart that were read back: {len(verified)}; failed: "
              f"{sum(not item.is_successful for item in verified)}.")
        fsck = json.loads(self.clients[0].get("fsck") or "{}")
        print("- fsck:", {key: value for key, value in fsck.items() if key != "affected_files"})
        print(f"- Most dead servers: {max(row['chunkservers']['dead'] for row in self.statuses)}; "
              f"the lost rack has {self.profile.servers_per_rack}.")
        print("- Nodes that exited:",
              [item for result in self.results for item in result.get("exited_nodes", [])])
        print("- Load processes by exit status; -9 means that requests remained pending, which the "
              "table omits:", dict(collections.Counter(
                  f"{name} {status}" for client in self.clients.values()
                  for name, status in client["failed_processes"])))
        end = self.phases["verify"].end
        steals = (100 * compute_mean(result["usage"], "steal", 0, end) for result in self.results)
        print(f"- {len(self.results)} machines; the last was ready at "
              f"{max(result['ready_time'] for result in self.results):.0f} s. Steal in % (median, "
              f"90%, highest): {format_quantiles(steals, 0.5, 0.9, 1)}.")
