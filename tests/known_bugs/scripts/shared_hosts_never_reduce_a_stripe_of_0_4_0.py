"""A cold stripe of 0.4.0 whose members share hosts is neither reduced nor replaced.

Trigger: seven racks have two hosts with two chunkservers each. Release 0.4.0 has committed
RS(12,6) stripes, whose reduction waits for the next backup, when the cluster is upgraded.
`control` takes that backup, and awaits the reduction, before the upgrade.
`few_hosts` uses five racks of one host with three chunkservers, which fit no code.

Cause: ClassSurveyor keeps a stripe that fits the chunkservers, but CopyReducer::ChooseKeptDisks()
and IsIntact() in stripe_release.cc require distinct hosts.
"""

import sys
import time

from known_harness import IS_CONTROL, MIB, log_message, run_reproduction, wait_until
from shared_hosts import start_previous_release, upgrade_cluster

FILE_COUNT = 24


def check_reduction(deployment):
    if "few_hosts" in sys.argv:
        start_previous_release(deployment, 5, ["1", "1-7101", "1-7102"])
    else:
        start_previous_release(deployment, 7, ["1", "1-7101", "2", "2-7101"])
    deployment.create_backup(deployment.directory / "backup")
    contents = deployment.write_files("/cold", FILE_COUNT)

    def is_encoded():
        deployment.try_command("wait-healthy", "--encoded", "--timeout=1s")
        return deployment.get_status()["cold"]["bytes_to_reduce"] == FILE_COUNT * MIB

    wait_until(is_encoded)
    if IS_CONTROL:
        deployment.create_backup(deployment.directory / "backup")
        deployment.wait_for_single_copies(contents)
    upgrade_cluster(deployment)
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        deployment.create_backup(deployment.directory / "backup")
        result = deployment.try_command(
            "wait-healthy", "--encoded", "--for=1s", "--timeout=8s", "--allow-write-outage"
        )
        log_message({key: value for key, value in deployment.get_status()["cold"].items() if value})
        if result.returncode == 0:
            return None
    log_message(result.stderr.decode())
    deployment.show_command("status")
    deployment.show_command("du", "--stored", "/cold")
    return "the conversion has not ended after 60 s of backups"


run_reproduction(check_reduction)
