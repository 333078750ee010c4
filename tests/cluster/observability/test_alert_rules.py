"""Evaluates packaging/prometheus/alerts.yml with promtool."""

import json
import re
import subprocess

import pytest

from monitoring import ALERT_RULES, PROMTOOL

pytestmark = pytest.mark.programs

FAILED_DISK = 'rackfs_cluster_fault{server="store2",disk="/mnt/disk1",state="failed"}'
DEAD_SERVER = 'rackfs_cluster_fault{server="store1",state="dead"}'
SUSPECT_SERVER = DEAD_SERVER.replace("dead", "suspect")
NONVOTING_MASTER = 'rackfs_cluster_nonvoting_master{master="master3"}'
# "_" is an absent series.
HEALTHY_LEADER = {
    "up": 1, "rackfs_paxos_is_leader": 1, "rackfs_paxos_is_voting": 1,
    "rackfs_paxos_state_divergences_total": 0, "rackfs_paxos_digest_conflict": 0,
    "rackfs_metadata_used_bytes": 50,
    "rackfs_metadata_budget_bytes": 100,
    "rackfs_cluster_lost_chunks": 0, "rackfs_cluster_single_replica_chunks": 0,
    "rackfs_cluster_unavailable_chunks": 0, "rackfs_cluster_recoverable_chunks": 0,
    "rackfs_cluster_bytes_without_parity": 5, "rackfs_cluster_bytes_with_parity": 100,
    "rackfs_cluster_parity_active": 1,
    "rackfs_cluster_under_replicated_chunks": 0, "rackfs_cluster_repair_held": 0,
    "rackfs_cluster_scrub_age_seconds": 100, "rackfs_cluster_scrub_period_seconds": 100,
    "rackfs_cluster_frozen": 0, "rackfs_cluster_masters": 5, "rackfs_cluster_voting_masters": 5,
    "rackfs_cluster_assured_racks": 3, FAILED_DISK: "_", DEAD_SERVER: "_", SUSPECT_SERVER: "_",
    NONVOTING_MASTER: "_", "rackfs_cluster_awaiting_server_quorum": 0,
    "rackfs_cluster_writable_racks": 3, "rackfs_cluster_available_bytes": 15,
    "rackfs_cluster_capacity_bytes": 100, "rackfs_cluster_backup_age_seconds": 24 * 3600,
    "rackfs_cluster_available_file_bytes": 5, "rackfs_cluster_lost_backup_chunks": 0,
    "rackfs_cluster_tolerated_server_failures": "_", "rackfs_cluster_tolerated_rack_failures": 2,
    "rackfs_cluster_cold_crowded_stripes": 0,
    "rackfs_cluster_down_zones": 0, "rackfs_cluster_too_few_zones": 0,
}
# Its cluster metrics are zero or stale.
FOLLOWER = {**HEALTHY_LEADER, "rackfs_paxos_is_leader": 0, "rackfs_cluster_writable_racks": 0,
            "rackfs_cluster_lost_chunks": 7, "rackfs_cluster_voting_masters": 2}

