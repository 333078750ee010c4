"""Measures how fast rackfs adds parity beside a client load."""

import time

from operations import Report
from rackfs_system import RackfsSystem
from traffic_meter import TrafficMeter

SAMPLE_COUNT = 12


def observe_encoding(system: RackfsSystem, seconds: float) -> Report:
    """Waits for `seconds`, and returns the rates and the backlog of that period."""
    meter = TrafficMeter(system.network)
    start_time = time.monotonic()
    samples = []
    for index in range(SAMPLE_COUNT + 1):
        time.sleep(max(0, start_time + seconds * index / SAMPLE_COUNT - time.monotonic()))
        samples.append(system.cluster.get_report("status")["parity"])
    traffic = meter.stop_sampling()
    fetched_bytes = sum(traffic.get_bytes("repair", f"{host.get_name()}_in")
                        for host in system.hardware.list_server_hosts())
    encoded_bytes = samples[-1]["bytes_with_parity"] - samples[0]["bytes_with_parity"]
    return {"encoded_mb_per_second": round(encoded_bytes / seconds / 1e6, 1),
            # An encoding fetches each byte twice, so this shows the progress of a pending stripe.
            "fetched_mb_per_second": round(fetched_bytes / seconds / 1e6, 1),
            "peak_repair_link_share": round(traffic.find_peak_repair_share()[0], 3),
            "gb_without_parity": [round(sample["bytes_without_parity"] / 1e9, 1)
                                  for sample in samples]}
