"""The end of a mount."""

import subprocess
import time

from mounts import run_mount_process


def test_termination_after_the_unmount_lets_the_session_close(shared_cluster, directory, tmp_path):
    # The mount needs a few milliseconds to exit. run_mount_process() sends SIGTERM and expects 0.
    for delay_ms in range(10):
        mount_point = tmp_path / str(delay_ms)
        with run_mount_process(shared_cluster, mount_point, "--path", directory):
            (mount_point / "file").write_bytes(b"content")
            subprocess.run(["fusermount3", "-u", mount_point], check=True)
            time.sleep(delay_ms / 1000)
