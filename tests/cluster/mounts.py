"""Helpers for the tests of the FUSE mount."""

import contextlib
import os
import signal
import subprocess

import pytest

from local_cluster import wait_until


@contextlib.contextmanager
def run_mount_process(cluster, mount_point, *options):
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("needs access to /dev/fuse")
    mount_point.mkdir()
    with cluster.start_command("mount", mount_point, *options) as process:
        try:
            wait_until(lambda: os.path.ismount(mount_point) or process.poll() is not None)
            assert process.poll() is None
            yield process
        finally:
            process.terminate()
            if process.wait() != 0:
                subprocess.run(["fusermount3", "-uz", mount_point], check=False)
    assert process.returncode == 0


@contextlib.contextmanager
def run_mount(cluster, mount_point, *options):
    with run_mount_process(cluster, mount_point, *options):
        yield mount_point


@contextlib.contextmanager
def pause_process(process):
    os.kill(process.pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process.pid, signal.SIGCONT)


@contextlib.contextmanager
def open_descriptor(path, flags):
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def run_program(*arguments, **options):
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, **options).stdout


def get_errno(function, *arguments):
    with pytest.raises(OSError) as error:
        function(*arguments)
    return error.value.errno
