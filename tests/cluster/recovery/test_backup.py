"""Repeated backups of the masters' state, and their age."""

import fcntl
import math
import os
import subprocess
import time

import pytest

from local_cluster import COMMAND_TIMEOUT_SECONDS, RETRYABLE_EXIT_STATUS, wait_until
from monitoring import get_metrics
from traced_commands import TracedCommands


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


def test_failure_after_the_replacement_is_not_retryable(cluster, backup_command, tmp_path):
    cluster.run_command(*backup_command)
    cluster.run_command("mkdir", "/after-first-backup")

    with TracedCommands(cluster, tmp_path / "trace") as commands:
        with commands.suspend_command("renameat,renameat2", 1, [], *backup_command, "--timeout=5s",
                                      stderr=subprocess.PIPE) as process:
            cluster.stop_nodes()
        error = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[1]

    assert b"after-first-backup" in (tmp_path / "backup").read_bytes()
    assert process.returncode == 1 and b"the file has the new state" in error


def test_failed_sync_of_the_replacement_is_not_retryable(cluster, backup_command, tmp_path):
    with TracedCommands(cluster, tmp_path / "trace") as commands:
        process = commands.start_command(["fsync,fdatasync:error=ENOMEM"], *backup_command,
                                         traced_path=tmp_path, stderr=subprocess.PIPE)
        error = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[1]

    assert (tmp_path / "backup").exists()
    assert process.returncode == 1 and b"the file was replaced" in error


def test_backup_does_not_replace_another_file(cluster, backup_command, tmp_path):
    (tmp_path / "backup").write_text("other content")

    assert "is not a backup" in cluster.get_error(*backup_command)

    assert (tmp_path / "backup").read_text() == "other content"


def test_superseded_backup_does_not_remain_at_its_path(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    command = ("master-state", "backup", "--config",
               cluster.get_nodes(role="master")[0].config_file)
    path = tmp_path / "backup"
    cluster.run_command(*command, path)
    content = path.read_bytes()
    path.chmod(0o640)
    attributes = path.stat()

    # The later backup finishes during the download, and then during the replacement of the file.
    for suspended_calls in "fdatasync", "renameat,renameat2":
        with TracedCommands(cluster, tmp_path / "trace") as commands:
            with commands.suspend_command(suspended_calls, 1, [], *command, path,
                                          stderr=subprocess.PIPE) as process:
                cluster.run_command(*command, tmp_path / "later")
            error = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[1]

        assert process.returncode == 1 and b"a later backup has finished" in error
        assert path.read_bytes() == content
        assert path.stat().st_mtime_ns == attributes.st_mtime_ns
        assert path.stat().st_mode == attributes.st_mode
        assert not path.with_suffix(".tmp").exists()


def test_backup_refuses_a_symbolic_link(cluster, backup_command, tmp_path):
    cluster.run_command(*backup_command)
    (tmp_path / "backup").rename(tmp_path / "target")
    (tmp_path / "backup").symlink_to("target")

    assert "is a symbolic link" in cluster.get_error(*backup_command)

    assert (tmp_path / "backup").is_symlink()


@pytest.mark.parametrize("path", ["-", "pipe"])
def test_backup_and_restore_refuse_a_stream(cluster, backup_command, tmp_path, monkeypatch, path):
    monkeypatch.chdir(tmp_path)
    os.mkfifo("pipe")
    config_option = backup_command[-2:]

    for verb in "backup", "restore":
        assert "must be a regular file" in cluster.get_error("master-state", verb, path,
                                                             *config_option)

    assert not (tmp_path / "-").exists()
    assert (tmp_path / "pipe").is_fifo()
