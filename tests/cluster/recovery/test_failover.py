"""Process failures under client load."""

import os
import signal
import time
from pathlib import Path

import pytest

from local_cluster import MIB, RETRYABLE_EXIT_STATUS, generate_bytes, wait_until
from workload import Workload

MAX_FAILOVER_SECONDS = 3


@pytest.mark.timed
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_leader_failure_loses_and_repeats_nothing(cluster, signal_number):
    cluster.start_nodes("--chunkservers-per-rack=1", "--chunk-size=1MiB")
    recovery_seconds = []
    with Workload(cluster) as workload:
        for _ in range(3):
            workload.wait_for_steps(5)
            leader = cluster.get_leader()
            fault_time = time.monotonic()
            os.kill(leader.pid, signal_number)
            workload.wait_for_steps(3)
            recovery_seconds.append(workload.get_recovery_seconds(fault_time))
            assert cluster.get_leader().name != leader.name
            cluster.signal_nodes(signal.SIGCONT, name=leader.name)
            cluster.start_nodes()
        workload.wait_for_steps(5)

    workload.assert_no_errors()
    workload.verify_results()
    print(f"recovery_seconds={recovery_seconds}")
    assert max(recovery_seconds) < MAX_FAILOVER_SECONDS


@pytest.mark.timed
def test_rack_loss_is_invisible_to_clients_and_repaired_within_bound(cluster):
    dead_timeout_seconds = 2
    host_bandwidth = 20_000_000
    # The hosts' links are the scarcest resource.
    cluster.start_nodes("--chunk-size=1MiB", settings={
        "liveness.dead_timeout": f"{dead_timeout_seconds}s",
        "network.host_bandwidth": f"{host_bandwidth}B/s"})
    content = generate_bytes(256 * MIB)
    cluster.write_file("/archive", content)
    leader_rack = cluster.get_leader().rack
    lost_rack = next(node.rack for node in cluster.get_nodes() if node.rack != leader_rack)

    with Workload(cluster) as workload:
        workload.wait_for_steps(5)
        lost_lengths = {replica["chunk_id"]: replica["length"]
                        for node, replica in cluster.audit_disks() if node.rack == lost_rack}
        fault_time = time.time()
        cluster.signal_nodes(rack=lost_rack)
        wait_until(lambda: cluster.get_report("status")["chunkservers"]["dead"] == 2)
        wait_until(lambda: cluster.get_report("status")["chunks"]["under_replicated"] == 0)
        workload.wait_for_steps(5)

    workload.assert_no_errors()
    workload.verify_results()
    assert cluster.read_file("/archive") == content
    paths = [entry["path"] for entry in cluster.get_report("ls", "-r", "/")
             if entry["type"] == "file"]
    assert cluster.find_underreplicated_chunks(paths) == []
    assert cluster.get_report("status")["chunkservers"] == {"live": 8, "suspect": 0, "dead": 2}
    assert cluster.get_report("fsck", "--deep")["affected_files"] == []

    repair_seconds = max(Path(node.data_directory, replica["path"]).stat().st_mtime
                         for node, replica in cluster.audit_disks()
                         if replica["chunk_id"] in lost_lengths) - fault_time
    repair_rate = 0.25 * host_bandwidth
    bytes_per_survivor = sum(lost_lengths.values()) / 8
    bound_seconds = (dead_timeout_seconds + MIB / repair_rate
                     + 1.25 * bytes_per_survivor / repair_rate)
    print(f"repair_seconds={repair_seconds:.2f} bound_seconds={bound_seconds:.2f}")
    assert repair_seconds <= bound_seconds


def test_writes_are_refused_with_two_racks_and_reads_continue(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.write_file("/before", b"content")
    cluster.signal_nodes(rack="rack3")
    wait_until(lambda: cluster.get_report("status")["writable_racks"] == 2)

    # The error names the racks only if a session opens within the timeout, despite slow syncs.
    (tmp_path / "source").write_bytes(b"content")
    error = cluster.get_error("put", tmp_path / "source", "/during", "--timeout=10s",
                              exit_status=RETRYABLE_EXIT_STATUS)

    assert "racks" in error
    assert cluster.list_names("/") == ["before"]
    assert cluster.read_file("/before") == b"content"
    assert "WRITES ARE REFUSED" in cluster.run_command("status").decode()
