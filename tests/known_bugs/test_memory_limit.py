"""Commands that run out of memory."""

import subprocess

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import BINARY, COMMAND_TIMEOUT_SECONDS, MIB


# The limits at which the thread stacks fit and the heap does not depend on the machine.
@pytest.mark.known_bug
@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_tree_copy_without_memory_has_an_exit_status(shared_cluster, directory, tmp_path):
    for index in range(100):
        (tmp_path / f"file{index}").write_bytes(bytes(4096))

    for limit_mib in range(600, 1000, 50):
        result = subprocess.run(
            ["prlimit", f"--as={limit_mib * MIB}", "--core=0", BINARY, "put", "-r", tmp_path,
             f"{directory}/{limit_mib}"],
            env=shared_cluster.environment, timeout=COMMAND_TIMEOUT_SECONDS, check=False)
        check_promise(result.returncode >= 0, f"signal {-result.returncode} at {limit_mib} MiB")
