"""Wrong answers of the mount that Linux gives without a request, or with an ambiguous one."""

import contextlib
import errno
import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import CommandLine
from mounts import open_descriptor, pause_process, run_mount, run_mount_process
from test_mount_expiry import get_cached_size
from test_mount_pages import send_range
from test_mount_races import repeat_call
from test_mount_writes import RWF_NOAPPEND

pytestmark = pytest.mark.known_bug


@pytest.mark.root
@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_write_without_append_at_an_old_size_uses_its_offset(shared_cluster, directory, mount,
                                                             tmp_path):
    (mount / "file").write_bytes(b"")
    client = CommandLine(shared_cluster.config_file)
    client.program[:0] = ["setpriv", "--bounding-set=-sys_ptrace"]
    offsets = []
    with (run_mount(client, tmp_path / "writer", "--path", directory) as writer,
          open_descriptor(writer / "file", os.O_WRONLY | os.O_APPEND | os.O_SYNC) as descriptor,
          open_descriptor(mount / "file", os.O_WRONLY | os.O_APPEND | os.O_SYNC) as appender,
          repeat_call(lambda: os.write(appender, b"a"))):
        for _ in range(200):
            offset = os.fstat(descriptor).st_size
            try:
                os.pwritev(descriptor, [b"b"], offset, RWF_NOAPPEND)
                offsets.append(offset)
            except NotImplementedError:
                pytest.skip("needs Linux 6.9")
            except OSError as error:
                assert error.errno in (errno.EINVAL, errno.ESTALE)
    content = (mount / "file").read_bytes()
    missed_count = sum(content[offset] != ord("b") for offset in offsets)
    check_promise(missed_count == 0, f"{missed_count} of {len(offsets)} writes missed their offset")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_frozen_mount_sends_no_old_page(shared_cluster, directory, mount, tmp_path):
    """Not strict, because splice() bypasses the page cache on some kernels."""
    (mount / "file").write_bytes(b"old")
    with (run_mount_process(shared_cluster, tmp_path / "paused", "--path", directory) as process,
          open_descriptor(tmp_path / "paused/file", os.O_RDONLY) as descriptor,
          mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping,
          ThreadPoolExecutor(1) as executor):
        assert mapping[:] == b"old"
        [watchdog_id] = [int(word) for path in Path(f"/proc/{process.pid}/task").glob("*/children")
                         for word in path.read_text().split()]
        with contextlib.ExitStack() as pauses:
            os.kill(watchdog_id, signal.SIGSTOP)
            pauses.callback(os.kill, watchdog_id, signal.SIGCONT)
            pauses.enter_context(pause_process(process))
            with open(mount / "file", "r+b") as file:
                file.write(b"new")
            result = executor.submit(send_range, descriptor, 0, 3)
            # A correct call waits for the mount.
            wait([result], timeout=5)
        content = result.result()
    check_promise(content == b"new", f"sendfile returned {content!r}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_cached_size_of_a_stopped_mount_is_not_extended(shared_cluster, directory, tmp_path):
    """Not strict, because a delayed watchdog leaves the size unchanged."""
    shared_cluster.write_file(f"{directory}/file", b"content")
    with (run_mount_process(shared_cluster, tmp_path / "mount", "--path", directory) as process,
          open_descriptor(tmp_path / "mount/file", os.O_RDONLY) as descriptor,
          pause_process(process)):
        time.sleep(2)
        size = get_cached_size(descriptor)
    check_promise(size == 7, f"statx returned size={size} for a file of 7 bytes")
