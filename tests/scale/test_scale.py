"""Runs every scenario of the scale benchmark at a reduced size.

The load itself checks each answer, and that each acknowledged commit was applied exactly once.
"""

import pytest

from run_scale import Scenarios
from scale_cluster import ScaleCluster, Shape

SHAPE = Shape(racks=20, servers_per_rack=10, teams=50, files_per_team=1200, bandwidth_factor=2000)


def assert_complete_without_errors(report):
    assert report["is_complete"]
    assert report["errors"] == 0


@pytest.fixture
def create_scenarios(tmp_path):
    clusters = []

    def create(shape):
        clusters.append(ScaleCluster(tmp_path / str(len(clusters)), shape))
        clusters[-1].generate_state()
        return Scenarios(clusters[-1], operations_per_second=500, duration_seconds=1)

    yield create
    for cluster in clusters:
        cluster.close()


@pytest.mark.timed
def test_clients_get_correct_answers_through_every_scenario(create_scenarios):
    scenarios = create_scenarios(SHAPE)
    replica_count = 3 * SHAPE.get_chunk_count()
    scenarios.run_power_cut()
    assert scenarios.cluster.get_status()["chunks"]["total"] == SHAPE.get_chunk_count()
    assert scenarios.cluster.send_fleet_command("report")["listed_replicas"] == 0
    scenarios.run_fsck()

    # A concurrent move of a lost replica would change the number of those that are found.
    scenarios.run_pause_rebalancing()
    assert_complete_without_errors(scenarios.run_registration())
    listing = scenarios.run_listing()
    assert_complete_without_errors(listing)
    assert listing["listed_replicas"] <= replica_count / 10
    scrub_status = scenarios.cluster.get_status()["scrub"]
    assert scrub_status["damaged_replicas_found"] == SHAPE.get_server_count()
    scenarios.cluster.run_client_command("background", "--set", "rebalance=100%")
    for run_scenario in (scenarios.run_snapshot, scenarios.run_failover, scenarios.run_new_master,
                         scenarios.run_rack_loss):
        assert_complete_without_errors(run_scenario())

    repair = scenarios.run_rack_repair()
    assert repair["declared_deaths"] == SHAPE.servers_per_rack
    assert repair["copied_replicas"] == pytest.approx(replica_count / SHAPE.racks, rel=0.1)
    assert repair["peak_utilization"] <= 0.25
    assert scenarios.cluster.get_status()["chunks"]["lost"] == 0


def test_large_batches_get_correct_answers(create_scenarios):
    scenarios = create_scenarios(Shape(masters=3, racks=5, servers_per_rack=2, teams=2,
                                       files_per_team=1000))
    scenarios.run_power_cut()

    report = scenarios.run_peak_mix()

    assert report["is_complete"] and report["ops"] > 0


@pytest.mark.timed
@pytest.mark.parametrize("parity", [0, 1])
def test_memory_of_a_chunk_is_at_most_64_bytes_apart_from_its_extent_and_stripe(create_scenarios,
                                                                                parity):
    extent_bytes = 20
    stripe_member_bytes = 20 * parity
    shapes = [Shape(racks=20, servers_per_rack=10, teams=50, files_per_team=1000,
                    chunks_per_file=count, parity=parity) for count in (20, 100)]
    small, large = (create_scenarios(shape).run_one_master()["resident_bytes"] for shape in shapes)
    added_chunk_count = shapes[1].get_chunk_count() - shapes[0].get_chunk_count()
    assert (large - small) / added_chunk_count - extent_bytes - stripe_member_bytes <= 64


@pytest.mark.timed
@pytest.mark.parametrize("s3_attributes, max_bytes", [(0, 160), (1, 220)])
def test_memory_of_a_small_file_is_bounded(create_scenarios, monkeypatch, s3_attributes,
                                           max_bytes):
    # The free pages that each arena keeps would add up to 3 bytes for each file at these sizes.
    monkeypatch.setenv("MALLOC_CONF", "narenas:1,dirty_decay_ms:0")
    chunk_bytes_per_file = (64 + 20) / 64
    shapes = [Shape(racks=20, servers_per_rack=10, teams=teams, files_per_team=64_000,
                    chunks_per_file=1, files_per_chunk=64, s3_attributes=s3_attributes)
              for teams in (30, 130)]
    small, large = (create_scenarios(shape).run_one_master()["resident_bytes"] for shape in shapes)
    assert (large - small) / (100 * 64_000) - chunk_bytes_per_file <= max_bytes
