"""Concurrent uploads through a client link on which one connection at a time would succeed."""

import subprocess

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import KIB, generate_bytes
from shaped_cluster import run_testbed
from shaped_network import CLIENTS
from topology import MEGABIT, Topology

pytestmark = [pytest.mark.known_bug, pytest.mark.root]

TOPOLOGY = Topology(host_bandwidth=50 * MEGABIT, rack_bandwidth=100 * MEGABIT, rack_count=5,
                    chunkserver_counts=(1, 1))
# Twice the time that the link needs for the files.
UPLOAD_TIMEOUT_SECONDS = 175


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_concurrent_small_files_cross_a_very_slow_link(tmp_path):
    """Not strict, because the failure depends on which packets are lost."""
    for index in range(16):
        (tmp_path / str(index)).write_bytes(generate_bytes(64 * KIB))

    with run_testbed(TOPOLOGY, {}) as cluster:
        cluster.run_command("put", "-r", tmp_path, "/control")
        cluster.network.run_script(
            CLIENTS, "tc", ["qdisc replace dev eth0 root tbf rate 96kbit burst 3100 limit 12000"])
        with cluster.start_command("put", "-r", tmp_path, "/tree") as upload:
            try:
                upload.wait(UPLOAD_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                upload.kill()

    check_promise(upload.returncode == 0, f"put exited with {upload.returncode}")
