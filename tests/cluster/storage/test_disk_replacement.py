"""Replacement of a disk while its chunkserver runs."""

import itertools
import shutil
from pathlib import Path

import pytest

from local_cluster import MIB, generate_bytes, wait_until


def test_running_chunkserver_refills_a_new_disk(cluster, tmp_path):
    cluster.start_nodes("--racks", 3, "--chunkservers-per-rack", 1)
    content = generate_bytes(MIB)
    cluster.write_file("/file", content)
    node = cluster.get_nodes(role="chunkserver")[0]
    disk_directory = Path(node.data_directory)

    # Like a lazy unmount, the rename leaves the server's descriptors on the old directory.
    disk_directory.rename(tmp_path / "old_disk")
    disk_directory.mkdir()
    for expected_result in [b": formatted", b": already formatted"]:
        assert expected_result in cluster.run_command("format", "--config", node.config_file,
                                                      "--allow-root-file-system")
        wait_until(lambda: list(disk_directory.glob("replicas/*.sealed")))

    assert cluster.get_nodes(name=node.name)[0].pid == node.pid
    assert cluster.find_underreplicated_chunks(["/file"]) == []
    wait_until(lambda: cluster.get_report("status")["faulty_disks"] == 0)
    assert cluster.read_file("/file") == content


def test_remounted_disk_keeps_its_id_and_gets_only_the_replicas_that_it_lacks(cluster, tmp_path):
    cluster.start_nodes("--racks", 3, "--chunkservers-per-rack", 1)
    disk_directory = Path(cluster.get_nodes(role="chunkserver")[0].data_directory)

    def list_replica_inodes(directory=disk_directory):
        return {path.stat().st_ino for path in directory.glob("replicas/*.sealed")}

    for name in "/first", "/second":
        cluster.write_file(name, generate_bytes(MIB))
    wait_until(lambda: len(list_replica_inodes()) == 2)
    old_image = shutil.copytree(disk_directory, tmp_path / "old_image")
    next(old_image.glob("replicas/*.sealed")).unlink()
    identity, kept_inodes = (old_image / "identity").read_bytes(), list_replica_inodes(old_image)

    disk_directory.rename(tmp_path / "old_mount")
    old_image.rename(disk_directory)

    wait_until(lambda: list_replica_inodes() > kept_inodes)
    assert (disk_directory / "identity").read_bytes() == identity
    wait_until(lambda: cluster.find_underreplicated_chunks(["/first", "/second"]) == [])


@pytest.mark.root
def test_mounted_disk_is_writable_until_its_inodes_are_exhausted(cluster, create_file_system,
                                                                 tmp_path):
    cluster.start_nodes("--racks", 3, "--chunkservers-per-rack", 1)
    cluster.write_file("/file", b"content")
    node = cluster.get_nodes(role="chunkserver")[0]
    disk_directory = Path(node.data_directory)
    disk_directory.rename(tmp_path / "old_disk")
    create_file_system(disk_directory, 16 * MIB)
    cluster.run_command("format", "--config", node.config_file)
    wait_until(lambda: list(disk_directory.glob("replicas/*.sealed")))
    wait_until(lambda: cluster.get_report("status")["writable_racks"] == 3)

    with pytest.raises(OSError, match="No space left"):
        for index in itertools.count():
            (disk_directory / f"empty{index}").touch()

    wait_until(lambda: cluster.get_report("status")["writable_racks"] == 2)


def test_cancelled_drain_reports_no_removed_disk(cluster):
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1")
    node = cluster.get_nodes(role="chunkserver")[0]
    cluster.run_command("drain", node.name)
    cluster.stop_nodes()
    new_directory = Path(f"{node.data_directory}-new")
    new_directory.mkdir()
    config_file = Path(node.config_file)
    config_file.write_text(config_file.read_text().replace(
        f'{Path(node.data_directory).name}"]', f'{new_directory.name}"]'))
    cluster.start_nodes()
    assert str(new_directory).encode() in cluster.run_command("status", "--servers")
    wait_until(lambda: not cluster.get_report("status")["faults"])

    cluster.run_command("drain", node.rack)
    cluster.run_command("drain", "--cancel", node.rack)

    assert cluster.get_report("status")["faults"] == []
