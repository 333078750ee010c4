"""Uploads that saturate the host links make a short repair exceed its bound.

Six racks of two servers on correctly configured 40 Mbit/s links with FIFO queues of 20 ms.
`clients=80` loops run `rackfs put` of 4 MiB files while a rack is lost; with `reads`, they run
`rackfs cat`. The limit is the bound for an even spread. `control` has no clients.
"""

import collections
import subprocess
import sys
import threading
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
CLIENT_COUNT = 0 if IS_CONTROL else get_option("clients", 80)
HOST_MBIT = get_option("host_mbit", 40)
RACK_MBIT = get_option("rack_mbit", 1000)
FILE_COUNT = get_option("files", 60)
CHUNK_BYTES = get_option("chunk_mib", 4) * MIB
OBSERVATION_SECONDS = 120


def check_promise(directory):
    lab = Lab(
        directory,
        rack_count=6,
        host_count=2,
        host_mbit=HOST_MBIT,
        uses_offload=True,
        rack_mbit=RACK_MBIT,
        queue_seconds=get_option("queue_seconds", 0.02),
        settings={"liveness.dead_timeout": f"{DEAD_TIMEOUT_SECONDS}s"},
    )
    lab.start_cluster()
    lab.store_files(FILE_COUNT, CHUNK_BYTES, parallel_count=1)
    source = lab.create_source(get_option("file_mib", 4) * MIB)
    lost_hosts = lab.list_hosts("rack6")
    chunk_count = len(lab.list_degraded_chunks(lost_hosts))
    copy_seconds = CHUNK_BYTES / (0.25 * HOST_MBIT * MEGABIT)
    link_load = chunk_count / 5 * HOST_MBIT / min(2 * HOST_MBIT, RACK_MBIT)
    bound_seconds = DEAD_TIMEOUT_SECONDS + (1 + 1.25 * link_load) * copy_seconds
    stop_event, exit_statuses = threading.Event(), collections.Counter()

    def run_client(client_index):
        for index in range(100):
            arguments = (
                ("cat", f"/file{(client_index + 7 * index) % FILE_COUNT}")
                if "reads" in sys.argv[1:]
                else ("put", source, f"/upload{client_index}.{index}")
            )
            exit_statuses[lab.start_command(*arguments, stdout=subprocess.DEVNULL).wait()] += 1
            if stop_event.is_set():
                return

    # The clients start after the fault, so that their chunks add nothing to the repair.
    fault_time = time.monotonic()
    lab.cut_rack_power("rack6")
    time.sleep(4)
    for client_index in range(CLIENT_COUNT):
        threading.Thread(target=run_client, args=(client_index,), daemon=True).start()
    idle_meter = IdleMeter()
    wait_until(lambda: not lab.list_degraded_chunks(lost_hosts), OBSERVATION_SECONDS)
    seconds = time.monotonic() - fault_time
    stop_event.set()
    return (
        seconds <= bound_seconds,
        (
            f"repair_seconds={seconds:.1f} bound_seconds={bound_seconds:.1f} chunks={chunk_count} "
            f"failed_copies={len(lab.read_logs('repair failed'))} "
            f"client_exit_statuses={dict(exit_statuses)} {idle_meter.format_idle()}"
        ),
    )


run_reproduction(check_promise)
