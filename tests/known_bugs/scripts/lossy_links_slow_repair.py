"""Packet loss makes a repair exceed its bound many times over.

Six racks of two servers on correctly configured links. A rack is lost, and `loss=14` percent of
the packets that enter each other rack are dropped. The timeout is twice the bound for an even
spread, so that a loaded machine alone does not exceed it. `control` drops no packets.
"""

import time

from shaped_lab import (
    IS_CONTROL,
    MEGABIT,
    MIB,
    IdleMeter,
    Lab,
    get_option,
    run_reproduction,
    wait_until,
)

DEAD_TIMEOUT_SECONDS = 10
LOSS_PERCENT = 0 if IS_CONTROL else get_option("loss", 14)
HOST_MBIT = 100
FILE_COUNT = 44
CHUNK_BYTES = 4 * MIB


def check_promise(directory):
    lab = Lab(directory, rack_count=6, host_count=2, host_mbit=HOST_MBIT,
              settings={"liveness.dead_timeout": f"{DEAD_TIMEOUT_SECONDS}s"})
    lab.start_cluster()
    lab.store_files(FILE_COUNT, CHUNK_BYTES, parallel_count=1)
    *surviving_racks, lost_rack = lab.racks
    lost_hosts = lab.list_hosts(lost_rack)
    chunk_count = len(lab.list_degraded_chunks(lost_hosts))
    assert chunk_count > 0, f"{lost_rack} has no replica"
    copy_seconds = CHUNK_BYTES / (0.25 * HOST_MBIT * MEGABIT)
    copies_per_host = chunk_count / (2 * len(surviving_racks))
    bound_seconds = DEAD_TIMEOUT_SECONDS + (1 + 1.25 * copies_per_host) * copy_seconds

    for rack in surviving_racks:
        lab.add_rule(f'oifname "{rack}-core" numgen random mod 100 < {LOSS_PERCENT} drop')
    idle_meter = IdleMeter()
    fault_time = time.monotonic()
    lab.cut_rack_power(lost_rack)
    wait_until(lambda: not lab.list_degraded_chunks(lost_hosts), 2 * bound_seconds)
    remaining_count = len(lab.list_degraded_chunks(lost_hosts))
    return (
        remaining_count == 0,
        f"loss={LOSS_PERCENT}% remaining_chunks={remaining_count} of {chunk_count} "
        f"elapsed_seconds={time.monotonic() - fault_time:.1f} bound_seconds={bound_seconds:.1f} "
        f"{idle_meter.format_idle()}",
    )


run_reproduction(check_promise)
