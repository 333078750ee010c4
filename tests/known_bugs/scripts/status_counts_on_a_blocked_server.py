"""`status` counts on a server that it names as blocked.

Trigger: the packets of one chunkserver above 1,500 bytes are dropped. `status` still states two
racks, without which the cold files are unreadable. `control` kills that server instead.

Cause: a link check cannot tell a blocked server from a slow one, whose replicas count.
"""

import signal
import subprocess

from known_harness import IS_CONTROL, MIB, get_rack, log_message, run_reproduction, wait_until


def list_faults(deployment):
    return {fault["server"]: fault["state"] for fault in deployment.get_status()["faults"]}


def inject_fault(deployment, host, contents):
    if IS_CONTROL:
        deployment.stop_node(host, signal.SIGKILL)
        wait_until(lambda: list_faults(deployment).get(host) == "dead")
        deployment.wait_until_healthy()
        return
    rules = (
        "add table ip faults; add chain ip faults input { type filter hook input priority 0; };"
        f"add rule ip faults input ip saddr {host} meta length > 1500 drop"
    )
    subprocess.run(["nft", rules], check=True)

    def is_reported():
        deployment.list_unreadable_files(contents, "10s")
        return list_faults(deployment).get(host) == "slow"

    wait_until(is_reported, is_required=False)


def check_tolerance(deployment):
    deployment.start_cluster(
        7, 3, 5, gc__deletion_delay="1s", liveness__dead_timeout="8s", parity__interval="1s"
    )
    deployment.run_command("mkdir", "/cold")
    deployment.run_command("storage-class", "/cold", "cold")
    contents = deployment.write_files("/cold", 2, 12 * MIB)
    deployment.wait_for_single_copies(contents)
    blocked_host = min(deployment.list_holders()[deployment.list_chunk_ids("/cold/0")[0]])
    inject_fault(deployment, blocked_host, contents)
    holders = deployment.list_holders()
    rack_count = deployment.get_status()["safety"]["tolerated_rack_failures"]
    racks = sorted(
        {get_rack(host) for host in deployment.hosts} - {get_rack(blocked_host)},
        key=lambda rack: -sum(get_rack(host) == rack for row in holders.values() for host in row),
    )[:rack_count]
    log_message(f"tolerated_rack_failures={rack_count}; killing {racks}")
    for host in deployment.hosts:
        if get_rack(host) in racks:
            deployment.stop_node(host, signal.SIGKILL)
    is_readable = wait_until(
        lambda: not deployment.list_unreadable_files(contents, "8s"), 40, is_required=False
    )
    return not is_readable and "cold files are unreadable 40 s after a tolerated failure"


run_reproduction(check_tolerance)
