"""The end of a mount."""

import contextlib
import os
import subprocess
import time

import pytest

from mounts import run_abortable_mount, run_mount_process


def test_termination_after_the_unmount_lets_the_session_close(shared_cluster, directory, tmp_path):
    # The mount needs a few milliseconds to exit. run_mount_process() sends SIGTERM and expects 0.
    for delay_ms in range(10):
        mount_point = tmp_path / str(delay_ms)
        with run_mount_process(shared_cluster, mount_point, "--path", directory):
            (mount_point / "file").write_bytes(b"content")
            subprocess.run(["fusermount3", "-u", mount_point], check=True)
            time.sleep(delay_ms / 1000)


def test_termination_keeps_a_later_mount_at_the_same_path(shared_cluster, directory, tmp_path):
    mount_point = tmp_path / "mount"
    with run_mount_process(shared_cluster, mount_point, "--path", directory) as old_process:
        descriptor = os.open(mount_point, os.O_PATH)
        subprocess.run(["fusermount3", "-uz", mount_point], check=True)
        mount_point.rmdir()
        with run_mount_process(shared_cluster, mount_point, "--path", directory):
            old_process.terminate()
            old_process.wait()
            os.close(descriptor)
            (mount_point / "file").write_bytes(b"content")
    assert shared_cluster.read_file(f"{directory}/file") == b"content"


@pytest.mark.root
def test_mount_with_an_unreported_failed_write_exits_with_1(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/file", b"")
    with run_abortable_mount(shared_cluster, tmp_path / "mount", "--path", directory) as process:
        descriptor = os.open(tmp_path / "mount/file", os.O_WRONLY)
        shared_cluster.run_command("lock", f"{directory}/file", "--for=1h")
        os.write(descriptor, b"content")
        # This completes the write, and does not report its failure.
        assert os.fstat(descriptor).st_size == 0
        process.terminate()
        exit_status = process.wait()
        with contextlib.suppress(OSError):
            os.close(descriptor)
    assert exit_status == 1
