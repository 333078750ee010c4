"""An asynchronous read returns a false end of file just after a stopped mount resumes.

Another mount appends, and a process calls stat() on the reader's mount. `control` leaves out
SIGSTOP.
"""

import multiprocessing
import os
import signal
import time

from mount_harness import IS_CONTROL, AioContext, run_reproduction

FILE_COUNT = 6
STOP_COUNT = 12
acknowledged_counts = multiprocessing.RawArray("q", FILE_COUNT)
false_end_counts = multiprocessing.RawArray("q", FILE_COUNT)


def append_records(index, path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
    while True:
        acknowledged_counts[index] += os.write(descriptor, b"a")


def query_attributes(_index, path):
    while True:
        os.stat(path)
        time.sleep(0.002)


def read_last_record(index, path):
    descriptor, context = os.open(path, os.O_RDONLY | os.O_DIRECT), AioContext()
    while True:
        context.submit_transfers(context.OPCODE_READ, descriptor, [acknowledged_counts[index]], 1)
        false_end_counts[index] += context.wait_for_results() == [0]
        time.sleep(0.002)


def run_scenario(cluster):
    cluster.start_nodes()
    writer, reader = (cluster.start_mount(name) for name in ("writer", "reader"))
    for index in range(FILE_COUNT):
        cluster.run_command("put", "-p", "-", f"/data/{index}", stdin=b"a")
        for function, mount in (
            (append_records, writer),
            (query_attributes, reader),
            (read_last_record, reader),
        ):
            worker = multiprocessing.Process(
                target=function, args=(index, mount.path / f"data/{index}"), daemon=True
            )
            worker.start()
            cluster.callback(worker.kill)
    counts_while_stopped = counts_after_resumption = 0
    for _ in range(STOP_COUNT):
        time.sleep(0.8)
        initial_count = sum(false_end_counts)
        if not IS_CONTROL:
            reader.process.send_signal(signal.SIGSTOP)
        time.sleep(2.3)
        counts_while_stopped += sum(false_end_counts) - initial_count
        reader.process.send_signal(signal.SIGCONT)
    time.sleep(0.8)
    counts_after_resumption = sum(false_end_counts) - counts_while_stopped
    return (
        sum(false_end_counts) > 0,
        (
            f"false_ends_while_stopped={counts_while_stopped} false_ends_after_resumption="
            f"{counts_after_resumption} append_count={sum(acknowledged_counts)}"
        ),
    )


run_reproduction(run_scenario)
