"""Records what the disks of a local cluster really hold."""

import json
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor

from .history import group_events, load_events, select_events
from .offline_reader import OfflineReader
from .recorder import run_setup_command, wait_until
from .workloads import get_status

# Five times liveness.suspect_timeout.
DETECTION_TIMEOUT_SECONDS = 15
# The decoder is slow, so it reads samples: of all files, and for each failure of the archive's.
OFFLINE_FILE_COUNT = 60
DECODED_FILE_COUNT = 3


def read_replicas(cluster, node):
    process = subprocess.run(
        [cluster.binary, "audit", "--json", node.data_directory], capture_output=True)
    return [
        {"chunk_id": replica["chunk_id"], "rack": node.rack, "length": replica["length"],
         "server": node.name, "zone": node.zone,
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

    while running and (status is None or status["safety"]["is_all_data_readable"]):
        stopped = [node for node in running if node.rack == running[0].rack]
        cluster.kill_nodes(stopped)
        running = [node for node in running if node not in stopped]
        wait_until(is_stop_detected, DETECTION_TIMEOUT_SECONDS)
        history.write_event("degraded_report", safety=status["safety"],
                            running_racks=sorted({node.rack for node in running}))


def record_offline_reads(environment, cluster, history, reader, audit):
    """Reads files with all disks, and without as many disks as their class survives."""
    generator = random.Random(f"{environment.seed}/offline")
    extents_by_path = group_events(audit["extents"], "path")
    servers = cluster.select_nodes(role="chunkserver")
    stripe_members = {
        member["chunk_id"] for stripe in audit["stripes"] for member in stripe["members"]}

    def record_reads(paths, count, choose_lost_servers):
        for path in generator.sample(paths, min(count, len(paths))):
            lost_servers = choose_lost_servers(extents_by_path[path][0])
            history.write_event("offline_read", path=path, lost_servers=sorted(lost_servers),
                                **reader.read_blocks(path, lost_servers))

    def select_archive_paths(has_one_copy):
        return [path for path, extents in extents_by_path.items() if "/archive/" in path and all(
            extent["has_one_copy"] == has_one_copy and extent["chunk_id"] in stripe_members
            for extent in extents)]

    def list_holders(extent):
        return {replica["server"] for replica in audit["replicas"][extent["chunk_id"]][:3]}

    def choose_domain_and_two_servers(extent):
        holder = audit["replicas"][extent["chunk_id"]][0]
        key = "zone" if holder["zone"] else "rack"
        domain = {node.name for node in servers if getattr(node, key) == holder[key]}
        others = [node.name for node in servers if node.name not in domain]
        return domain.union(generator.sample(others, 2))

    record_reads(list(extents_by_path), OFFLINE_FILE_COUNT, lambda _: set())
    if audit["tolerated_server_failures"] >= 3:
        record_reads(select_archive_paths(False), DECODED_FILE_COUNT, list_holders)
    record_reads(select_archive_paths(True), DECODED_FILE_COUNT, choose_domain_and_two_servers)


def record_disk_audit(environment, cluster, administrator, history):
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
    administrator.take_backup()
    status = {}

    def fetch_checked_status():
        status.update(json.loads(run_setup_command(environment, "status", "--json")))
        return status["parity"]["tolerated_server_failures"] is not None

    if not wait_until(fetch_checked_status, 60):
        raise RuntimeError("the leader has not checked the tolerated failures within 60 s")
    record_degraded_reports(environment, cluster, history)
    cluster.cut_power(cluster.racks)
    replicas = {}
    with ThreadPoolExecutor(4) as pool:
        for disk in pool.map(lambda node: read_replicas(cluster, node),
                             cluster.select_nodes(role="chunkserver")):
            for replica in disk:
                replicas.setdefault(replica.pop("chunk_id"), []).append(replica)
    reader = OfflineReader(administrator.backup_file, replicas)
    extents = [
        {**extent,
         "has_one_copy": reader.describe_chunk(int(extent["chunk_id"], 16))["has_one_copy"]}
        for layout in layouts for extent in layout]
    audit = history.write_event(
        "disk_audit", extents=extents, replicas=replicas, stripes=reader.describe_stripes(),
        tolerated_server_failures=status["parity"]["tolerated_server_failures"])
    record_offline_reads(environment, cluster, history, reader, audit)
