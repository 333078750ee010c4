"""Reads and repair of encoded chunks that have lost all their replicas."""

import shutil
import signal
from collections import defaultdict

from local_cluster import MIB, generate_bytes, wait_until
from monitoring import get_metrics


def list_holders(cluster):
    """Returns the names of the servers with a sealed replica, by chunk id."""
    holders = defaultdict(set)
    for node, replica in cluster.audit_disks():
        if replica["is_sealed"]:
            holders[replica["chunk_id"]].add(node.name)
    return holders


def test_files_survive_destruction_of_all_holders_of_a_chunk(cluster):
    cluster.start_nodes("--racks=5", "--chunkservers-per-rack=2", "--chunk-size=1MiB",
                        settings={"parity.interval": "500ms", "liveness.dead_timeout": "5s",
                                  "liveness.mass_silence_fraction": "50%"})
    cluster.run_command("background", "--set=rebalance=0%", "--set=repair=0%")
    contents = {f"/file{index}": generate_bytes(5 * MIB + 300_001 * index, index)
                for index in range(4)}
    for path, content in contents.items():
        cluster.write_file(path, content)
    chunk_ids = {extent["chunk_id"] for path in contents
                 for extent in cluster.get_report("locate", path)}

    def count_chunks_without_parity():
        metrics = get_metrics(cluster.get_leader().http_address)
        return metrics.get("rackfs_master_chunks_without_parity")

    wait_until(lambda: count_chunks_without_parity() == len(chunk_ids))
    cluster.run_command("background", "--set=rebalance=100%")
    wait_until(lambda: count_chunks_without_parity() == 0)

    holders = list_holders(cluster)
    copysets = [holders[chunk_id] for chunk_id in chunk_ids]
    destroyed_names = max(copysets, key=copysets.count)
    for name in destroyed_names:
        cluster.signal_nodes(signal.SIGKILL, name=name)
        shutil.rmtree(cluster.get_nodes(name=name)[0].data_directory)

    def check_contents():
        for path, content in contents.items():
            assert cluster.read_file(path) == content

    check_contents()
    wait_until(lambda: cluster.get_report("status")["chunks"]["unavailable"] > 0)
    check_contents()
    cluster.run_command("background", "--set=repair=100%")
    check_contents()
    wait_until(lambda: cluster.find_underreplicated_chunks(contents) == [])
    wait_until(lambda: cluster.get_report("status")["chunks"]["unavailable"] == 0)
    check_contents()
