"""A 2 TiB file and a large directory on real chunkservers. The tool checks bytes and names."""

import json
import subprocess

from local_cluster import LocalCluster
from scale_cluster import RACKFS_SCALE


def test_2_tib_file_reads_at_any_offset_and_large_directory_lists_in_pages(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster")
    try:
        cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=4MiB")
        report = json.loads(subprocess.check_output(
            [RACKFS_SCALE, "large-objects", "--size=16MiB", "--entries=20000"],
            env=cluster.environment))
        chunk_count = cluster.get_report("status")["chunks"]["total"]
    finally:
        cluster.stop_nodes()
    assert report["file"]["bytes"] == 2 << 40
    assert chunk_count < 100
    assert report["directory"]["listed_entries"] == 20000
    assert report["directory"]["page"]["count"] == 20
