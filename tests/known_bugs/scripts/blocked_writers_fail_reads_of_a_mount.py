"""Writers wait on a mount because only two racks are up, while another process reads a file.

The masters and the file's replicas answer, so each read must succeed at once.
The control has 20 writers instead of 150.
"""

import contextlib
import signal
import threading
import time

from connectors_harness import (
    IS_CONTROL,
    run_rackfs,
    run_scenario,
    signal_nodes,
    start_cluster,
    start_mount,
)

WRITER_COUNT = 20 if IS_CONTROL else 150
TIMEOUT_S = 10
DURATION_S = 35
CONTENT = b"x" * 1000


def write_files(path, deadline):
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            path.write_bytes(CONTENT)
        time.sleep(1)


def count_failed_reads(directory):
    mount_point = directory / "mount"
    with start_cluster(directory / "cluster") as nodes:
        run_rackfs("put", "-p", "-", "/data/input", input=CONTENT)
        with start_mount(mount_point, "--timeout", f"{TIMEOUT_S}s"):
            chunkservers = [node for node in nodes if node["role"] == "chunkserver"]
            signal_nodes(chunkservers[:2], signal.SIGKILL)
            deadline = time.monotonic() + DURATION_S
            for index in range(WRITER_COUNT):
                threading.Thread(
                    target=write_files, daemon=True, args=(mount_point / f"data/{index}", deadline)
                ).start()
            failed_count = 0
            while time.monotonic() < deadline:
                time.sleep(2)
                assert run_rackfs("cat", "/data/input", "--timeout", "3s").stdout == CONTENT
                start_time = time.monotonic()
                try:
                    result = (mount_point / "data/input").read_bytes() == CONTENT
                except OSError as error:
                    result = error.strerror
                duration_s = time.monotonic() - start_time
                if result is not True or duration_s > TIMEOUT_S / 2:
                    failed_count += 1
                    print(f"result={result} duration_s={duration_s:.1f}")
    return failed_count


run_scenario(count_failed_reads, "failed or stalled reads")
