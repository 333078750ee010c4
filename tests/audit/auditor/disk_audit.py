"""Records what the disks of a local cluster really hold."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

from .history import load_events, select_events
from .local_cluster import RACKS
from .recorder import run_setup_command, wait_until
from .workloads import get_status

# Five times liveness.suspect_timeout.
DETECTION_TIMEOUT_SECONDS = 15


def read_replicas(cluster, node):
    process = subprocess.run(
        [cluster.binary, "audit", "--json", node.data_directory], capture_output=True)
    return [
        {"chunk_id": replica["chunk_id"], "rack": node.rack, "length": replica["length"],
         "crc32c": replica["crc32c"], "path": str(node.data_directory / replica["path"]),
         "is_intact": not replica["damaged_ranges"] and not replica["has_damaged_metadata"]}
        for replica in json.loads(process.stdout)[0]["replicas"]]


def record_degraded_reports(environment, cluster, history):
    """Stops the chunkservers of one rack after another, and records the status of each stage."""
    run_setup_command(environment, "background", "--set", "repair=0%")
    running = [node for node in cluster.select_nodes(role="chunkserver") if node.process]
    status = None

    def is_stop_detected():
        nonlocal status
        status = get_status(environment) or status
        return status is not None and status["chunkservers"]["live"] <= len(running)

    while running:
        stopped = [node for node in running if node.rack == running[0].rack]
        cluster.kill_nodes(stopped)
        running = [node for node in running if node not in stopped]
        wait_until(is_stop_detected, DETECTION_TIMEOUT_SECONDS)
        history.write_event("degraded_report", safety=status["safety"],
                            running_racks=sorted({node.rack for node in running}))


def record_disk_audit(environment, cluster, history):
    """Locates every file, cuts the power of the cluster, and verifies the replicas offline."""
    run_setup_command(environment, "background", "--set", "deletion=0%", "--set", "rebalance=0%")

    def locate_extents(path):
        return [
            {"path": path, "chunk_id": extent["chunk_id"],
             "end_offset": extent["chunk_offset"] + extent["length"]}
            for extent in json.loads(run_setup_command(environment, "locate", path, "--json"))]

    reads = select_events(load_events(environment.output_directory), is_final=True, outcome="ok")
    with ThreadPoolExecutor(8) as pool:
        layouts = list(pool.map(locate_extents, [read["path"] for read in reads]))
    record_degraded_reports(environment, cluster, history)
    cluster.cut_power(RACKS)
    replicas = {}
    for node in cluster.select_nodes(role="chunkserver"):
        for replica in read_replicas(cluster, node):
            replicas.setdefault(replica.pop("chunk_id"), []).append(replica)
    history.write_event(
        "disk_audit", extents=[extent for layout in layouts for extent in layout],
        replicas=replicas)
