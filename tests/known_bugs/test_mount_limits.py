"""Limits of the mount without access to its callers in /proc."""

import signal
import subprocess
import sys

import pytest

from broken_promise import BrokenPromiseError, check_promise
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
