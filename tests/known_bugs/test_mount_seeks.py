"""lseek() returns the size that the kernel has when its caller runs again after the reply."""

import os
import subprocess
import sys
import time

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import wait_until
from mounts import open_descriptor, pause_process, run_mount_process
from test_mount_expiry import has_extended_size
from test_s3_limits import RACE_SECONDS

pytestmark = pytest.mark.known_bug

# Prints the first wrong size of its standard input. Its own thread takes the CPU from it.
SEEK_PROGRAM = """
import hashlib, os, threading
os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
threading.Thread(target=hashlib.pbkdf2_hmac, args=("sha1", b"", b"", 2**31 - 1)).start()
os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
while (size := os.lseek(0, 0, os.SEEK_END)) == 7:
    pass
print(size, flush=True)
os._exit(0)
"""


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_seek_of_a_delayed_caller_returns_no_extended_size(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/file", b"content")
    with (run_mount_process(shared_cluster, tmp_path / "mount", "--path", directory) as process,
          open_descriptor(tmp_path / "mount/file", os.O_RDONLY) as descriptor,
          subprocess.Popen([sys.executable, "-c", SEEK_PROGRAM], stdin=descriptor,
                           stdout=subprocess.PIPE) as program):
        try:
            deadline = time.monotonic() + RACE_SECONDS
            while program.poll() is None and time.monotonic() < deadline:
                with pause_process(process):
                    wait_until(lambda: has_extended_size(descriptor))
                wait_until(lambda: not has_extended_size(descriptor))
        finally:
            program.kill()
        output = program.stdout.read()
    check_promise(not output, f"lseek(SEEK_END) returned {output!r} for a file of 7 bytes")
