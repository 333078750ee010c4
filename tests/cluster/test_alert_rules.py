"""Evaluates packaging/prometheus/alerts.yml with promtool."""

import json
import re
import subprocess

import pytest

from monitoring import ALERT_RULES

HEALTHY_LEADER = {
    "up": 1, "rackfs_paxos_is_leader": 1, "rackfs_paxos_is_voting": 1,
    "rackfs_paxos_state_divergences_total": 0, "rackfs_paxos_digest_conflict": 0,
    "rackfs_cluster_lost_chunks": 0, "rackfs_cluster_single_replica_chunks": 0,
    "rackfs_cluster_under_replicated_chunks": 0, "rackfs_cluster_repair_held": 0,
    "rackfs_cluster_scrub_age_seconds": 100, "rackfs_cluster_scrub_period_seconds": 100,
    "rackfs_cluster_frozen": 0, "rackfs_cluster_masters": 5, "rackfs_cluster_voting_masters": 5,
    "rackfs_cluster_faulty_disks": 0, "rackfs_cluster_chunkservers": 0,
    "rackfs_cluster_writable_racks": 3, "rackfs_cluster_available_bytes": 15,
    "rackfs_cluster_capacity_bytes": 100,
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
    ({"rackfs_cluster_repair_held": 1}, ["RackfsRepairRestricted"]),
    ({"rackfs_cluster_scrub_age_seconds": 101}, ["RackfsScrubOverdue"]),
    ({"rackfs_cluster_frozen": 1}, ["RackfsClusterFrozen"]),
    ({"rackfs_paxos_is_leader": 0}, ["RackfsNoLeader"]),
    ({"rackfs_cluster_voting_masters": 4}, ["RackfsMasterUnavailable"]),
    ({"rackfs_cluster_voting_masters": 3}, ["RackfsMasterUnavailable", "RackfsQuorumAtRisk"]),
    ({"rackfs_paxos_is_voting": 0}, ["RackfsMasterNotVoting"]),
    ({"rackfs_paxos_state_divergences_total": "0x120 1"}, ["RackfsMasterDiverged"]),
    ({"rackfs_paxos_digest_conflict": 1}, ["RackfsMasterDigestConflict"]),
    ({"rackfs_cluster_faulty_disks": 1}, ["RackfsDiskFailed"]),
    ({"rackfs_cluster_chunkservers": 1}, ["RackfsChunkserverDead"]),
    ({"rackfs_cluster_writable_racks": 2}, ["RackfsWritesRefused"]),
    ({"rackfs_cluster_available_bytes": 14}, ["RackfsCapacityLow"]),
    ({"up": 0}, ["RackfsProcessDown"]),
]


def check_firing_alerts(directory, input_series, expected_alerts):
    test = {"interval": "1m", "input_series": input_series, "promql_expr_test": [{
        "expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": "150m",
        "exp_samples": [{"labels": f'{{alertname="{name}"}}', "value": 1}
                        for name in expected_alerts]}]}
    path = directory / "test.json"
    path.write_text(json.dumps({"rule_files": [str(ALERT_RULES)], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)


def build_series(instance, initial_values, changed_values):
    return [{"series": f'{name}{{job="rackfs",instance="{instance}",state="dead"}}',
             "values": f"{value} {changed_values.get(name, value)}x150"}
            for name, value in initial_values.items()]


def test_rules_are_valid():
    subprocess.run(["promtool", "check", "rules", "--lint-fatal", ALERT_RULES], check=True)


@pytest.mark.parametrize("changed_values, expected_alerts", FAULTS)
def test_fault_fires_exactly_its_alerts(tmp_path, changed_values, expected_alerts):
    series = (build_series("leader", HEALTHY_LEADER, changed_values)
              + build_series("follower", FOLLOWER, {}))
    check_firing_alerts(tmp_path, series, expected_alerts)


def test_absence_of_all_masters_fires_an_alert(tmp_path):
    check_firing_alerts(tmp_path, [], ["RackfsMastersNotScraped"])


def test_every_alert_has_a_test():
    tested_alerts = {name for _, names in FAULTS for name in names} | {"RackfsMastersNotScraped"}
    assert set(re.findall(r"alert: (\w+)", ALERT_RULES.read_text())) == tested_alerts
