"""Limits of the mount without ptrace permission, or without access to its callers in /proc."""

import contextlib
import errno
import os
import signal
import subprocess
import sys

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import CommandLine
from mounts import open_descriptor, run_abortable_mount, run_mount
from test_mount_liveness import MAPPING_PROGRAM
from test_mount_races import repeat_call

pytestmark = pytest.mark.known_bug


@pytest.mark.root
@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_overwrite_of_an_append_needs_no_ptrace_permission(shared_cluster, directory, mount,
                                                           tmp_path):
    (mount / "file").write_bytes(bytes(8))
    client = CommandLine(shared_cluster.config_file)
    client.program[:0] = ["setpriv", "--bounding-set=-sys_ptrace"]
    stale_offsets = []

    def overwrite_byte(offset):
        try:
            with open_descriptor(tmp_path / "writer/file", os.O_WRONLY | os.O_SYNC) as descriptor:
                os.pwrite(descriptor, b"b", offset)
        except OSError as error:
            assert error.errno == errno.ESTALE
            stale_offsets.append(offset)

    with (run_mount(client, tmp_path / "writer", "--path", directory) as writer,
          open_descriptor(writer / "file", os.O_RDONLY),
          open_descriptor(mount / "file", os.O_WRONLY | os.O_APPEND | os.O_SYNC) as appender,
          contextlib.ExitStack() as stack):
        for _ in range(4):
            stack.enter_context(repeat_call(lambda: overwrite_byte(0)))
        for offset in range(8, 308):
            os.write(appender, b"a")
            overwrite_byte(offset)
            check_promise(not stale_offsets, f"overwrites gave ESTALE at offsets {stale_offsets}")


@pytest.mark.root
@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_mapping_from_another_pid_namespace_is_readable(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/file", b"content")
    client = CommandLine(shared_cluster.config_file)
    client.program[:0] = ["unshare", "--pid", "--fork", "--kill-child"]
    with run_abortable_mount(client, tmp_path / "mount", "--path", directory):
        result = subprocess.run([sys.executable, "-c", MAPPING_PROGRAM, tmp_path / "mount/file"],
                                input=b"", stdout=subprocess.DEVNULL, timeout=60, check=False)
    assert result.returncode in (0, -signal.SIGBUS)
    check_promise(result.returncode == 0, "the read of the mapping raised SIGBUS")
