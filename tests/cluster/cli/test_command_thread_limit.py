"""Commands that cannot start their threads."""

import os
import subprocess

import pytest

from local_cluster import BINARY


@pytest.mark.skipif(os.getuid() != 0, reason="needs a user id without other processes")
@pytest.mark.parametrize("command", ["put", "get"])
def test_tree_copy_reports_the_thread_limit(shared_cluster, directory, tmp_path, command):
    tmp_path.chmod(0o755)
    paths = [".", directory] if command == "put" else [directory, "."]
    # RLIMIT_NPROC counts the threads of the real user, unless the process has capabilities.
    launcher = ["setpriv", f"--ruid={300_000 + os.getpid()}", "--bounding-set=-all",
                "--inh-caps=-all", "prlimit", "--nproc=32", "--core=0"]
    # LeakSanitizer cannot trace a process whose real and effective users differ.
    environment = {**shared_cluster.environment, "LSAN_OPTIONS": "detect_leaks=0"}

    result = subprocess.run([*launcher, BINARY, command, "-r", *paths], capture_output=True,
                            cwd=tmp_path, env=environment, timeout=60, check=False)

    assert result.returncode == 1 and b"cannot start threads" in result.stderr, result.stderr
