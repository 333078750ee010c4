"""Helpers for the tests of the FUSE mount."""

import contextlib
import ctypes
import os
import signal
import subprocess
import threading
from pathlib import Path

import pytest

from local_cluster import CommandLine, is_process_stopped, wait_until

MNT_FORCE = 1
MNT_DETACH = 2

# The mount does not fetch a file of this size when it is opened, so a read needs the chunkservers.
UNPREFETCHED_CONTENT = b"content".ljust(257 << 10)


@contextlib.contextmanager
def run_mount_process(cluster, mount_point, *options, stderr=None):
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("needs access to /dev/fuse")
    mount_point.mkdir()
    with cluster.start_command("mount", mount_point, *options, stderr=stderr) as process:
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
def run_abortable_mount(cluster, mount_point, *options):
    """Yields the process of a mount that the test may kill or deadlock. Needs root."""
    mount_point.mkdir()
    with cluster.start_command("mount", mount_point, *options) as process:
        try:
            wait_until(lambda: os.path.ismount(mount_point))
            yield process
        finally:
            # Unlike `umount`, this does not look up the mount point. MNT_FORCE ends all requests.
            ctypes.CDLL(None).umount2(bytes(mount_point), MNT_FORCE | MNT_DETACH)
            process.kill()


def create_injected_client(cluster, trace_file, injection, traces_children=True):
    """Returns a command line that runs under strace's --inject=`injection`."""
    client = CommandLine(cluster.config_file)
    # LeakSanitizer cannot attach to a traced process.
    client.environment["LSAN_OPTIONS"] = "detect_leaks=0"
    client.program[:0] = ["strace", "-D", *(["-f", "--seccomp-bpf"] if traces_children else []),
                          "-o", trace_file, f"--trace={injection.partition(':')[0]}",
                          f"--inject={injection}"]
    return client


def create_unprivileged_client(cluster, trace_file):
    """As without CAP_SYS_ADMIN, open_tree() succeeds only in the child with a user namespace."""
    return create_injected_client(cluster, trace_file, "open_tree:error=EPERM",
                                  traces_children=False)


def create_client_without_clone(cluster, trace_file):
    return create_injected_client(cluster, trace_file, "open_tree:error=EPERM")


@contextlib.contextmanager
def pause_process(process):
    os.kill(process.pid, signal.SIGSTOP)
    try:
        wait_until(lambda: is_process_stopped(process.pid))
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


def is_waiting_for_reply(thread_id):
    """An uninterruptible wait is one for a lock whose holder waits for a reply."""
    thread = Path(f"/proc/self/task/{thread_id}")
    return "request" in (thread / "wchan").read_text() or ") D " in (thread / "stat").read_text()


def start_blocking_call(executor, function, *arguments):
    """Returns the future of a call, once that waits for the reply to a FUSE request."""
    thread_ids = []

    def run_call():
        thread_ids.append(threading.get_native_id())
        return function(*arguments)

    result = executor.submit(run_call)
    wait_until(lambda: thread_ids and is_waiting_for_reply(thread_ids[0]))
    return result


def run_program(*arguments, **options):
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, **options).stdout


def get_errno(function, *arguments):
    with pytest.raises(OSError) as error:
        function(*arguments)
    return error.value.errno
