"""Cases of docs/mount.md in which the kernel keeps the old size of a file, or a call is late."""

import contextlib
import errno
import os
import resource
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import CommandLine
from mounts import (get_errno, open_descriptor, pause_process, run_abortable_mount, run_mount,
                    run_mount_process)
from test_mount_coherence import append_bytes
from test_mount_differential import send_range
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


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_mount_with_a_frozen_watchdog_gives_no_false_end(shared_cluster, directory, mount,
                                                         tmp_path):
    (mount / "file").write_bytes(b"first,")
    with (run_mount_process(shared_cluster, tmp_path / "paused", "--path", directory) as process,
          open_descriptor(tmp_path / "paused/file", os.O_RDONLY) as descriptor,
          ThreadPoolExecutor(1) as executor):
        [watchdog_id] = [int(word) for path in Path(f"/proc/{process.pid}/task").glob("*/children")
                         for word in path.read_text().split()]
        with contextlib.ExitStack() as pauses:
            os.kill(watchdog_id, signal.SIGSTOP)
            pauses.callback(os.kill, watchdog_id, signal.SIGCONT)
            pauses.enter_context(pause_process(process))
            append_bytes(mount / "file", b"second")
            result = executor.submit(send_range, descriptor, 100, 6)
            # A correct call waits for the mount.
            with contextlib.suppress(TimeoutError):
                result.result(10)
        content = result.result()
    check_promise(content == b"second", f"sendfile returned {content!r}")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_queued_call_fails_after_one_timeout(memory_cluster, tmp_path):
    call_count, timeout_seconds = 200, 3
    memory_cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    memory_cluster.write_file("/file", b"content")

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
