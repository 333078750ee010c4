"""Limits of the mount without access to its callers in /proc."""

import errno
import signal
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

from broken_promise import BrokenPromiseError, check_promise
from mounts import pause_process
from test_mount_pid_namespace import PRINTING_PROGRAM, run_isolated_mount

pytestmark = [pytest.mark.known_bug, pytest.mark.root]


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_random_mapping_from_another_pid_namespace_is_readable(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/file", b"content")
    with run_isolated_mount(shared_cluster, tmp_path / "mount", directory):
        result = subprocess.run(
            [sys.executable, "-c", PRINTING_PROGRAM, tmp_path / "mount/file", "0", "MADV_RANDOM"],
            stdout=subprocess.DEVNULL, timeout=60, check=False)
    assert result.returncode in (0, -signal.SIGBUS)
    check_promise(result.returncode == 0, "the read of the mapping raised SIGBUS")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_late_directory_move_fails_no_unrelated_caller(shared_cluster, directory, mount, tmp_path):
    (mount / "old/work").mkdir(parents=True)
    (mount / "old/file").write_bytes(b"content")
    root = tmp_path / "isolated"
    with run_isolated_mount(shared_cluster, root, directory) as launcher:
        child_id = int(Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children").read_text())
        (root / "old/work").stat()
        with pause_process(SimpleNamespace(pid=child_id)):
            (mount / "old/work").rename(mount / "work")
        try:
            assert (root / "old/file").read_bytes() == b"content"
        except OSError as error:
            assert error.errno == errno.ESTALE
            raise BrokenPromiseError("the read of an unmoved file failed with ESTALE") from error
