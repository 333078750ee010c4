"""A purge raises the space of cold data of 0.4.0 whose members share hosts.

Trigger: seven racks have two hosts with two chunkservers each, and RS(12,6) stripes of 0.4.0.
After the upgrade, a sixth of the files is purged. `control` stays with 0.4.0.

Cause: ColdPlanner::AddSparseStripe() treats the stripe as unfit, and regroups it with RS(6,6).
"""

import time

from known_harness import IS_CONTROL, MIB, log_message, run_reproduction
from shared_hosts import start_previous_release, upgrade_cluster


def measure_space(deployment):
    time.sleep(5)
    deployment.wait_until_healthy("--encoded", timeout="90s")
    time.sleep(5)
    cold = deployment.get_status()["cold"]
    log_message({key: value for key, value in cold.items() if value})
    return (cold["cold_bytes"] + cold["overhead_bytes"]) // MIB


def check_space(deployment):
    start_previous_release(deployment, 7, ["1", "1-7101", "2", "2-7101"])
    contents = deployment.write_files("/cold", 36)
    deployment.wait_for_single_copies(contents)
    if not IS_CONTROL:
        upgrade_cluster(deployment)
    initial_mib = measure_space(deployment)
    for path in list(contents)[::6]:
        deployment.run_command("rm", "--purge", path)
    final_mib = measure_space(deployment)
    return final_mib > initial_mib and f"a purge raised {initial_mib} MiB to {final_mib} MiB"


run_reproduction(check_space)
