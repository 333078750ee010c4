"""Combines the outputs of all machines, and checks the disks' audits against the files' extents."""

import argparse
import collections
import json
from pathlib import Path

from deployment import Parameters, load_parameters
from operations import Report, list_violations, parse_operations, summarize_operations
from storage_system import DEAD_TIMEOUT_SECONDS


def read_outputs(directories: list[Path], name: str, expected_count: int) -> list[str]:
    texts = [path.read_text() for directory in directories for path in directory.glob(name)]
    assert len(texts) == expected_count, f"{name}: found {len(texts)}, {expected_count=}"
    return texts


def summarize_repair(parameters: Parameters, clients: list[Report],
                     servers: list[Report]) -> Report:
    required_lengths: dict[str, int] = collections.defaultdict(int)
    for chunk_id, end in (item for client in clients for item in client["extent_ends"]):
        required_lengths[chunk_id] = max(required_lengths[chunk_id], end)
    rack_indexes = {address: index for index, addresses in enumerate(parameters.racks)
                    for address in addresses}
    racks = collections.defaultdict(set)
    for server in servers:
        for replica in server["replicas"]:
            if (not replica["damaged_ranges"] and not replica["has_damaged_metadata"]
                    and replica["length"] >= required_lengths.get(replica["chunk_id"], 0)):
                racks[replica["chunk_id"]].add(rack_indexes[server["address"]])
    unrepaired_ids = [chunk_id for chunk_id in required_lengths if len(racks[chunk_id]) < 3]
    assert not unrepaired_ids, f"chunks are not intact in three racks: {unrepaired_ids}"

    stored_bytes = sum(replica["length"] for server in servers for replica in server["replicas"])
    lost_ids = {chunk_id for client in clients for chunk_id in client["lost_chunk_ids"]
                if chunk_id in required_lengths}
    lost_bytes = sum(required_lengths[chunk_id] for chunk_id in lost_ids)
    fault_time = max(client["fault_time"] for client in clients)
    last_copy_time = max(replica["modification_time"] for server in servers
                         for replica in server["replicas"] if replica["chunk_id"] in lost_ids)
    return {"audited_chunk_count": len(required_lengths),
            "stored_per_needed_byte": round(stored_bytes / 3 / sum(required_lengths.values()), 3),
            "peak_repair_link_share": round(
                max(server["peak_repair_link_share"] for server in servers), 3),
            "lost_gb": round(lost_bytes / 1e9, 1),
            "repair_seconds": round(min(client["repair_end_time"] for client in clients)
                                    - fault_time),
            "last_copy_seconds": round(last_copy_time - fault_time),
            "max_server_repair_mb": round(
                max(sum(server["repair_bytes"]) for server in servers) / 1e6),
            "bound_seconds": round(
                DEAD_TIMEOUT_SECONDS
                + parameters.get_hardware().compute_copy_bound_seconds(lost_bytes))}


def print_reports(arguments: argparse.Namespace) -> None:
    parameters = load_parameters(arguments.deployment)
    directories = arguments.output_directories
    client_count = len(parameters.clients)
    clients = list(map(json.loads, read_outputs(directories, "client.json", client_count)))
    servers = list(map(json.loads, read_outputs(directories, "server.json",
                                                sum(map(len, parameters.racks[:-1])))))
    for phase, rate in [("store", 0), *(("fault-free", rate) for rate in parameters.fault_free),
                        ("degraded", parameters.degraded), ("read", 0)]:
        name = f"{phase}-{rate}.operations" if rate else f"{phase}.operations"
        operations = parse_operations(
            "".join(read_outputs(directories, name, client_count)).splitlines())
        # Reads that verify the appends follow the load, and count only if they fail.
        report: Report = {"phase": phase, **summarize_operations(
            [item for item in operations if item.kind != "verify" or item.byte_count == 0])}
        if rate:
            roofline = parameters.get_hardware().compute_roofline(phase == "degraded")
            report |= {"offered_mb_per_second": rate,
                       "roofline_mb_per_second": round(roofline / 1e6)}
        if phase == "degraded":
            report |= summarize_repair(parameters, clients, servers)
        is_scrub_overdue = phase == "read" and "scrub is overdue" in clients[0]["status"]
        print(json.dumps(report | {"violations": list_violations(report, is_scrub_overdue)}))
