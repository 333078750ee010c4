"""Repair, liveness and partitions on shaped links, measured from outside the product."""

import os
import re
import time
from dataclasses import dataclass, replace

import pytest

from archive_load import ArchiveLoad, audit_repair, list_file_paths, wait_for_repair
from local_cluster import MIB, generate_bytes, wait_until
from shaped_cluster import run_testbed
from topology import MEGABIT, REPAIR_SHARE, Topology
from traffic_meter import TrafficMeter, TrafficRecord

pytestmark = [pytest.mark.timed, pytest.mark.root]

FIFO_TOPOLOGY = Topology(host_bandwidth=50 * MEGABIT, rack_bandwidth=100 * MEGABIT)
QUEUED_TOPOLOGY = replace(FIFO_TOPOLOGY, has_repair_queue=True)
DEAD_TIMEOUT_SECONDS = 3
SETTINGS = {"chunk.size": "1MiB", "liveness.dead_timeout": f"{DEAD_TIMEOUT_SECONDS}s"}
MAX_FAILOVER_SECONDS = 3
MIN_SATURATION = 0.8
# The load that saturates the uplinks uses about seven cores.
MIN_CORE_COUNT = 8

# Holds no master.
LOST_RACK = "rack12"
SURVIVING_UPLINKS = [f"{rack}_out" for rack in FIFO_TOPOLOGY.list_racks() if rack != LOST_RACK]


def start_load(cluster, roofline_fraction, file_size="12MiB", fails_fast=True):
    """The library fails fast by default, and the commands and the mount wait."""
    rate = roofline_fraction * cluster.network.topology.compute_roofline(is_degraded=False)
    return ArchiveLoad(cluster, rate, "--request-size=256KiB", f"--file-size={file_size}",
                       *(["--fail-fast"] if fails_fast else []))


def list_dead_servers(cluster):
    """Returns the servers that any master has ever declared dead."""
    return set(re.findall(r"declaring a chunkserver dead: server=(\S+)",
                          cluster.format_logs(line_count=1_000_000)))


def list_servers(cluster, rack):
    return {node.name for node in cluster.get_nodes(role="chunkserver", rack=rack)}


@dataclass
class RackLoss:
    traffic: TrafficRecord
    lost_bytes: int
    repair_seconds: float
    bound_seconds: float


def lose_rack(cluster, during_repair=lambda: None):
    """Cuts the power of LOST_RACK and meters the links until its chunks are repaired."""
    meter = TrafficMeter(cluster.network)
    fault_time = time.time()
    cluster.cut_rack_power(LOST_RACK)
    wait_until(lambda: cluster.get_report("status")["traffic"]["repair"] > 0)
    during_repair()
    wait_for_repair(cluster, LOST_RACK)
    return fault_time, meter.stop_sampling()


def count_repair_bytes(traffic):
    return sum(traffic.get_bytes("repair", link) for link in SURVIVING_UPLINKS)


def audit_rack_loss(cluster, fault_time, traffic):
    audit = audit_repair(cluster, LOST_RACK)
    assert list_dead_servers(cluster) == list_servers(cluster, LOST_RACK)
    assert count_repair_bytes(traffic) >= audit.lost_bytes, "the meter has missed repair traffic"
    loss = RackLoss(
        traffic, audit.lost_bytes, audit.end_time - fault_time,
        DEAD_TIMEOUT_SECONDS
        + cluster.network.topology.compute_copy_bound_seconds(audit.lost_bytes, MIB))
    print(f"repair_seconds={loss.repair_seconds:.2f} bound_seconds={loss.bound_seconds:.2f} "
          f"peak={traffic.find_peak_repair_share()} "
          f"uplink_use={traffic.get_mean_share('total', SURVIVING_UPLINKS):.2f}")
    return loss


def lose_rack_under_overload(cluster, during_repair=lambda: None, fails_fast=True):
    if len(os.sched_getaffinity(0)) < MIN_CORE_COUNT:
        pytest.skip(f"saturating the links needs {MIN_CORE_COUNT} cores")
    with start_load(cluster, roofline_fraction=2, fails_fast=fails_fast):
        fault_time, traffic = lose_rack(cluster, during_repair)
    return audit_rack_loss(cluster, fault_time, traffic)


def lose_rack_under_saturation(cluster, during_repair=lambda: None, fails_fast=True):
    loss = lose_rack_under_overload(cluster, during_repair, fails_fast)
    assert loss.traffic.get_mean_share("total", SURVIVING_UPLINKS) >= MIN_SATURATION
    return loss


@pytest.mark.parametrize("topology", [FIFO_TOPOLOGY, QUEUED_TOPOLOGY], ids=["fifo", "queued"])
@pytest.mark.parametrize("fails_fast", [True, False], ids=["failing_fast", "waiting"])
def test_repair_on_saturated_links_keeps_cap_and_bound(topology, fails_fast):
    with run_testbed(topology, SETTINGS) as cluster:
        loss = lose_rack_under_saturation(cluster, fails_fast=fails_fast)

    assert loss.traffic.find_peak_repair_share()[0] <= REPAIR_SHARE
    assert loss.repair_seconds <= loss.bound_seconds


def test_repair_keeps_cap_and_bound_across_leader_change():
    with run_testbed(FIFO_TOPOLOGY, SETTINGS) as cluster:
        leader = cluster.get_leader()
        loss = lose_rack_under_saturation(cluster, lambda: cluster.signal_nodes(name=leader.name))
        assert cluster.get_leader().name != leader.name

    assert loss.traffic.find_peak_repair_share()[0] <= REPAIR_SHARE
    assert loss.repair_seconds <= loss.bound_seconds + MAX_FAILOVER_SECONDS


