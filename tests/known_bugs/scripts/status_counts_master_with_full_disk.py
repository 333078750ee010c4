"""`status` intermittently counts a master that cannot write its log.

One follower of three has a full disk. Some samples of `status` report that the service survives
another master failure. The same value feeds RackfsQuorumAtRisk, whose 5 minutes then restart.

With the argument `control`, the follower is stopped instead.
"""

import contextlib
import time

from deployment import IS_CONTROL, KIB, HarnessError, run_reproduction

SAMPLE_SECONDS = 20


def fill_disk(directory):
    with contextlib.suppress(OSError), open(directory / "filler", "ab", buffering=0) as filler:
        while True:
            filler.write(bytes(64 * KIB))


def check_promise(cluster):
    cluster.disk_size = "200m"
    cluster.start_cluster(4)
    leader = cluster.get_report("status")["leader"]
    follower = next(name for name in cluster.masters if name != leader)
    if IS_CONTROL:
        cluster.stop_node(follower)
    else:
        for index in range(200):
            fill_disk(cluster.get_directories(follower)[0])
            cluster.run_command("mkdir", f"/{index}")
    time.sleep(3)

    samples = []
    deadline = time.monotonic() + SAMPLE_SECONDS
    while time.monotonic() < deadline:
        samples.append(cluster.get_report("status")["safety"]["tolerated_master_failures"])
        if not IS_CONTROL and cluster.get_metrics(follower)["rackfs_paxos_is_voting"]:
            raise HarnessError(f"follower={follower} can write its log")
    if any(samples):
        return f"tolerated_master_failures=1 in {sum(samples)} of {len(samples)} samples"
    return None


run_reproduction(check_promise)
