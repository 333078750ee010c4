"""Cases of docs/mount.md in which a call or a write-back is late."""

import contextlib
import errno
import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from broken_promise import BrokenPromiseError, check_promise
from mounts import UNPREFETCHED_CONTENT, get_errno, open_descriptor, run_abortable_mount, run_mount

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_queued_call_fails_after_one_timeout(memory_cluster, tmp_path):
    call_count, timeout_seconds = 200, 3
    memory_cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    memory_cluster.write_file("/file", UNPREFETCHED_CONTENT)

    def measure_call(descriptor):
        start_time = time.monotonic()
        assert get_errno(os.read, descriptor, 1) == errno.EIO
        return time.monotonic() - start_time

    with (run_mount(memory_cluster, tmp_path / "mount", f"--timeout={timeout_seconds}s") as mount,
          ThreadPoolExecutor(call_count) as executor, contextlib.ExitStack() as stack):
        descriptors = [stack.enter_context(open_descriptor(mount / "file", os.O_RDONLY))
                       for _ in range(call_count)]
        stack.enter_context(memory_cluster.pause_nodes(role="chunkserver"))
        seconds = max(executor.map(measure_call, descriptors))
    check_promise(seconds < 1.5 * timeout_seconds, f"a call took {seconds:.1f} s")


@pytest.mark.root
@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_thousands_of_files_are_written_back_within_a_second(memory_cluster, tmp_path):
    """The mount shares one core with the cluster."""
    file_count, max_delay_seconds = 16_000, 1.5
    memory_cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    memory_cluster.run_command("mkdir", "/logs")
    with (run_abortable_mount(memory_cluster, tmp_path / "mount") as process,
          contextlib.ExitStack() as stack):
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        if limits[1] < file_count + 1000:
            pytest.skip(f"needs a hard RLIMIT_NOFILE above file_count={file_count}")
        resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        flags = os.O_CREAT | os.O_WRONLY | os.O_APPEND
        descriptors = []
        for index in range(file_count):
            descriptors.append(os.open(tmp_path / f"mount/logs/{index}", flags))
            # Unlike close(), this ignores the error of a killed mount.
            stack.callback(os.closerange, descriptors[-1], descriptors[-1] + 1)
        core = max(os.sched_getaffinity(0))
        for server in (process, *memory_cluster.get_nodes()):
            for thread in Path(f"/proc/{server.pid}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), {core})
        for descriptor in descriptors:
            os.write(descriptor, b"line\n")
        time.sleep(max_delay_seconds)
        process.kill()
        process.wait()
    sizes = [entry["size"] for entry in memory_cluster.get_report("ls", "/logs")]
    check_promise(0 not in sizes, f"{sizes.count(0)} of {len(sizes)} files are empty")
