"""The kernel has evicted the name through which a mount without a clone updates sizes."""

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import CommandLine
from mounts import run_mount
from test_mount_root_lock import (STALL_SECONDS, append_after_an_eviction,
                                  measure_fsync_beside_a_rename)

pytestmark = [pytest.mark.known_bug, pytest.mark.root]


def create_unprivileged_client(cluster, trace_file):
    """open_tree() fails as it does without CAP_SYS_ADMIN."""
    client = CommandLine(cluster.config_file)
    # LeakSanitizer cannot attach to a traced process.
    client.environment["LSAN_OPTIONS"] = "detect_leaks=0"
    client.program[:0] = ["strace", "-D", "-o", trace_file, "--trace=open_tree",
                          "--inject=open_tree:error=EPERM"]
    return client


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_unprivileged_mount_appends_after_an_eviction(memory_cluster, tmp_path):
    memory_cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    client = create_unprivileged_client(memory_cluster, tmp_path / "trace")
    with run_mount(client, tmp_path / "mount") as mount:
        error = append_after_an_eviction(memory_cluster, mount)
    check_promise(error is None, f"the append failed: {error}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_unprivileged_fsync_does_not_wait_for_a_rename(cluster, tmp_path):
    seconds = measure_fsync_beside_a_rename(
        cluster, tmp_path / "mount", evicts_dentries=True,
        create_mount_client=lambda: create_unprivileged_client(cluster, tmp_path / "trace"))
    check_promise(seconds < STALL_SECONDS, f"fsync and rename took {seconds:.1f} s")
