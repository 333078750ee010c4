"""Without `flock`, an interrupted `get` is not resumed, and its partial file stays for ever.

The destination is a mount at feature level 1, where `flock` gives ENOLCK. The control is at
RACKFS_RELEASED_BINARY.
"""

import os
import time

import mount_harness
from mount_harness import BINARY, IS_CONTROL, run_reproduction, wait_until


def run_scenario(cluster):
    if not IS_CONTROL:
        mount_harness.BINARY = os.environ["RACKFS_RELEASED_BINARY"]
        cluster.start_nodes()
        cluster.stop_nodes()
        mount_harness.BINARY = BINARY
    cluster.start_nodes()
    cluster.run_command("mkdir", "/output")
    cluster.run_command("put", "-", "/file", stdin=os.urandom(1 << 20) * 256)
    mount = cluster.start_mount("mount", "--path", "/output").path
    for _ in range(2):
        process = cluster.start_program(BINARY, "get", "/file", mount, "--bwlimit", "10MB/s")
        if not wait_until(lambda: os.listdir(mount), 20):
            raise RuntimeError("get created no partial file within 20 s")
        time.sleep(2)
        process.terminate()
        process.wait(30)
        # The mount releases the lock of the partial file asynchronously.
        time.sleep(1)
    cluster.run_command("get", "/file", mount)
    sizes = {path.name: path.stat().st_size for path in mount.iterdir()}
    return list(sizes) != ["file"], f"sizes={sizes}"


run_reproduction(run_scenario)
