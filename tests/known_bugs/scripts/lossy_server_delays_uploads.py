"""A chunkserver that loses 20% of its packets delays an upload by over 5 s.

Five racks of one server on 100 Mbit/s links with BBR. Three of five chains include that server. The
loss begins anew for each upload. `control` drops no packets.
"""

import math
import time

from shaped_lab import IS_CONTROL, MIB, IdleMeter, Lab, run_reproduction, wait_until

LOSS_PERCENT = 0 if IS_CONTROL else 20
UPLOAD_COUNT = 10
MAX_DELAY_SECONDS = 5


def measure_upload_seconds(lab, path):
    """An upload that reaches its timeout takes infinitely long."""
    source = lab.create_source(16 * MIB)
    start_time = time.monotonic()
    result = lab.try_command("put", source, path)
    if b"no progress within timeout" in result.stderr:
        return math.inf
    assert result.returncode == 0, result.stderr
    return time.monotonic() - start_time


def check_promise(directory):
    lab = Lab(directory, rack_count=5, host_count=1, master_count=3, uses_offload=True)
    for host in lab.addresses:
        lab.run_batch("ip", ["route replace 10.0.0.0/8 dev eth0 congctl bbr"], host)
    lab.start_cluster()
    idle_meter = IdleMeter()
    max_seconds = measure_upload_seconds(lab, "/normal") + MAX_DELAY_SECONDS
    assert math.isfinite(max_seconds)
    for index in range(UPLOAD_COUNT):
        lab.degrade_link("r5h1", f"numgen random mod 100 < {LOSS_PERCENT}")
        seconds = measure_upload_seconds(lab, f"/file{index}")
        fault_count = len(lab.get_status()["faults"])
        if seconds > max_seconds:
            break
        lab.remove_rules()
        wait_until(lambda: not lab.get_status()["faults"], 30)
    return (
        seconds <= max_seconds,
        f"seconds={seconds:.1f} max_seconds={max_seconds:.1f} fault_count={fault_count} "
        f"{idle_meter.format_idle()}",
    )


run_reproduction(check_promise)
