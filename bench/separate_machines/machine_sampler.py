"""Samples the use of one machine's processors, disks and links."""

import collections
import subprocess
import threading
import time
from pathlib import Path

import traffic_meter
from fleet_plan import Machine
from operations import Report
from rack_network import UPLINK, RackNetwork, format_prefix
from traffic_meter import Sample, parse_sample

LINK_SAMPLES_PER_SECOND = 5


def read_machine_counters() -> dict[str, float]:
    """Returns the ticks of the processors, and the busy seconds of the busiest real disk."""
    user, nice, system, idle, iowait, irq, softirq, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9])
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return {"time": time.time(), "busy": user + nice + system + irq + softirq,
            "idle": idle + iowait, "steal": steal,
            "disk": max(int(disk[12]) for disk in disks if "loop" not in disk[2]) / 1000}


def sample_machine(machine: Machine, rows: list[Report]) -> None:
    """Appends the shares of each second to `rows`, until the process exits."""
    previous = read_machine_counters()
    while True:
        time.sleep(1 - machine.get_elapsed_seconds() % 1)
        current = read_machine_counters()
        delta = {name: current[name] - previous[name] for name in current}
        ticks = max(1, delta["busy"] + delta["idle"] + delta["steal"])
        rows.append({"time": round(machine.get_elapsed_seconds()),
                     "cpu": round(delta["busy"] / ticks, 2),
                     "steal": round(delta["steal"] / ticks, 2),
                     "disk": round(delta["disk"] / delta["time"], 2)})
        previous = current


class LinkSampler:
    """Records the shares of a rack's links in each second, with the headers of Ethernet frames."""

    def __init__(self, network: RackNetwork) -> None:
        self.network = network
        self.rows: list[Report] = []
        self.process = subprocess.Popen(
            [*format_prefix(network.switch), "/usr/bin/python3",
             Path(traffic_meter.__file__).with_name("counter_sampler.py"),
             str(1 / LINK_SAMPLES_PER_SECOND)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        threading.Thread(target=self.read_samples, daemon=True).start()

    def read_samples(self) -> None:
        """The background shares are the highest of the overlapping windows that end in a second."""
        assert self.process.stdout is not None
        window: collections.deque[Sample] = collections.deque(maxlen=LINK_SAMPLES_PER_SECOND + 1)
        peaks: dict[str, float] = {}
        for count, line in enumerate(self.process.stdout):
            window.append(parse_sample(line))
            for name, share in self.compute_shares(window[0], window[-1], "repair").items():
                peaks[f"peak_{name}"] = max(peaks.get(f"peak_{name}", 0), share)
            if count % LINK_SAMPLES_PER_SECOND == 0:
                background = self.compute_shares(window[0], window[-1], "repair")
                self.rows.append({
                    "time": round(window[-1].end_time - self.network.machine.start_time, 1),
                    **self.compute_shares(window[0], window[-1], "total"), **peaks,
                    "background_in": background["uplink_in"],
                    "background_out": background["uplink_out"]})
                peaks = {}

    def compute_shares(self, first: Sample, last: Sample, kind: str) -> dict[str, float]:
        """Returns the shares of the uplink and of the busiest host link in each direction."""
        profile = self.network.profile
        seconds = max(1, last.end_time - first.start_time)
        groups = (("uplink", [UPLINK], profile.rack_bandwidth),
                  ("host", self.network.hosts, profile.host_bandwidth))
        return {f"{name}_{direction}": round(max(
                    last.wire_bytes[kind, f"{link}_{direction}"]
                    - first.wire_bytes[kind, f"{link}_{direction}"] for link in links)
                    / bandwidth / seconds, 3)
                for name, links, bandwidth in groups for direction in ("in", "out")}

    def stop_sampling(self) -> None:
        assert self.process.stdin is not None
        self.process.stdin.close()
        self.process.wait()
