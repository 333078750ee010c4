"""Ten times the capacity of servers that a control group confines."""

import json
import os
import re
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from control_group import ControlGroups, can_create_groups
from local_cluster import GIB, KIB, MIB

pytestmark = [pytest.mark.root, pytest.mark.timed,
              pytest.mark.skipif(not can_create_groups(), reason="needs writable cgroups")]

# With equal periods, one cluster would run directly after the other for the whole test.
QUOTA_PERIODS_MICROSECONDS = [19_800, 20_200]
MASTER_CORE_FRACTIONS = {"stat": 0.1, "update": 0.3}
# One flood of `stat` gives the masters under a second of CPU time, in which two clusters with the
# same load differ by up to 12%. The goodput is therefore that of several runs together.
MASTER_RUN_COUNTS = {"stat": 3, "update": 1}
MIN_GOODPUT_FRACTION = 0.9
MIN_SINGLE_RUN_GOODPUT_FRACTION = 0.8
DISK_BYTES_PER_SECOND = 40 * MIB
CHUNKSERVER_MEMORY_LIMIT = 64 * MIB
MAX_MEMORY_GROWTH = 96 * MIB
MAX_REFUSAL_MS = 50
MAX_LATENCY_MS = 8000
# Two teams flood, through 16 clients and through 2. The fair share is a half.
MIN_CONTENDED_SHARE = 0.35
FLOOD_PHASES = ["overload", "contention"]
NORMAL_PHASES = ["before", "recovery", "after"]
TEAMS = ["flooding", "steady"]


def start_cluster(cluster, create_file_system):
    """Starts `cluster` on block devices in memory, whose speed other processes do not affect."""
    for number in range(1, 4):
        create_file_system(cluster.directory / f"rack{number}", 2 * GIB)
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=4MiB", settings={
        "chunkserver.memory_limit": CHUNKSERVER_MEMORY_LIMIT,
        # The files would fit into the cache, so the disks would not limit the reads.
        "chunkserver.cache_size": 0})


@pytest.fixture
def control_groups(cluster, create_file_system, monkeypatch):
    # The documented setting for a CPU quota, which polling would consume.
    monkeypatch.setenv("RACKFS_DISABLE_POLLING", "1")
    start_cluster(cluster, create_file_system)
    groups = ControlGroups()
    yield groups
    cluster.stop_nodes()
    groups.remove_groups()


@pytest.fixture
def reference_cluster(second_cluster, create_file_system, control_groups):
    """An equal cluster, which stops before `control_groups` are removed."""
    start_cluster(second_cluster, create_file_system)
    yield second_cluster
    second_cluster.stop_nodes()


def count_device_interrupts(core):
    header, *rows = map(str.split, Path("/proc/interrupts").read_text().splitlines())
    column_index = 1 + header.index(f"CPU{core}")
    return sum(int(row[column_index]) for row in rows if row[0].rstrip(":").isdigit())


def get_peak_memory_bytes(node):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) * KIB


def time_commands(cluster, benchmark, cores):
    """Writes and reads as a third team until `benchmark` ends, and returns the longest time."""
    # The commands inherit the affinity of this thread, and would evict the masters' cached data.
    os.sched_setaffinity(0, cores)
    durations = []
    while benchmark.poll() is None:
        content = str(len(durations)).encode()
        start_time = time.monotonic()
        cluster.run_command("put", "--overwrite", "-", "/file", "--timeout=5s", stdin=content)
        assert cluster.run_command("cat", "/file", "--timeout=5s") == content
        durations.append(time.monotonic() - start_time)
        time.sleep(max(0, 1 - durations[-1]))
    return max(durations)


def run_benchmark(cluster, control_groups, operation, generator_cores, reference_cluster):
    options = (["--reference-config", reference_cluster.config_file, "--duration=9s"]
               if reference_cluster else [])
    with cluster.start_command("bench", "overload", operation, *options, "--json",
                               stdout=subprocess.PIPE) as benchmark:
        control_groups.limit_cpu([benchmark.pid], len(generator_cores), generator_cores)
        with ThreadPoolExecutor() as executor:
            # The commands use part of the capacity, so the reference cluster runs them too.
            command_seconds, *_ = executor.map(
                lambda target: time_commands(target, benchmark, generator_cores),
                filter(None, [cluster, reference_cluster]))
        report = json.loads(benchmark.stdout.read())
    print(f"command_seconds={command_seconds:.2f}")
    assert benchmark.returncode == 0, report
    return report


