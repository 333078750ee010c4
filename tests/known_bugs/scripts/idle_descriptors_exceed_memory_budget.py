"""Each idle descriptor of a mount keeps about 3 MiB of read-ahead outside the client's budget.

A program reads the first 768 KiB through each of 500 descriptors and keeps them open, as a k-way
PYTHONPATH.
"""

import os
import re
from pathlib import Path

from mount_harness import IS_CONTROL, KIB, MIB, run_reproduction

DESCRIPTOR_COUNT = 500
READ_BYTES = 256 * KIB
# Twice the documented budget of 256 MiB.
MAX_RESIDENT_MIB = 512


def run_scenario(cluster):
    cluster.start_nodes()
    cluster.run_command("mkdir", "/data")
    content = os.urandom(16 * MIB)
    cluster.run_command("put", "-", "/data/file", stdin=content)
    mount = cluster.start_mount("mount", "--path", "/data")
    for _ in range(DESCRIPTOR_COUNT):
        descriptor = os.open(mount.path / "file", os.O_RDONLY)
        if b"".join(os.read(descriptor, READ_BYTES) for _ in range(3)) != content[: 3 * READ_BYTES]:
            raise RuntimeError("the mount returned wrong bytes")
        if IS_CONTROL:
            os.close(descriptor)
    status = Path(f"/proc/{mount.process.pid}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // KIB
    return peak_mib > MAX_RESIDENT_MIB, f"peak_resident_mib={peak_mib} limit={MAX_RESIDENT_MIB}"


run_reproduction(run_scenario)
