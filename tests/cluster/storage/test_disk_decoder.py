"""docs/formats.md suffices to read files from a backup of the masters and damaged disks."""

from pathlib import Path

from disk_decoder import DiskDecoder
from local_cluster import MIB
from test_parity import write_encoded_files


def create_decoder(cluster, excluded_servers=()):
    backup_file = cluster.directory / "backup"
    cluster.run_command("master-state", "backup", backup_file,
                        "--config", cluster.get_nodes(role="master")[0].config_file)
    return DiskDecoder(backup_file, [Path(node.data_directory)
                                     for node in cluster.get_nodes(role="chunkserver")
                                     if node.name not in excluded_servers])


def test_standard_file_is_decoded_without_the_servers_of_a_chunk(cluster):
    content = write_encoded_files(cluster, file_count=1, file_bytes=4 * MIB + 5)["/file0"]
    cluster.run_command("truncate", "/file0", "--size", len(content) + 100)
    [extent, *_] = cluster.get_report("locate", "/file0")
    decoder = create_decoder(cluster, {replica["server"] for replica in extent["replicas"]})
    assert decoder.read_file("/file0") == content + bytes(100)
    assert int(extent["chunk_id"], 16) in decoder.decoded_chunk_ids