def get_goodput(report, phase):
    return sum(report[phase][team]["goodput_per_second"] for team in TEAMS)


def check_report(report):
    capacities = {phase: report[phase]["capacity_per_second"]
                  for phase in FLOOD_PHASES + NORMAL_PHASES}
    normal_capacity = statistics.mean([report["capacity_per_second"],
                                       *(capacities[phase] for phase in NORMAL_PHASES)])
    print(f"capacities={capacities}")
    for phase in ["before", *FLOOD_PHASES, "recovery", "after"]:
        for team in TEAMS:
            print(phase, team, report[phase][team])

    for phase in FLOOD_PHASES:
        teams = [report[phase][team] for team in TEAMS]
        assert report[phase]["flooding"]["refusals"]["count"] > 0
        assert all((team["refusals"]["p99_ms"] or 0) < MAX_REFUSAL_MS for team in teams)
        assert max(team[outcome]["max_ms"] or 0 for team in teams
                   for outcome in ["successes", "refusals"]) < MAX_LATENCY_MS
        assert capacities[phase] > 0.5 * normal_capacity
        assert get_goodput(report, phase) > MIN_SINGLE_RUN_GOODPUT_FRACTION * capacities[phase]
    steady = report["overload"]["steady"]
    assert steady["refusals"]["count"] <= 0.01 * steady["successes"]["count"]
    goodputs = [report["contention"][team]["goodput_per_second"] for team in TEAMS]
    assert min(goodputs) > MIN_CONTENDED_SHARE * sum(goodputs)
    for team in TEAMS:
        before, after = report["before"][team], report["after"][team]
        assert after["refusals"]["count"] == 0
        assert after["successes"]["p50_ms"] < 2 * before["successes"]["p50_ms"] + 50


def check_overload(cluster, control_groups, operation, generator_cores, reference_cluster=None,
                   run_count=1):
    nodes = cluster.get_nodes()
    initial_memory = [get_peak_memory_bytes(node) for node in nodes]
    reports = []
    for _ in range(run_count):
        reports.append(
            run_benchmark(cluster, control_groups, operation, generator_cores, reference_cluster))
        check_report(reports[-1])
    memory_growth = max(get_peak_memory_bytes(node) - initial_bytes
                        for node, initial_bytes in zip(nodes, initial_memory))
    goodput_fractions = [sum(get_goodput(report, phase) for report in reports)
                         / sum(report[phase]["capacity_per_second"] for report in reports)
                         for phase in FLOOD_PHASES]
    print(f"goodput_fractions={goodput_fractions} memory_growth_mib={memory_growth // MIB}")

    assert min(goodput_fractions) > MIN_GOODPUT_FRACTION
    assert memory_growth < MAX_MEMORY_GROWTH
    assert cluster.get_report("status")["chunkservers"] == {"live": 3, "suspect": 0, "dead": 0}


def confine_masters(clusters, control_groups, operation):
    """Confines the masters of both `clusters` to one core, and returns the other cores."""
    # The kernel can charge an interrupt to the running process, and so to the masters' quota.
    master_core, *generator_cores = sorted(os.sched_getaffinity(0), key=count_device_interrupts)
    for confined_cluster, period in zip(clusters, QUOTA_PERIODS_MICROSECONDS):
        control_groups.limit_cpu([node.pid for node in confined_cluster.get_nodes(role="master")],
                                 MASTER_CORE_FRACTIONS[operation], [master_core], period)
    return generator_cores


@pytest.mark.parametrize("operation", MASTER_CORE_FRACTIONS)
def test_masters_refuse_quickly_and_keep_goodput(cluster, reference_cluster, control_groups,
                                                 operation):
    """The speed of a core drifts, so equal masters on that core measure the capacity meanwhile."""
    generator_cores = confine_masters([cluster, reference_cluster], control_groups, operation)
    check_overload(cluster, control_groups, operation, generator_cores, reference_cluster,
                   MASTER_RUN_COUNTS[operation])


@pytest.mark.parametrize("operation", ["read", "write"])
def test_chunkservers_refuse_quickly_and_keep_goodput(cluster, control_groups, operation):
    for node in cluster.get_nodes(role="chunkserver"):
        control_groups.limit_disk(node.pid, node.data_directory, DISK_BYTES_PER_SECOND)
    check_overload(cluster, control_groups, operation, sorted(os.sched_getaffinity(0))[:-1])