# The leader's metrics that change after the first minute, and the alerts that fire 150 min later.
FAULTS = [
    ({}, []),
    ({"rackfs_cluster_lost_chunks": 1}, ["RackfsChunksUnavailable"]),
    ({"rackfs_cluster_single_replica_chunks": 1}, ["RackfsChunksInOneRack"]),
    ({"rackfs_cluster_under_replicated_chunks": 1}, ["RackfsChunksUnderReplicated"]),
    ({"rackfs_cluster_assured_racks": 0}, ["RackfsChunksUnavailable"]),
    ({"rackfs_cluster_assured_racks": 0, "rackfs_cluster_recoverable_chunks": 1},
     ["RackfsChunksOnlyInParity"]),
    ({"rackfs_cluster_recoverable_chunks": 1, "rackfs_cluster_unavailable_chunks": 1},
     ["RackfsChunksOnlyInParity", "RackfsChunksUnavailable"]),
    ({"rackfs_cluster_bytes_without_parity": 6}, ["RackfsParityBehind"]),
    ({"rackfs_cluster_bytes_without_parity": 6, "rackfs_cluster_parity_active": 0}, []),
    ({"rackfs_cluster_bytes_without_parity": "9000-10"}, []),
    ({"rackfs_cluster_assured_racks": 1}, ["RackfsChunksInOneRack"]),
    ({"rackfs_cluster_assured_racks": 1, "rackfs_cluster_tolerated_rack_failures": 0,
      "rackfs_cluster_tolerated_server_failures": 0},
     ["RackfsChunksInOneRack", "RackfsFailureDomainAtRisk"]),
    ({"rackfs_cluster_assured_racks": 1, "rackfs_cluster_tolerated_rack_failures": 0,
      "rackfs_cluster_tolerated_server_failures": 2}, ["RackfsFailureDomainAtRisk"]),
    ({"rackfs_cluster_cold_crowded_stripes": 1}, ["RackfsFailureDomainAtRisk"]),
    ({"rackfs_cluster_repair_held": 1}, ["RackfsRepairRestricted"]),
    ({"rackfs_cluster_down_zones": 1}, ["RackfsZoneDown"]),
    ({"rackfs_cluster_too_few_zones": 1}, ["RackfsWritesRefused"]),
    ({"rackfs_cluster_scrub_age_seconds": 101}, ["RackfsScrubOverdue"]),
    ({"rackfs_cluster_backup_age_seconds": 26 * 3600}, ["RackfsBackupOverdue"]),
    ({"rackfs_cluster_backup_age_seconds": "+Inf " * 150 + "_"}, ["RackfsBackupOverdue"]),
    ({"rackfs_cluster_lost_backup_chunks": 1}, ["RackfsBackupChunksLost"]),
    ({"rackfs_cluster_frozen": 1}, ["RackfsClusterFrozen"]),
    ({"rackfs_cluster_awaiting_server_quorum": 1}, ["RackfsMastersUnconfirmed"]),
    ({"rackfs_paxos_is_leader": 0}, ["RackfsNoLeader"]),
    ({"rackfs_cluster_voting_masters": 4, NONVOTING_MASTER: 1}, ["RackfsMasterUnavailable"]),
    ({"rackfs_cluster_voting_masters": 3, NONVOTING_MASTER: 1},
     ["RackfsMasterUnavailable", "RackfsQuorumAtRisk"]),
    ({"rackfs_paxos_is_voting": 0}, ["RackfsMasterNotVoting"]),
    ({"rackfs_paxos_state_divergences_total": "0x120 1"}, ["RackfsMasterDiverged"]),
    ({"rackfs_paxos_digest_conflict": 1}, ["RackfsMasterDigestConflict"]),
    ({"rackfs_metadata_used_bytes": 81}, ["RackfsMetadataBudgetLow"]),
    # The repair of a full disk takes hours.
    ({FAILED_DISK: 1, "rackfs_cluster_assured_racks": 2,
      "rackfs_cluster_under_replicated_chunks": "37000-150"}, ["RackfsDiskFailed"]),
    ({DEAD_SERVER: 1}, ["RackfsChunkserverDead"]),
    ({SUSPECT_SERVER: 1}, ["RackfsChunkserverSuspect"]),
    ({SUSPECT_SERVER: "1 stale " * 75 + "1"}, ["RackfsChunkserverSuspect"]),
    ({SUSPECT_SERVER: "_x120 1x5 stale _"}, []),
    ({"rackfs_cluster_writable_racks": 2}, ["RackfsWritesRefused"]),
    ({"rackfs_cluster_available_bytes": 14}, ["RackfsCapacityLow"]),
    # Release 0.1.0 lacks the second metric.
    ({"rackfs_cluster_available_bytes": 14, "rackfs_cluster_available_file_bytes": "_"},
     ["RackfsCapacityLow"]),
    # One of four racks is drained, and the others have 12% or 20% of free space.
    ({"rackfs_cluster_available_bytes": 34, "rackfs_cluster_available_file_bytes": 3},
     ["RackfsCapacityLow"]),
    ({"rackfs_cluster_available_bytes": 40, "rackfs_cluster_available_file_bytes": 5}, []),
    # An empty cluster whose three racks have sizes of 96, 2 and 2.
    ({"rackfs_cluster_available_bytes": 100, "rackfs_cluster_available_file_bytes": 2}, []),
    ({"up": 0}, ["RackfsProcessDown"]),
]


