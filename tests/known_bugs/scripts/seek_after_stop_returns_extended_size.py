"""lseek(SEEK_END) returns the size plus 1 TiB if the mount is stopped for 0.5 s during the call.

The files never change. `control` leaves out SIGSTOP; `masters` stops the masters instead;
`cache` adds --metadata-cache. A run can miss the race.
"""

import multiprocessing
import os
import signal
import sys
import time

from mount_harness import IS_CONTROL, run_reproduction

FILE_COUNT = 16
FILE_SIZE = 1000
LOAD_SECONDS = 50
call_counts = multiprocessing.RawArray("q", FILE_COUNT)
failures = multiprocessing.SimpleQueue()


def check_sizes(index, path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        try:
            size = os.lseek(descriptor, 0, os.SEEK_END) if index else os.fstat(descriptor).st_size
        except OSError as error:
            size = error
        call_counts[index] += 1
        if size != FILE_SIZE:
            failures.put(f"{'lseek' if index else 'fstat'}={size}")
            return


def run_scenario(cluster):
    cluster.start_nodes()
    for index in range(FILE_COUNT):
        cluster.run_command("put", "-p", "-", f"/data/{index}", stdin=bytes(FILE_SIZE))
    mount = cluster.start_mount(
        "mount", "--path", "/data", *["--metadata-cache=1s"] * ("cache" in sys.argv)
    )
    for index in range(FILE_COUNT):
        worker = multiprocessing.Process(
            target=check_sizes, args=(index, mount.path / str(index)), daemon=True
        )
        worker.start()
        cluster.callback(worker.kill)
    process_ids, stop_seconds, run_seconds = [mount.process.pid], 0.45, 0.12
    if "masters" in sys.argv:
        process_ids, stop_seconds, run_seconds = (
            [node["pid"] for node in cluster.list_nodes(role="master")],
            2,
            1,
        )
    deadline, stop_count = time.monotonic() + LOAD_SECONDS, 0
    while time.monotonic() < deadline and not IS_CONTROL and failures.empty():
        for signal_number, seconds in (
            (signal.SIGSTOP, stop_seconds),
            (signal.SIGCONT, run_seconds),
        ):
            for process_id in process_ids:
                os.kill(process_id, signal_number)
            time.sleep(seconds)
        stop_count += 1
    time.sleep(10 if IS_CONTROL else 1)
    results = []
    while not failures.empty():
        results.append(failures.get())
    return (
        bool(results),
        (
            f"stop_count={stop_count} call_count={sum(call_counts)} size={FILE_SIZE} "
            f"wrong_results={results}"
        ),
    )


run_reproduction(run_scenario)
