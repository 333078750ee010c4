"""A failed asynchronous write removes another mount's acknowledged appends if its mount lacks
ptrace permission.

`control` keeps the permission. Each write follows fgetxattr(security.capability), or fallocate()
with `fallocate`.
"""

import collections
import ctypes
import multiprocessing
import os
import sys
import time

from mount_harness import IS_CONTROL, LIBC, MIB, AioContext, run_reproduction

LOAD_SECONDS = 10
RECORD = b"record"
UNMAPPED_ADDRESS = 4096
acknowledged_count = multiprocessing.RawValue("q")


def append_records(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
    deadline = time.monotonic() + LOAD_SECONDS
    while time.monotonic() < deadline:
        os.write(descriptor, RECORD)
        acknowledged_count.value += 1


def run_scenario(cluster):
    cluster.start_nodes()
    cluster.run_command("put", "-p", "-", "/data/file", stdin=RECORD)
    appender = cluster.start_mount("appender", "--path", "/data")
    other = cluster.start_mount(
        "other",
        "--path",
        "/data",
        prefix=() if IS_CONTROL else ("setpriv", "--bounding-set=-sys_ptrace"),
    )
    worker = multiprocessing.Process(
        target=append_records, args=(appender.path / "file",), daemon=True
    )
    worker.start()
    cluster.callback(worker.kill)
    descriptor = os.open(other.path / "file", os.O_WRONLY | os.O_DIRECT)
    context, results = AioContext(), collections.Counter()
    while worker.is_alive():
        if "fallocate" in sys.argv:
            LIBC.fallocate(descriptor, 1, ctypes.c_long(0), ctypes.c_long(4096))
        else:
            LIBC.fgetxattr(descriptor, b"security.capability", None, 0)
        context.submit_transfers(
            context.OPCODE_WRITE, descriptor, [64 * MIB], 4096, UNMAPPED_ADDRESS
        )
        results.update(context.wait_for_results())
    record_count = len(cluster.run_command("cat", "/data/file").stdout) // len(RECORD) - 1
    return (
        record_count < acknowledged_count.value,
        (
            f"acknowledged_count={acknowledged_count.value} stored_count={record_count} "
            f"write_results={dict(results)}"
        ),
    )


run_reproduction(run_scenario)
