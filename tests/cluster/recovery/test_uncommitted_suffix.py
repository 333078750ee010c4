"""`master-state recover` on a master whose log continues after its stored commit index."""

import pytest

from test_master_groups import kill_nodes
from test_master_recovery import empty_data_directories

MAX_ATTEMPT_COUNT = 20
# The new ballot, and the command that records the recovery.
RECOVERY_ENTRY_COUNT = 2


def stop_masters_after_a_commit(cluster):
    """Returns a master that has not stored that the last mkdir is chosen, and that directory."""
    for attempt in range(MAX_ATTEMPT_COUNT):
        cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
        cluster.run_command("mkdir", f"/{attempt}")
        kill_nodes(cluster, role="master")
        states = [
            (cluster.get_report("master-state", "inspect", "--config", node.config_file), node)
            for node in cluster.get_nodes(role="master")]
        state, node = max(states, key=lambda pair: pair[0]["last_log_index"])
        if state["commit_log_index"] < state["last_log_index"]:
            return node, str(attempt)
    pytest.fail(f"the commit index was stored before each of {MAX_ATTEMPT_COUNT} kills")


def test_option_discards_the_suffix(cluster):
    survivor, _ = stop_masters_after_a_commit(cluster)
    config = ("--config", survivor.config_file)
    commit_index = cluster.get_report("master-state", "inspect", *config)["commit_log_index"]

    cluster.run_command("master-state", "recover", "--uncommitted=discard", *config)

    state = cluster.get_report("master-state", "inspect", *config)
    assert state["last_log_index"] == commit_index + RECOVERY_ENTRY_COUNT


@pytest.mark.parametrize("stops_chunkservers", [False, True])
def test_chunkservers_or_the_option_keep_an_acknowledged_suffix(cluster, stops_chunkservers):
    survivor, directory_name = stop_masters_after_a_commit(cluster)
    command = ["master-state", "recover", "--config", survivor.config_file]
    if stops_chunkservers:
        cluster.stop_nodes()
        assert "start the chunkservers" in cluster.get_error(*command)
        assert "expected keep or discard" in cluster.get_error(*command, "--uncommitted=yes")
        command.append("--uncommitted=keep")

    cluster.run_command(*command)

    empty_data_directories(node for node in cluster.get_nodes(role="master")
                           if node.name != survivor.name)
    assert "accept-restore" in cluster.get_error("cluster", "up", cluster.directory)
    assert directory_name in cluster.list_names("/")
