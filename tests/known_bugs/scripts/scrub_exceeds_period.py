"""Every replica must be verified within `scrub.period`.

Verifications are observed as inotify open events; no client reads during the run. A bit is flipped
right after a verification of the observed replica, and the time until the masters count the
damage is compared with the period.

Mode `rot` (default): another replica of the disk has a flipped bit, which the pass finds near its
end. Mode `purge`: there is no other fault; the file that was written after the observed one is
purged. `control` has neither trigger.
"""

import sys
import time

from storage_harness import (
    IS_CONTROL,
    MIB,
    HarnessError,
    flip_bit,
    generate_bytes,
    log_message,
    poll_until,
    run_scenario,
    start_cluster,
    wait_for_open,
)

PERIOD_SECONDS = 40
IS_PURGE_MODE = "purge" in sys.argv[1:]


def measure_detection_time():
    with start_cluster(settings={"scrub.period": f"{PERIOD_SECONDS}s"}) as cluster:
        cluster.run_command("put", "-", "/old", stdin=generate_bytes(20 * MIB, 1))
        cluster.run_command("put", "-", "/new", stdin=generate_bytes(80 * MIB, 2))
        old_ids, new_ids = (
            sorted(extent["chunk_id"] for extent in cluster.get_report("locate", path))
            for path in ["/old", "/new"]
        )

        def get_file(chunk_id):
            return cluster.wait_for_sealed_files(chunk_id)["chunkserver1"]

        def get_damage_count():
            return cluster.get_report("status")["scrub"]["damaged_replicas_found"]

        observed_file = get_file(old_ids[-3] if IS_PURGE_MODE else new_ids[-20])

        if not IS_PURGE_MODE and not IS_CONTROL:
            flip_bit(get_file(new_ids[-5]), 100_000)
            if not poll_until(get_damage_count, 2 * PERIOD_SECONDS):
                raise HarnessError("the first flipped bit was not found")
            log_message("scrubbing has found a bad replica, and checks the whole disk")
            # The check of the whole disk reads 100 MiB at 25 MB/s.
            wait_for_open(observed_file, 8)
        elif not wait_for_open(observed_file, 2 * PERIOD_SECONDS):
            raise HarnessError("the observed replica was not verified")
        time.sleep(1.5)
        initial_damage_count = get_damage_count()
        flip_bit(observed_file, 100_000)
        flip_time = time.monotonic()
        log_message("flipped a bit of the observed replica")
        if IS_PURGE_MODE and not IS_CONTROL:
            cluster.run_command("rm", "--purge", "/new")
            log_message("purged /new")

        max_reported_age = 0
        while time.monotonic() < flip_time + 2 * PERIOD_SECONDS:
            scrub = cluster.get_report("status")["scrub"]
            if scrub["damaged_replicas_found"] > initial_damage_count:
                break
            max_reported_age = max(max_reported_age, scrub["oldest_unverified_age_seconds"])
            time.sleep(0.25)
        delay = time.monotonic() - flip_time
        return (
            delay > PERIOD_SECONDS,
            (
                f"the flipped bit was found after {delay:.1f} s = {delay / PERIOD_SECONDS:.2f} x"
                f" scrub.period; status never reported an unverified age above {max_reported_age} s"
            ),
        )


run_scenario(measure_detection_time)
