"""Repeated backups of the masters' state, and their age."""

import fcntl
import math
import time

import pytest

from local_cluster import RETRYABLE_EXIT_STATUS, wait_until
from monitoring import get_metrics


@pytest.fixture
def backup_command(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    return ("master-state", "backup", tmp_path / "backup",
            "--config", cluster.get_nodes(role="master")[0].config_file)


def get_backup_age(cluster):
    return get_metrics(cluster.get_leader().http_address).get(
        "rackfs_cluster_backup_age_seconds", math.nan)


def test_backup_replaces_the_previous_one_and_resets_the_age(cluster, backup_command, tmp_path):
    wait_until(lambda: get_backup_age(cluster) == math.inf)
    cluster.run_command(*backup_command)
    cluster.run_command("mkdir", "/after-first-backup")
    wait_until(lambda: 3 <= get_backup_age(cluster) < math.inf)
    start_time = time.monotonic()

    cluster.run_command(*backup_command)

    assert b"after-first-backup" in (tmp_path / "backup").read_bytes()
    wait_until(lambda: get_backup_age(cluster) <= time.monotonic() - start_time)


def test_failed_backup_keeps_the_previous_one(cluster, backup_command, tmp_path):
    cluster.run_command(*backup_command)
    content = (tmp_path / "backup").read_bytes()

    with open(tmp_path / "backup.lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        assert "another backup" in cluster.get_error(*backup_command)
    cluster.stop_nodes()
    cluster.get_error(*backup_command, "--timeout=200ms", exit_status=RETRYABLE_EXIT_STATUS)

    assert (tmp_path / "backup").read_bytes() == content


def test_backup_does_not_replace_another_file(cluster, backup_command, tmp_path):
    (tmp_path / "backup").write_text("other content")

    assert "is not a backup" in cluster.get_error(*backup_command)

    assert (tmp_path / "backup").read_text() == "other content"
