"""A chunk that a slowed drain is copying is not repaired after a rack loss.

`background --set rebalance=1%` must not affect repair, whose own rate stays at 100%. With `reset`,
no drain runs: repair starts at `repair=1%`, and the operator then resets it to 100%. `control`
drains at the default rate.
"""

import subprocess
import sys
import time

from shaped_lab import IS_CONTROL, MEGABIT, MIB, IdleMeter, Lab, run_reproduction, wait_until

DEAD_TIMEOUT_SECONDS = 5
CHUNK_BYTES = 8 * MIB
HOST_MBIT = 100
OBSERVATION_SECONDS = 120
RESETS_REPAIR = "reset" in sys.argv[1:] and not IS_CONTROL


def check_promise(directory):
    lab = Lab(
        directory,
        rack_count=7,
        host_count=2,
        host_mbit=HOST_MBIT,
        uses_offload=True,
        settings={"chunk.size": "8MiB", "liveness.dead_timeout": f"{DEAD_TIMEOUT_SECONDS}s"},
    )
    lab.start_cluster()
    lab.store_files(28, CHUNK_BYTES, parallel_count=1)
    lost_rack = "rack7"
    if RESETS_REPAIR:
        lab.run_command("background", "--set=repair=1%")
    else:
        if not IS_CONTROL:
            lab.run_command("background", "--set=rebalance=1%")
        lab.start_command("drain", "rack6", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(2)
        # The rack with the most replicas of the chunks that are being moved. It is the source of
        # at most one of the copies, so its loss does not end the others.
        moving_ids = {path.name[:16] for path in directory.glob("data/*/replicas/*.partial")}
        replicas = lab.list_replicas()
        racks = [
            lab.get_rack(host)
            for chunk_id in moving_ids
            for host in replicas[chunk_id]
            if lab.get_rack(host) != "rack6"
        ]
        lost_rack = max(racks, key=racks.count, default=lost_rack)
    lost_hosts = lab.list_hosts(lost_rack)
    chunk_count = len(lab.list_degraded_chunks(lost_hosts))
    # As if all copies crossed one link.
    bound_seconds = DEAD_TIMEOUT_SECONDS + (1 + 1.25 * chunk_count) * CHUNK_BYTES / (
        0.25 * HOST_MBIT * MEGABIT
    )

    idle_meter = IdleMeter()
    fault_time = time.monotonic()
    lab.cut_rack_power(lost_rack)
    if RESETS_REPAIR:
        time.sleep(DEAD_TIMEOUT_SECONDS + 3)
        lab.run_command("background", "--set=repair=100%")
        bound_seconds += 3
    wait_until(lambda: not lab.list_degraded_chunks(lost_hosts), OBSERVATION_SECONDS)
    seconds = time.monotonic() - fault_time
    print(lab.run_command("background").decode(), lab.get_status()["chunks"])
    return (
        seconds <= bound_seconds,
        (
            f"chunks_in_two_racks={len(lab.list_degraded_chunks(lost_hosts))} of {chunk_count} "
            f"after {seconds:.1f} s, bound_seconds={bound_seconds:.1f} {idle_meter.format_idle()}"
        ),
    )


run_reproduction(check_promise)
