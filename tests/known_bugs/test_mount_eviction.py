"""The kernel has evicted the name through which a mount without a clone updates sizes."""

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import CommandLine
from mounts import run_mount
from test_mount_root_lock import append_after_an_eviction

pytestmark = [pytest.mark.known_bug, pytest.mark.root]


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_unprivileged_mount_appends_after_an_eviction(memory_cluster, tmp_path):
    """open_tree() fails as it does without CAP_SYS_ADMIN."""
    memory_cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    client = CommandLine(memory_cluster.config_file)
    # LeakSanitizer cannot attach to a traced process.
    client.environment["LSAN_OPTIONS"] = "detect_leaks=0"
    client.program[:0] = ["strace", "-D", "-o", tmp_path / "trace", "--trace=open_tree",
                          "--inject=open_tree:error=EPERM"]
    with run_mount(client, tmp_path / "mount") as mount:
        error = append_after_an_eviction(memory_cluster, mount)
    check_promise(error is None, f"the append failed: {error}")
