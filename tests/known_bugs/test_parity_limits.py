"""Stripes that the masters keep although they protect nothing."""

import json
import time

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import MIB, generate_bytes, wait_until
from test_parity import destroy_servers

# Not strict, because placement decides which stripes become undecodable.
pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=False)]

SETTINGS = {"liveness.dead_timeout": "5s", "liveness.mass_silence_fraction": "90%",
            "gc.deletion_delay": "1s", "parity.interval": "3s"}
DESTROYED_RACKS = ("rack1", "rack2", "rack3", "rack4")
REPAIR_SECONDS = 12


def test_undecodable_stripe_of_purged_files_blocks_no_drain(cluster):
    cluster.start_nodes("--racks=7", "--chunkservers-per-rack=2", "--chunk-size=1MiB",
                        settings=SETTINGS)
    for index in range(40):
        cluster.write_file(f"/{index}", generate_bytes(3 * MIB + 30_001 * index, index))
    cluster.run_command("wait-healthy", "--encoded", "--for=0s", "--timeout=4m")
    names = [node.name for node in cluster.get_nodes(role="chunkserver")
             if node.rack in DESTROYED_RACKS]
    destroy_servers(cluster, names)
    wait_until(lambda: cluster.get_report("status")["chunkservers"]["dead"] == len(names))
    time.sleep(REPAIR_SECONDS)

    for file in json.loads(cluster.try_command("fsck", "--json").stdout)["affected_files"]:
        if file.get("unavailable_ranges"):
            cluster.run_command("rm", "--purge", file["path"])
    time.sleep(REPAIR_SECONDS)

    for rack in DESTROYED_RACKS:
        result = cluster.try_command("drain", rack, "--timeout=10s")
        check_promise(result.returncode == 0, result.stderr.decode())
