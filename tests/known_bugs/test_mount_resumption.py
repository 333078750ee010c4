"""A call directly follows the SIGCONT of a stopped mount."""

import errno
import os
import time

import pytest

from broken_promise import BrokenPromiseError
from mounts import open_descriptor, pause_process, run_abortable_mount

pytestmark = [pytest.mark.known_bug, pytest.mark.root]

STOP_SECONDS = 0.45


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_append_succeeds_directly_after_a_mount_resumes(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/file", b"a")
    root = tmp_path / "mount"
    with (run_abortable_mount(shared_cluster, root, "--path", directory) as process,
          open_descriptor(root / "file", os.O_RDWR | os.O_APPEND) as descriptor):
        with pause_process(process):
            time.sleep(STOP_SECONDS)
        try:
            os.write(descriptor, b"b")
        except OSError as error:
            assert error.errno == errno.ESTALE
            raise BrokenPromiseError("the append failed with ESTALE") from error
