"""Limits of `append`."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from broken_promise import BrokenPromiseError, check_promise

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_record_append_creates_a_concurrently_removed_file(shared_cluster, directory):
    path = f"{directory}/file"

    def append_and_remove(_):
        result = shared_cluster.try_command("append", "--record", "-", path, stdin=b"record")
        shared_cluster.try_command("rm", path)
        assert result.returncode == 0 or b"no such file" in result.stderr, result.stderr
        return result.returncode != 0

    with ThreadPoolExecutor(4) as executor:
        failure_count = sum(executor.map(append_and_remove, range(100)))
    check_promise(failure_count == 0, f"appends failed: failure_count={failure_count}")
