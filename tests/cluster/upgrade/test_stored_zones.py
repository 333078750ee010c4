"""Zones, stripes, keys and a mirror of a release must keep working. stored_zones.py writes them."""

import json

import pytest

from local_cluster import KIB, wait_until
from stored_cluster import (MAX_FEATURE_LEVEL, MIN_SERVED_FEATURE_LEVEL, describe_cluster,
                            unpack_cluster)
from stored_zones import HOST, WEAK_PATH, get_client, mirror_projects
from test_cold_recovery import list_servers, wait_for_contents
from test_master_recovery import empty_data_directories, start_restored_cluster
from test_parity import destroy_servers
from test_stored_cluster import assert_contains

FEATURE_LEVELS = pytest.mark.parametrize("stored_cluster, level", [
    ("0.4.0", MIN_SERVED_FEATURE_LEVEL), ("0.4.0", MAX_FEATURE_LEVEL),
    ("0.5.0", MAX_FEATURE_LEVEL)], indirect=["stored_cluster"])


@pytest.fixture(params=["0.4.0", "0.5.0"])
def stored_cluster(request, cluster):
    with unpack_cluster(cluster, f"{request.param}-zones", HOST):
        yield cluster


def start_at_level(cluster, level):
    cluster.start_nodes()
    if level > MIN_SERVED_FEATURE_LEVEL:
        cluster.run_command("raise-feature-level", level)


def verify_cluster(cluster):
    expected = json.loads((cluster.directory / "cluster.json").read_text())
    # The missing parity of this file is added.
    del dict(expected["tree"])[WEAK_PATH]["disk_bytes"]
    keys = cluster.get_report("team", "key", "list", "video")
    assert_contains(describe_cluster(cluster) | {"keys": keys}, expected, "cluster.json")
    cluster.run_command("fsck", "--deep")


def read_files(cluster, directory):
    return {f"{directory}/{name}": cluster.read_file(f"{directory}/{name}")
            for name in cluster.list_names(directory)}


@FEATURE_LEVELS
def test_files_keys_and_mirror_keep_working(stored_cluster, level):
    start_at_level(stored_cluster, level)
    verify_cluster(stored_cluster)
    owner = get_client(stored_cluster, "video")

    get_client(stored_cluster, "expiring").run_command("ls", "/video")
    assert "permission" in get_client(stored_cluster, "path").get_error("cat", "/video/cold/0")
    assert "permission" in get_client(stored_cluster, "no_purge").get_error(
        "rm", "--purge", "/video/projects/1")
    assert "read-only" in owner.get_error("rm", "/video/snapshot/1")
    owner.run_command("undelete", "/video/projects/0", "--to", "/video/restored")
    assert owner.read_file("/video/restored") == owner.read_file("/video/snapshot/0")

    owner.run_command("append", "-", "/video/projects/1", stdin=bytes(KIB))
    owner.run_command("mv", "/video/projects/2", "/video/projects/renamed")
    assert mirror_projects(stored_cluster)["copied_bytes"] == KIB
    assert (list(read_files(owner, "/video/mirror").values())
            == list(read_files(owner, "/video/projects").values()))


@FEATURE_LEVELS
def test_stripes_protect_their_files_and_missing_parity_is_added(stored_cluster, level):
    start_at_level(stored_cluster, level)
    contents = read_files(stored_cluster, "/archive/cold") | read_files(stored_cluster,
                                                                        "/video/cold")
    stored_cluster.run_command("wait-healthy", "--encoded", "--for=0s", "--timeout=3m")

    destroy_servers(stored_cluster, list_servers(stored_cluster, [WEAK_PATH]))

    wait_for_contents(stored_cluster, contents)


def test_cold_files_survive_a_zone_and_two_servers(stored_cluster):
    stored_cluster.start_nodes()
    contents = read_files(stored_cluster, "/video/cold")
    zone_names = [node.name for node in stored_cluster.get_nodes(zone="zone3")]
    other_names = [name for name in list_servers(stored_cluster, contents)
                   if name not in zone_names]

    destroy_servers(stored_cluster, zone_names + other_names[:2])

    wait_for_contents(stored_cluster, contents)


def test_backup_restores_whole(stored_cluster):
    masters = stored_cluster.get_nodes(role="master")
    empty_data_directories(masters)

    stored_cluster.run_command("master-state", "restore", stored_cluster.directory / "backup",
                               "--config", masters[0].config_file)
    start_restored_cluster(stored_cluster)
    stored_cluster.run_command("raise-feature-level", MAX_FEATURE_LEVEL)

    wait_until(lambda: stored_cluster.try_command("fsck").returncode == 0)
    verify_cluster(stored_cluster)
