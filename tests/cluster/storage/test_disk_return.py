"""Replacements of a disk that the running chunkserver still has open."""

import os
import shutil
from pathlib import Path

from local_cluster import generate_bytes, wait_until

SETTINGS = {"chunkserver.stall_timeout": "1s"}


def wait_until_online(cluster, disk_directory):
    disk_id = cluster.get_report("audit", "--allow-open", disk_directory)[0]["disk_id"]
    wait_until(lambda: any(disk["disk_id"] == disk_id and disk["state"] == "online"
                           for server in cluster.get_report("status", "--servers")["servers"]
                           for disk in server["disks"]))


def replace_disk(cluster, node, disk_directory, old_disk_directory):
    disk_directory.rename(old_disk_directory)
    disk_directory.mkdir()
    cluster.run_command("format", "--config", node.config_file, "--allow-root-file-system")
    wait_until_online(cluster, disk_directory)


def test_replaced_disk_is_used_again_after_its_return(cluster, tmp_path):
    cluster.start_nodes("--racks", 3, "--chunkservers-per-rack", 1, settings=SETTINGS)
    node = cluster.get_nodes(role="chunkserver")[0]
    disk_directory = Path(node.data_directory)
    replace_disk(cluster, node, disk_directory, tmp_path / "original")

    disk_directory.rename(tmp_path / "replacement")
    (tmp_path / "original").rename(disk_directory)
    wait_until_online(cluster, disk_directory)
    cluster.write_file("/file", generate_bytes(1000))
    wait_until(lambda: list(disk_directory.glob("replicas/*.sealed")))


def test_removed_server_stays_unregistered_after_a_remount(cluster, tmp_path):
    cluster.start_nodes("--racks", 4, "--chunkservers-per-rack", 1, settings=SETTINGS)
    node = cluster.get_nodes(role="chunkserver")[-1]
    cluster.run_command("drain", node.name)
    cluster.run_command("remove-server", node.name)

    def get_live_count():
        return cluster.get_report("status")["chunkservers"]["live"]

    def count_refusals():
        return sum(Path(master.log_file).read_text().count("remove-server has removed")
                   for master in cluster.get_nodes(role="master"))

    wait_until(count_refusals)
    disk_directory = Path(node.data_directory)
    shutil.copytree(disk_directory, tmp_path / "copy", ignore=shutil.ignore_patterns("*.tmp"))
    refusal_count = count_refusals()
    disk_directory.rename(tmp_path / "original")
    (tmp_path / "copy").rename(disk_directory)

    wait_until(lambda: "is in service" in Path(node.log_file).read_text())
    wait_until(lambda: count_refusals() > refusal_count or get_live_count() == 4)
    assert get_live_count() == 3


def test_disk_that_hangs_at_start_up_can_be_replaced(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--masters=6", "--chunkservers-per-rack", 1, settings=SETTINGS)
    node = cluster.get_nodes(role="chunkserver")[0]
    cluster.stop_nodes()
    disk_directory = tmp_path / "second_disk"
    disk_directory.mkdir()
    # Opening a FIFO blocks until it has a writer.
    os.mkfifo(disk_directory / "identity")
    config_file = Path(node.config_file)
    config_file.write_text(config_file.read_text().replace(
        f'{node.name}"]', f'{node.name}", "{disk_directory}"]'))
    with cluster.start_command("chunkserver", "--config", config_file) as chunkserver:
        try:
            cluster.start_nodes("--except-rack", node.rack)
            wait_until_online(cluster, node.data_directory)
            replace_disk(cluster, node, disk_directory, tmp_path / "hung_disk")
        finally:
            chunkserver.kill()
