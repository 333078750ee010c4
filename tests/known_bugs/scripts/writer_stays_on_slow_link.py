"""A writer keeps a chain whose server has a link at 2% of its configured rate.

Five racks of one server with 100 Mbit/s links; one link has 2 Mbit/s, so four healthy racks remain.
A 32 MiB upload needs 3 s on a healthy chain. `control` makes that server silent instead, and
`released` runs RACKFS_RELEASED_BINARY.
"""

import os
import subprocess
import sys
import time

import shaped_lab
from shaped_lab import IS_CONTROL, MIB, IdleMeter, Lab, run_reproduction

MAX_UPLOAD_SECONDS = 30
UPLOAD_COUNT = 8


def check_promise(directory):
    if "released" in sys.argv[1:]:
        shaped_lab.BINARY = os.environ["RACKFS_RELEASED_BINARY"]
    lab = Lab(directory, rack_count=5, host_count=1, uses_offload=True)
    lab.start_cluster()
    source = lab.create_source(32 * MIB)
    if IS_CONTROL:
        lab.degrade_link("r1h1", "meta l4proto tcp")
    else:
        lab.set_link_rate("r1h1", 2)
    idle_meter, durations = IdleMeter(), []
    for index in range(UPLOAD_COUNT):
        start_time = time.monotonic()
        try:
            lab.run_command("put", source, f"/file{index}", timeout_seconds=MAX_UPLOAD_SECONDS)
        except subprocess.TimeoutExpired:
            status = lab.get_status()
            return (
                False,
                (
                    f"upload {index} has not ended after {MAX_UPLOAD_SECONDS} s; earlier "
                    f"seconds={durations} {status['chunkservers']} {idle_meter.format_idle()}"
                ),
            )
        durations.append(round(time.monotonic() - start_time, 1))
    return True, f"seconds={durations} {idle_meter.format_idle()}"


run_reproduction(check_promise)
