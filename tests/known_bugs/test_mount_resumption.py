"""A call directly follows the SIGCONT of a stopped mount."""

import ctypes
import errno
import os

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import wait_until
from mounts import open_descriptor, pause_process, run_abortable_mount
from test_mount_expiry import has_extended_size

pytestmark = [pytest.mark.known_bug, pytest.mark.root]


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_append_needs_no_retry_after_a_mount_resumes(shared_cluster, directory, tmp_path):
    """Unlike os.write(), the C function does not repeat the call after EINTR."""
    shared_cluster.write_file(f"{directory}/file", b"a")
    root = tmp_path / "mount"
    write = ctypes.CDLL(None, use_errno=True).write
    with (run_abortable_mount(shared_cluster, root, "--path", directory) as process,
          open_descriptor(root / "file", os.O_RDWR | os.O_APPEND) as descriptor):
        with pause_process(process):
            wait_until(lambda: has_extended_size(descriptor))
        byte_count = write(descriptor, b"b", 1)
    assert byte_count == 1 or ctypes.get_errno() == errno.EINTR
    check_promise(byte_count == 1, "the append failed with EINTR")
