"""Replacement of a disk while its chunkserver runs."""

import itertools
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
