"""The kernel has evicted the name through which a mount without a clone updates sizes."""

import pytest

from broken_promise import BrokenPromiseError, check_promise
from mounts import create_client_without_clone
from test_mount_root_lock import STALL_SECONDS, measure_fsync_beside_a_rename

pytestmark = [pytest.mark.known_bug, pytest.mark.root]


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_fsync_without_a_clone_does_not_wait_for_a_rename(cluster, tmp_path):
    seconds = measure_fsync_beside_a_rename(
        cluster, tmp_path / "mount", evicts_dentries=True, has_clone=False,
        create_mount_client=lambda: create_client_without_clone(cluster, tmp_path / "trace"))
    check_promise(seconds < STALL_SECONDS, f"fsync and rename took {seconds:.1f} s")