def check_firing_alerts(directory, input_series, expected_alerts):
    test = {"interval": "1m", "input_series": input_series, "promql_expr_test": [{
        "expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": "150m",
        "exp_samples": [{"labels": f'{{alertname="{name}"}}', "value": 1}
                        for name in expected_alerts]}]}
    run_rule_test(directory, test)


def run_rule_test(directory, test):
    path = directory / "test.json"
    path.write_text(json.dumps({"rule_files": [str(ALERT_RULES)], "tests": [test]}))
    subprocess.run([PROMTOOL, "test", "rules", path], check=True)


def add_target_labels(metric, instance):
    name, _, labels = metric.rstrip("}").partition("{")
    return f'{name}{{job="rackfs",instance="{instance}",{labels}}}'


def build_series(instance, initial_values, changed_values):
    return [{"series": add_target_labels(name, instance),
             "values": f"{value} {changed_values.get(name, value)}x150"}
            for name, value in initial_values.items()]


def test_loss_of_all_masters_of_one_of_two_clusters_is_critical(tmp_path):
    series = build_series("leader", HEALTHY_LEADER, {})
    series.append({"series": 'up{job="rackfs-second",instance="master"}', "values": "0x151"})
    check_firing_alerts(tmp_path, series, ["RackfsMastersNotScraped", "RackfsProcessDown"])


@pytest.mark.parametrize("source_times, interval, expected_alerts", [
    ("0+60x151", 60, []), ("60x151", 60, ["RackfsSyncLagging"]), ("60x151", 24 * 3600, [])])
def test_lag_of_a_mirror_is_relative_to_its_interval(tmp_path, source_times, interval,
                                                     expected_alerts):
    series = (build_series("leader", HEALTHY_LEADER, {})
              + build_series("mirror", {"rackfs_sync_interval_seconds": interval}, {}))
    series.append({"series": add_target_labels("rackfs_sync_source_time_seconds", "mirror"),
                   "values": source_times})
    check_firing_alerts(tmp_path, series, expected_alerts)


def test_rules_are_valid():
    subprocess.run([PROMTOOL, "check", "rules", "--lint-fatal", ALERT_RULES], check=True)


@pytest.mark.parametrize("changed_values, expected_alerts", FAULTS)
def test_fault_fires_exactly_its_alerts(tmp_path, changed_values, expected_alerts):
    series = (build_series("leader", HEALTHY_LEADER, changed_values)
              + build_series("follower", FOLLOWER, {}))
    check_firing_alerts(tmp_path, series, expected_alerts)


@pytest.mark.parametrize("metric, alert, labels, summary", [
    (FAILED_DISK, "RackfsDiskFailed", {"server": "store2", "disk": "/mnt/disk1"},
     "Disk store2:/mnt/disk1 is failed or unhealthy."),
    (DEAD_SERVER, "RackfsChunkserverDead", {"server": "store1"}, "Chunkserver store1 is dead."),
    (NONVOTING_MASTER, "RackfsMasterUnavailable", {"master": "master3"},
     "Master master3 is unreachable or recovering.")])
def test_alert_names_what_is_faulty(tmp_path, metric, alert, labels, summary):
    expected_alert = {"exp_labels": {"job": "rackfs", "severity": "warning", **labels},
                      "exp_annotations": {"summary": summary}}
    run_rule_test(tmp_path, {
        "interval": "1m", "input_series": build_series("leader", HEALTHY_LEADER, {metric: 1}),
        "alert_rule_test": [
            {"eval_time": "20m", "alertname": alert, "exp_alerts": [expected_alert]}]})


def test_absence_of_all_masters_fires_an_alert(tmp_path):
    check_firing_alerts(tmp_path, [], ["RackfsMastersNotScraped"])


def test_every_alert_has_a_test():
    tested_alerts = {name for _, names in FAULTS for name in names}
    tested_alerts |= {"RackfsMastersNotScraped", "RackfsSyncLagging"}
    assert set(re.findall(r"alert: (\w+)", ALERT_RULES.read_text())) == tested_alerts
