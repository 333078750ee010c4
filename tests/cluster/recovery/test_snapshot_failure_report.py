"""A master whose disk has space for its log, but not for a snapshot."""

import contextlib
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from local_cluster import MIB, wait_until

pytestmark = pytest.mark.root


@pytest.fixture
def small_master_cluster(cluster):
    """The running cluster, with a 200 MiB tmpfs for each master."""
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.stop_nodes()
    with contextlib.ExitStack() as stack:
        for master in cluster.get_nodes(role="master"):
            path = master.data_directory
            saved_directory = shutil.move(path, f"{path}.saved")
            Path(path).mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "disk", path], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", path], check=True)
            shutil.copytree(saved_directory, path, dirs_exist_ok=True)
        cluster.start_nodes()
        yield cluster
        cluster.stop_nodes()


def test_status_names_a_leader_without_space_for_a_snapshot(small_master_cluster, tmp_path):
    cluster = small_master_cluster
    cluster.run_command("mkdir", "/tree0")
    cluster.write_file("/tree0/" + "n" * 200, b"content")
    for index in range(14):
        cluster.run_command("mkdir", f"/tree{index + 1}")
        for name in "ab":
            cluster.run_command("snapshot", f"/tree{index}", f"/tree{index + 1}/{name}")
    leader = cluster.get_leader()

    def has_snapshot_failed_repeatedly():
        # A failed snapshot can free enough space for its repetition.
        free_bytes = shutil.disk_usage(leader.data_directory).free
        with Path(leader.data_directory, "filler").open("ab") as filler:
            filler.write(bytes(max(0, free_bytes - MIB)))
        cluster.run_command("mkdir", f"/{time.monotonic_ns()}")
        initial_count = count_failures()
        cluster.try_command("master-state", "backup", tmp_path / "backup",
                            "--config", leader.config_file, "--timeout=2s")
        return count_failures() > initial_count > 0

    def count_failures():
        return Path(leader.log_file).read_text().count("snapshot failed")

    def fail_snapshots_of_the_leader():
        """Returns False if the leader has changed, which a full disk can cause."""
        nonlocal leader, status_text
        leader = cluster.get_leader()
        if not has_snapshot_failed_repeatedly():
            return False
        status_text = cluster.try_command("status").stdout.decode()
        return cluster.get_leader().name == leader.name

    status_text = ""
    wait_until(fail_snapshots_of_the_leader, 120)

    assert f"{leader.name} cannot store a snapshot" in status_text
