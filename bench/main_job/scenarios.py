"""The hardware and phases of the published measurements, as defaults for the options of run.py."""

from typing import Any

DENSE_HARDWARE = {"servers_per_rack": 1, "disks_per_server": 12, "link_mbit": 10_000}
# The degraded goodput of the reference hardware, in MB/s.
REFERENCE_CAPACITY = 560

SCENARIOS: dict[str, dict[str, Any]] = {
    # One client with 10 Gbit/s on 40 reference servers, and then 64 readers of one file.
    "wide": {"racks": 10, "servers_per_rack": 4, "one_file": True, "hot_readers": 64},
    # One client that is 30 ms away from servers with flash.
    "distant": {"servers_per_rack": 2, "link_mbit": 10_000, "seek_ms": 0,
                "disk_mb_per_second": 2000, "client_delay_ms": 30, "one_file": True,
                "interfaces": ["put", "pipe"]},
    # The phase "store" has 32 writers.
    "dense": {**DENSE_HARDWARE, "file_mib": 1536, "transfers": ["64:100"], "step_seconds": 15,
              "degraded": [1900]},
    # The 32 files must be large enough for the repair to outlast the transfers.
    "dense-transfer": {**DENSE_HARDWARE, "servers_per_rack": 2, "file_mib": 2048,
                       "degraded_one_file": True, "interfaces": ["library", "put"]},
    # The appends of 183 MB/s are a tenth of the write limit. A sixteenth of the default chunk size
    # and of the default interval shortens the encoding of a full stripe from 21 minutes to 80 s.
    "parity": {"file_mib": 64, "step_seconds": 240, "fault_free": [183, 712],
               "observe_encoding": True, "set": ["chunk.size=16MiB", "parity.interval=19s"]},
    # The chunks are small, so that each server rebuilds many. The files get no standard parity
    # first, so that the cluster is idle apart from the conversion.
    "cold": {"cold": True, "racks": 10, "step_seconds": 20,
             "fault_free": [900, 1500], "degraded": [450],
             "set": ["chunk.size=32MiB", "parity.enable=false", "gc.deletion_delay=1s"]},
    "overload": {"file_mib": 768, "step_seconds": 20,
                 "degraded": [round(factor * REFERENCE_CAPACITY) for factor in (1.25, 2, 5)]},
}
