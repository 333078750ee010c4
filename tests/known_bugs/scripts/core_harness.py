"""Adds several disks for each chunkserver, and disk faults, to the cluster of storage_harness.

PYTHONPATH must contain the directory of storage_harness.py (reproductions/open/storage).
"""

import re
import subprocess
from pathlib import Path

from storage_harness import MIB, generate_bytes, wait_until


def enable_disk_faults(cluster, disk_count=1):
    """Restarts the chunkservers with `disk_count` disks and disk_faults.cc preloaded.

    Returns the disk directories by the name of their chunkserver.
    """
    library = cluster.directory / "disk_faults.so"
    source = Path(__file__).with_name("disk_faults.cc")
    subprocess.run(["g++", "-O1", "-shared", "-fPIC", "-o", library, source], check=True)
    cluster.fault_environment = {"LD_PRELOAD": str(library)}
    disks = {}
    for node in cluster.list_nodes("chunkserver"):
        name, first_disk = node["name"], node["data_directory"]
        cluster.kill_node(name)
        disks[name] = [first_disk] + [f"{first_disk}-{index}" for index in range(1, disk_count)]
        config_file = Path(node["config_file"])
        config_file.write_text(
            re.sub(r"(?m)^disks = .*$", f"disks = {disks[name]}", config_file.read_text())
        )
        for directory in disks[name]:
            Path(directory).mkdir(exist_ok=True)
        cluster.run_command("format", "--allow-root-file-system", "--config", config_file)
        cluster.start_node(name, cluster.fault_environment)
    wait_until(
        lambda: list(get_disk_states(cluster).values()).count("online") == disk_count * len(disks),
        30,
        "all disks online",
    )
    return disks


def get_disk_states(cluster):
    return {
        disk["path"]: disk["state"]
        for server in cluster.get_report("status", "--servers")["servers"]
        for disk in server["disks"]
    }


def set_disk_fault(directory, fault):
    """Sets one of the faults of disk_faults.cc, or none for an empty `fault`."""
    temporary_file = Path(f"{directory}.new")
    temporary_file.write_text(fault)
    temporary_file.replace(f"{directory}.fault")


def store_file(cluster, path, size_mib):
    """Stores a file, waits for the seal of its chunks, and returns its content."""
    content = generate_bytes(size_mib * MIB, path)
    cluster.run_command("put", "-", path, stdin=content)
    for extent in cluster.get_report("locate", path):
        cluster.wait_for_sealed_files(extent["chunk_id"])
    return content


def count_chunks_below(cluster, path, faulty_disks, rack_count):
    """Counts the chunks of `path` with good replicas in under `rack_count` racks."""
    racks = {
        extent["chunk_id"]: {
            replica["rack"]
            for replica in extent["replicas"]
            if replica["state"] == "good" and replica["disk_path"] not in faulty_disks
        }
        for extent in cluster.get_report("locate", path)
    }
    return sum(len(names) < rack_count for names in racks.values())