def test_repair_of_many_chunks_for_each_copyset_keeps_cap_and_bound():
    # 36 disks in 72 copysets. With at most 32 disks, a repair could use any destination.
    topology = replace(FIFO_TOPOLOGY, rack_count=6, chunkserver_counts=(1,) * 6)
    with run_testbed(topology, SETTINGS | {"placement.scatter_width": 12}) as cluster:
        cluster.write_file("/file", generate_bytes(72 * 6 * MIB))
        meter = TrafficMeter(cluster.network)
        fault_time = time.time()
        cluster.cut_rack_power("rack6")
        wait_for_repair(cluster, "rack6")
        peak = meter.stop_sampling().find_peak_repair_share()
        audit = audit_repair(cluster, "rack6")

    copy_seconds = audit.end_time - fault_time - DEAD_TIMEOUT_SECONDS
    bound_seconds = topology.compute_copy_bound_seconds(audit.lost_bytes, MIB)
    print(f"copy_seconds={copy_seconds:.2f} bound_seconds={bound_seconds:.2f} peak={peak}")
    assert 0 < peak[0] <= REPAIR_SHARE
    assert copy_seconds <= bound_seconds


def test_repair_without_pacing_exceeds_cap():
    with run_testbed(QUEUED_TOPOLOGY, SETTINGS | {"chunkserver.enable_pacing": "false"}) as cluster:
        loss = lose_rack_under_overload(cluster)

    # Unpaced repair is shorter than the dead timeout, which would dominate a mean of all samples.
    repair_period = loss.traffic.select_repair_period()
    assert repair_period.get_mean_share("total", SURVIVING_UPLINKS) >= MIN_SATURATION
    assert loss.traffic.find_peak_repair_share()[0] > REPAIR_SHARE


def test_meter_attributes_the_traffic_of_an_idle_cluster_to_repair():
    with run_testbed(FIFO_TOPOLOGY, SETTINGS) as cluster:
        meter = TrafficMeter(cluster.network)
        cluster.write_file("/file", generate_bytes(192 * MIB))
        write_traffic = meter.stop_sampling()
        loss = audit_rack_loss(cluster, *lose_rack(cluster))

    assert write_traffic.find_peak_repair_share()[0] == 0
    # Uplinks without a master, which otherwise carry only heartbeats and the leader's requests.
    links = SURVIVING_UPLINKS[5:]
    assert loss.traffic.get_mean_share("repair", links) >= (
        0.9 * loss.traffic.get_mean_share("total", links))
    assert count_repair_bytes(loss.traffic) <= 1.1 * loss.lost_bytes
    assert loss.traffic.find_peak_repair_share()[0] <= REPAIR_SHARE


def test_one_way_links_to_leader_cause_no_death_or_client_error():
    with run_testbed(FIFO_TOPOLOGY, SETTINGS) as cluster:
        leader_host = cluster.hosts[cluster.get_leader().name].get_name()
        with start_load(cluster, roofline_fraction=0.3, file_size="2MiB") as load:
            cluster.network.drop_packets(("rack11", leader_host), (leader_host, "rack12"))
            time.sleep(2 * DEAD_TIMEOUT_SECONDS)
            cluster.network.heal_partitions()

        assert load.report["refused"] == 0
        assert list_dead_servers(cluster) == set()
        wait_until(lambda: not cluster.find_underreplicated_chunks(list_file_paths(cluster)))


def test_returning_rack_is_adopted_without_copying():
    with run_testbed(FIFO_TOPOLOGY, SETTINGS) as cluster:
        cluster.run_command("background", "--set=repair=0%")
        with start_load(cluster, roofline_fraction=0.3, file_size="4MiB"):
            pass
        wait_until(lambda: cluster.get_report("status")["chunks"]["open"] == 0)
        cluster.cut_rack_power(LOST_RACK)
        wait_until(lambda: cluster.get_report("status")["chunks"]["under_replicated"] > 0
                   and list_dead_servers(cluster) == list_servers(cluster, LOST_RACK))
        cluster.restore_power()

        wait_until(lambda: cluster.get_report("status")["chunks"]["under_replicated"] == 0)
        assert cluster.find_underreplicated_chunks(list_file_paths(cluster)) == []


def test_rack_that_returns_during_repair_keeps_cap_and_ends_with_three_replicas():
    with run_testbed(FIFO_TOPOLOGY, SETTINGS) as cluster:
        with start_load(cluster, roofline_fraction=0.5, file_size="6MiB") as load:
            meter = TrafficMeter(cluster.network)
            cluster.cut_rack_power(LOST_RACK)
            wait_until(lambda: cluster.get_report("status")["traffic"]["repair"] > 0)
            cluster.restore_power()
            wait_until(lambda: not any(cluster.get_report("status")["chunks"][key]
                                       for key in ("under_replicated", "surplus")))
            traffic = meter.stop_sampling()

        assert cluster.find_underreplicated_chunks(list_file_paths(cluster)) == []
        assert list_dead_servers(cluster) == list_servers(cluster, LOST_RACK)
    print(f"peak={traffic.find_peak_repair_share()}")
    assert load.report["refused"] == 0
    assert 0 < traffic.find_peak_repair_share()[0] <= REPAIR_SHARE
