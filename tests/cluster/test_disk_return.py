"""A disk that was replaced under a running chunkserver, and is then put back."""

from pathlib import Path

from local_cluster import generate_bytes, wait_until


def test_replaced_disk_is_used_again_after_its_return(cluster, tmp_path):
    cluster.start_nodes("--racks", 3, "--chunkservers-per-rack", 1,
                        settings={"chunkserver.stall_timeout": "1s"})
    node = cluster.get_nodes(role="chunkserver")[0]
    disk_directory = Path(node.data_directory)

    def is_mounted_disk_online():
        disk_id = cluster.get_report("audit", disk_directory)[0]["disk_id"]
        return any(disk["disk_id"] == disk_id and disk["state"] == "online"
                   for server in cluster.get_report("status", "--servers")["servers"]
                   for disk in server["disks"])

    disk_directory.rename(tmp_path / "original")
    disk_directory.mkdir()
    cluster.run_command("format", "--config", node.config_file, "--allow-root-file-system")
    wait_until(is_mounted_disk_online)

    disk_directory.rename(tmp_path / "replacement")
    (tmp_path / "original").rename(disk_directory)
    wait_until(is_mounted_disk_online)
    cluster.write_file("/file", generate_bytes(1000))
    wait_until(lambda: list(disk_directory.glob("replicas/*.sealed")))
