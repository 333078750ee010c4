"""Known bug N63: while the masters restart more often than gc.deletion_delay, no replica is
deleted.

Promises: M16, M17 (which applies only once the faults have ended).

Trigger: gc.deletion_delay is 30 s, and one of three masters restarts every 7 s. `control` restarts
only one of them.

Cause: DeletionDelayTracker (src/master/control/inventory/deletion_delay_tracker.cc) measures the
delay from the start of its process, and does not ask the other masters for their due indexes.
"""

import itertools
import time

from known_harness import IS_CONTROL, log_message, run_reproduction, wait_until


def check_deletion(deployment):
    deployment.start_cluster(3, gc__deletion_delay="30s")
    deployment.write_files("/data", 4)
    deployment.run_command("rm", "-r", "--purge", "/data")
    for name in itertools.islice(
        itertools.cycle(["master1"] if IS_CONTROL else deployment.masters), 13
    ):
        deployment.stop_node(name)
        deployment.start_node(name)
        time.sleep(7)
    chunk_count = len(deployment.list_replica_files())
    start_time = time.monotonic()
    wait_until(lambda: not deployment.list_replica_files())
    log_message(f"seconds_until_deletion_without_restarts={time.monotonic() - start_time:.0f}")
    return chunk_count and f"{chunk_count} purged chunks remain after three deletion delays"


run_reproduction(check_deletion)
