"""Clusters that released versions have written must open whole. stored_cluster.py writes them."""

import json
import time

import pytest

from local_cluster import MIB, CommandLine, generate_bytes, wait_until
from s3_gateway import Gateway
from stored_cluster import (HOST, MAX_FEATURE_LEVEL, MIN_SERVED_FEATURE_LEVEL, RELEASE_LEVELS,
                            describe_cluster, unpack_cluster)
from test_master_groups import kill_nodes
from test_master_recovery import empty_data_directories, start_restored_cluster
from test_server_quorum import start_nodes_except

requires_migration = pytest.mark.parametrize("stored_cluster", ["0.1.0", "0.2.0", "0.3.0"],
                                             indirect=True)
requires_raise = pytest.mark.parametrize(
    "stored_cluster", [release for release, level in RELEASE_LEVELS.items()
                       if level < MAX_FEATURE_LEVEL], indirect=True)


@pytest.fixture(params=RELEASE_LEVELS)
def stored_cluster(request, cluster):
    cluster.stored_level = RELEASE_LEVELS[request.param]
    with unpack_cluster(cluster, request.param, HOST):
        yield cluster


def get_feature_level(cluster):
    return cluster.get_report("status")["feature_level"]


def assert_contains(actual, expected, location):
    """A later version may add fields to a report, and may print a number as a string."""
    if isinstance(expected, dict):
        for key, value in expected.items():
            assert_contains(actual[key], value, f"{location}.{key}")
    elif isinstance(expected, list):
        assert len(actual) == len(expected), location
        for index, value in enumerate(expected):
            assert_contains(actual[index], value, f"{location}[{index}]")
    else:
        assert actual in (expected, str(expected)), location


def verify_cluster(cluster, description_name, team_names):
    expected = json.loads((cluster.directory / description_name).read_text())
    assert_contains(describe_cluster(cluster), expected, description_name)
    cluster.run_command("fsck", "--deep")
    for name in team_names:
        CommandLine(cluster.directory / f"{name}.toml.revoked").get_error("ls", f"/{name}")
        team = CommandLine(cluster.directory / f"{name}.toml")
        content = team.read_file(f"/{name}/appended")
        team.run_command("append", "-", f"/{name}/appended", stdin=generate_bytes(2 * MIB))
        assert team.read_file(f"/{name}/appended") == content + generate_bytes(2 * MIB)
        with Gateway(team) as gateway:
            s3 = gateway.create_client()
            [upload] = s3.list_multipart_uploads(Bucket=name)["Uploads"]
            arguments = {"Bucket": name, "Key": upload["Key"], "UploadId": upload["UploadId"]}
            [part] = s3.list_parts(**arguments)["Parts"]
            s3.complete_multipart_upload(
                **arguments, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]})
        assert team.read_file(f"/{name}/upload") == b"part"


def test_snapshot_log_and_replicas_open_whole(stored_cluster):
    stored_cluster.start_nodes()

    verify_cluster(stored_cluster, "cluster.json", ["early", "late"])


@requires_raise
def test_level_is_raised_once_every_server_is_known(stored_cluster):
    # Three restarted masters elect a leader only together.
    start_nodes_except(stored_cluster, stored_cluster.get_nodes(name="chunkserver3"))
    wait_until(lambda: stored_cluster.get_report("status")["safety"]["tolerated_master_failures"])
    kill_nodes(stored_cluster, name="master3")
    message = stored_cluster.get_error("raise-feature-level", MAX_FEATURE_LEVEL)
    assert "master3, chunkserver3" in message
    stored_cluster.start_nodes()
    assert get_feature_level(stored_cluster) == MIN_SERVED_FEATURE_LEVEL

    stored_cluster.run_command("raise-feature-level", MAX_FEATURE_LEVEL)

    stored_cluster.stop_nodes()
    stored_cluster.start_nodes()
    assert get_feature_level(stored_cluster) == MAX_FEATURE_LEVEL
    verify_cluster(stored_cluster, "cluster.json", ["early", "late"])


@requires_migration
def test_migration_needs_no_dead_chunkserver(stored_cluster):
    start_nodes_except(stored_cluster, stored_cluster.get_nodes(name="chunkserver3"))

    wait_until(lambda: get_feature_level(stored_cluster) == MIN_SERVED_FEATURE_LEVEL)

    stored_cluster.start_nodes()
    verify_cluster(stored_cluster, "cluster.json", ["early", "late"])


@requires_migration
def test_migration_survives_kills(stored_cluster):
    for kill_count in range(8):
        start_nodes_except(stored_cluster, [])
        time.sleep(0.3 * kill_count)
        kill_nodes(stored_cluster)

    stored_cluster.start_nodes()

    verify_cluster(stored_cluster, "cluster.json", ["early", "late"])
    assert get_feature_level(stored_cluster) == MIN_SERVED_FEATURE_LEVEL


@requires_migration
def test_migration_follows_the_recovery_from_one_master(stored_cluster):
    survivor, *dead_masters = stored_cluster.get_nodes(role="master")
    empty_data_directories(dead_masters)

    stored_cluster.run_command("master-state", "recover", "--uncommitted=keep",
                               "--config", survivor.config_file)
    start_restored_cluster(stored_cluster)

    assert get_feature_level(stored_cluster) == MIN_SERVED_FEATURE_LEVEL
    verify_cluster(stored_cluster, "cluster.json", ["early", "late"])


def test_backup_restores_whole(stored_cluster):
    masters = stored_cluster.get_nodes(role="master")
    empty_data_directories(masters)

    stored_cluster.run_command("master-state", "restore", stored_cluster.directory / "backup",
                               "--config", masters[0].config_file)
    start_nodes_except(stored_cluster, [])
    expected_level = max(stored_cluster.stored_level, MIN_SERVED_FEATURE_LEVEL)
    wait_until(lambda: get_feature_level(stored_cluster) == expected_level)
    wait_until(lambda: stored_cluster.get_report("status")["freeze_reason"])
    kill_nodes(stored_cluster)
    start_restored_cluster(stored_cluster)
    stored_cluster.run_command("raise-feature-level", MAX_FEATURE_LEVEL)

    verify_cluster(stored_cluster, "backup.json", ["early"])
