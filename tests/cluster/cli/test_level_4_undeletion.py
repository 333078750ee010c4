"""The recovery of a tree, and conditional deletions, before the feature level is raised to 5."""

import pytest

from local_cluster import COMMAND_TIMEOUT_SECONDS, CommandLine
from test_stored_cluster import stored_cluster  # noqa: F401
from test_tree_recovery import Recovery
from test_tree_updates import TreePair
from traced_commands import TracedCommands

pytestmark = pytest.mark.parametrize("stored_cluster", ["0.4.0"], indirect=True)


@pytest.fixture
def level_4_cluster(stored_cluster):  # noqa: F811
    stored_cluster.start_nodes()
    assert stored_cluster.get_report("status")["feature_level"] == 4
    return stored_cluster


def test_recovery_names_what_it_leaves_in_the_trash(level_4_cluster, tmp_path):
    level_4_cluster.run_command("team", "add", "video", "--client-config", tmp_path / "owner")
    recovery = Recovery("video", CommandLine(tmp_path / "owner"), tmp_path)
    recovery.write_files(recovery.key, {"data/file": b"original"})
    recovery.record_start_time()
    recovery.run_change(recovery.key, "rm", "-r", "./data")
    recovery.run_change(recovery.key, "mkdir", "./data")
    recovery.run_change(recovery.owner, "rm", "-r", "./")
    recovery.run_recovery(path="/")
    assert recovery.read_files() == {"data/file": b"original"}

    recovery.record_start_time()
    recovery.run_change(recovery.key, "rm", "-r", "./data")
    recovery.write_files(recovery.owner, {"data/later": b"owner"})
    recovery.run_change(recovery.owner, "rm", "-r", "./")
    result = recovery.try_recovery()
    assert result.returncode == 1 and b"path=/video/tree/data\n" in result.stderr
    assert recovery.read_files() == {"data/file": b"original"}


def test_upload_deletes_only_unchanged_files(level_4_cluster, tmp_path):
    trees = TreePair("put", level_4_cluster, "/tree", tmp_path)
    trees.write_source({"file": b"local"})
    trees.write_destination({"appended": b"old", "extra": b"old"})

    with TracedCommands(level_4_cluster, tmp_path / "trace") as commands:
        with commands.suspend_command("listxattr", 1, [],
                                      *trees.get_arguments("--delete")) as process:
            level_4_cluster.run_command("append", "-", "/tree/appended", stdin=b" edited")
        assert process.wait(COMMAND_TIMEOUT_SECONDS) == 1

    assert trees.read_destination() == {"file": b"local", "appended": b"old edited"}
