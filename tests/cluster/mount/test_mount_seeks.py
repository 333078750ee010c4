"""lseek() returns the size that the kernel has when its caller runs again after the reply."""

import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

from local_cluster import wait_until
from mounts import open_descriptor, pause_process, run_mount_process
from test_mount_expiry import has_extended_size

# Prints the first wrong size of its standard input. Its own threads take the CPU from it. The
# CPU time between the calls lengthens its wait after each reply.
SEEK_PROGRAM = """
import hashlib, os, threading, time
os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
for _ in range(8):
    threading.Thread(target=hashlib.pbkdf2_hmac, args=("sha1", b"", b"", 2**31 - 1)).start()
print(flush=True)
while (size := os.lseek(0, 0, os.SEEK_END)) == 7:
    end_time = time.thread_time() + 0.0005
    while time.thread_time() < end_time:
        pass
print(size, flush=True)
os._exit(0)
"""


def is_runnable(program):
    return "State:\tR" in Path(f"/proc/{program.pid}/status").read_text()


@pytest.mark.root
def test_seek_of_a_delayed_caller_returns_no_extended_size(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/file", b"content")
    with (run_mount_process(shared_cluster, tmp_path / "mount", "--path", directory) as process,
          open_descriptor(tmp_path / "mount/file", os.O_RDONLY) as descriptor,
          subprocess.Popen([sys.executable, "-c", SEEK_PROGRAM], stdin=descriptor,
                           stdout=subprocess.PIPE) as program):
        try:
            program.stdout.readline()
            for _ in range(8):
                os.sched_setscheduler(program.pid, os.SCHED_IDLE, os.sched_param(0))
                time.sleep(0.3)
                with pause_process(process):
                    # The watchdog would extend the size within this time.
                    time.sleep(1)
                    os.sched_setscheduler(program.pid, os.SCHED_OTHER, os.sched_param(0))
                    wait_until(lambda: has_extended_size(descriptor) and not is_runnable(program))
                wait_until(lambda: not has_extended_size(descriptor))
                os.lseek(descriptor, 0, os.SEEK_END)
        finally:
            program.kill()
        assert program.stdout.read() == b""
