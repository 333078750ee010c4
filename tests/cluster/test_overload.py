"""Ten times the capacity of servers that a control group confines."""

import json
import re
import subprocess
import time
from pathlib import Path

import pytest

from control_group import ControlGroups, can_create_groups
from local_cluster import GIB, KIB, MIB

pytestmark = [pytest.mark.root, pytest.mark.timed,
              pytest.mark.skipif(not can_create_groups(), reason="needs writable cgroups")]

MASTER_CORE_FRACTIONS = {"stat": 0.05, "update": 0.1}
DISK_BYTES_PER_SECOND = 40 * MIB
CHUNKSERVER_MEMORY_LIMIT = 64 * MIB
MAX_MEMORY_GROWTH = 96 * MIB
MAX_REFUSAL_MS = 50
# An operation must end before the flood and the recovery have.
MAX_LATENCY_MS = 11_000
TEAMS = ["flooding", "steady"]


@pytest.fixture
def control_groups(cluster, create_file_system):
    """Starts `cluster` on block devices in memory, whose speed other processes do not affect."""
    for number in range(1, 4):
        create_file_system(cluster.directory / f"rack{number}", 2 * GIB)
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=4MiB", settings={
        "chunkserver.memory_limit": CHUNKSERVER_MEMORY_LIMIT})
    groups = ControlGroups()
    yield groups
    cluster.stop_nodes()
    groups.remove_groups()


def get_peak_memory_bytes(node):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) * KIB


def time_commands(cluster, benchmark):
    """Writes and reads as a third team until `benchmark` ends, and returns the longest time."""
    durations = []
    while benchmark.poll() is None:
        content = str(len(durations)).encode()
        start_time = time.monotonic()
        cluster.run_command("put", "--overwrite", "-", "/file", "--timeout=5s", stdin=content)
        assert cluster.run_command("cat", "/file", "--timeout=5s") == content
        durations.append(time.monotonic() - start_time)
        time.sleep(0.5)
    return max(durations)


def check_overload(cluster, control_groups, operation):
    nodes = cluster.get_nodes()
    initial_memory = [get_peak_memory_bytes(node) for node in nodes]
    with cluster.start_command("bench", "overload", operation, "--json",
                               stdout=subprocess.PIPE) as benchmark:
        control_groups.limit_cpu(benchmark.pid, core_fraction=4)
        command_seconds = time_commands(cluster, benchmark)
        report = json.loads(benchmark.stdout.read())
    memory_growth = max(get_peak_memory_bytes(node) - initial_bytes
                        for node, initial_bytes in zip(nodes, initial_memory))
    capacities = [report["capacity_per_second"], report.get("final_capacity_per_second")]
    print(f"capacities={capacities} memory_growth_mib={memory_growth // MIB} "
          f"command_seconds={command_seconds:.2f}")
    for phase in ["before", "overload", "recovery", "after"]:
        for team in TEAMS:
            print(phase, team, report[phase][team])

    assert benchmark.returncode == 0
    flooding, steady = (report["overload"][team] for team in TEAMS)
    assert flooding["refusals"]["p99_ms"] < MAX_REFUSAL_MS
    assert max(team[outcome]["max_ms"] or 0 for team in [flooding, steady]
               for outcome in ["successes", "refusals"]) < MAX_LATENCY_MS
    assert flooding["goodput_per_second"] + steady["goodput_per_second"] > 0.9 * min(capacities)
    assert steady["refusals"]["count"] <= 0.01 * steady["successes"]["count"]
    for team in TEAMS:
        before, after = report["before"][team], report["after"][team]
        assert after["refusals"]["count"] == 0
        assert after["successes"]["p50_ms"] < 2 * before["successes"]["p50_ms"] + 50
    assert memory_growth < MAX_MEMORY_GROWTH
    assert cluster.get_report("status")["chunkservers"] == {"live": 3, "suspect": 0, "dead": 0}


@pytest.mark.marginal
@pytest.mark.parametrize("operation", MASTER_CORE_FRACTIONS)
def test_masters_refuse_quickly_and_keep_goodput(cluster, control_groups, operation):
    for node in cluster.get_nodes(role="master"):
        control_groups.limit_cpu(node.pid, MASTER_CORE_FRACTIONS[operation])
    check_overload(cluster, control_groups, operation)


@pytest.mark.parametrize("operation", ["read", "write"])
def test_chunkservers_refuse_quickly_and_keep_goodput(cluster, control_groups, operation):
    for node in cluster.get_nodes(role="chunkserver"):
        control_groups.limit_disk(node.pid, node.data_directory, DISK_BYTES_PER_SECOND)
    check_overload(cluster, control_groups, operation)
