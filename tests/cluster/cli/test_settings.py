"""`rackfs settings set`, `reset` and `show`."""

import pytest

from local_cluster import wait_until
from test_backup_data import TOPOLOGY, create_backup, seed_masters
from test_server_quorum import start_nodes_except


def get_setting(cluster, key):
    return next((setting["value"], setting["source"])
                for setting in cluster.get_report("settings", "show") if setting["key"] == key)


def test_dead_timeout_changes_without_a_restart(cluster):
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1", "--set=liveness.dead_timeout=1h")
    cluster.signal_nodes(name=cluster.get_nodes(role="chunkserver")[0].name)

    cluster.run_command("settings", "set", "liveness.dead_timeout=2s")

    wait_until(lambda: cluster.get_report("status")["chunkservers"]["dead"] == 1)
    cluster.run_command("settings", "reset", "liveness.dead_timeout")
    assert get_setting(cluster, "liveness.dead_timeout") == ("1h", "file")


def test_logged_lifetime_protects_the_trash_across_a_restart(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--set=trash.lifetime=1ms")
    cluster.run_command("settings", "set", "trash.lifetime=30d")
    cluster.write_file("/file", b"content")
    cluster.run_command("rm", "/file")

    cluster.stop_nodes()
    cluster.start_nodes()

    assert get_setting(cluster, "trash.lifetime") == ("30d", "log")
    for arguments in ("set", "trash.lifetime=1m"), ("reset", "trash.lifetime"):
        assert "--force" in cluster.get_error("settings", *arguments)
    cluster.run_command("settings", "set", "trash.lifetime=31d")
    assert len(cluster.get_report("trash", "list")) == 1
    cluster.run_command("settings", "reset", "trash.lifetime", "--force")
    wait_until(lambda: cluster.get_report("trash", "list") == [])


def test_backup_contains_the_logged_values(cluster):
    cluster.start_nodes(*TOPOLOGY)
    cluster.run_command("settings", "set", "trash.lifetime=30d")
    create_backup(cluster, "backup")
    cluster.run_command("settings", "set", "trash.lifetime=40d")

    seed_masters(cluster, "backup")
    start_nodes_except(cluster)

    assert get_setting(cluster, "trash.lifetime") == ("30d", "log")


@pytest.mark.parametrize("assignment, expected_message", [
    ("scrub.period=soon", "scrub.period"),
    ("liveness.dead_timeout=36500d", "expected a duration from"),
    ("security.token_lifetime=1ns", "expected a duration from"),
    ("scrub.period", "KEY=VALUE"),
    ("chunk.size=1MiB", "configuration files"),
    ("unknown=1", "settings show")])
def test_invalid_assignment_changes_nothing(shared_cluster, assignment, expected_message):
    error = shared_cluster.get_error("settings", "set", "staging.lifetime=9d", assignment)

    assert expected_message in error
    assert get_setting(shared_cluster, "staging.lifetime")[1] == "file"


def test_values_without_a_time_unit_have_no_duration_bounds(cluster):
    cluster.start_nodes(*TOPOLOGY)

    cluster.run_command("settings", "set", "metadata.budget=0", "metadata.team_share=0.25")

    assert get_setting(cluster, "metadata.budget")[1] == "log"


def test_team_cannot_change_a_setting(add_team):
    _, client = add_team()

    assert "administrator" in client.get_error("settings", "set", "trash.lifetime=1s")
