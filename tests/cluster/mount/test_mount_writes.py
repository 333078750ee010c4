"""Writes and truncations whose FUSE requests do not tell what the caller has asked for."""

import contextlib
import ctypes
import errno
import os
import stat
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import native_aio
from local_cluster import CommandLine, wait_until
from mounts import (get_errno, open_descriptor, pause_process, run_abortable_mount, run_mount,
                    run_mount_process)
from test_mount_races import repeat_call

RWF_NOAPPEND = 0x20


@pytest.mark.root
def test_close_stores_earlier_asynchronous_writes(shared_cluster, directory, tmp_path):
    write_count = 8
    shared_cluster.write_file(f"{directory}/file", bytes(write_count))
    buffer = ctypes.create_string_buffer(b"x", 1)
    with run_abortable_mount(shared_cluster, tmp_path / "mount", "--path", directory) as process:
        descriptor = os.open(tmp_path / "mount/file", os.O_WRONLY | os.O_DIRECT)
        # In descending order, each write waits for the commit of the previous one.
        wait_for_results = native_aio.submit_writes(descriptor, buffer, range(write_count)[::-1])
        os.close(descriptor)
        process.kill()
    assert shared_cluster.read_file(f"{directory}/file") == b"x" * write_count
    wait_for_results()


def test_open_for_writing_needs_write_access(shared_cluster, add_team, tmp_path):
    (owner, owner_client), (reader, reader_client) = add_team(), add_team()
    shared_cluster.run_command("team", "grant", owner, reader, "read")
    owner_client.write_file(f"/{owner}/log", b"line\n")
    with run_mount(reader_client, tmp_path / "mount", "--path", f"/{owner}") as mount:
        for flags in (os.O_WRONLY | os.O_APPEND | os.O_CREAT, os.O_RDWR):
            assert get_errno(os.open, mount / "log", flags) == errno.EACCES
        assert (mount / "log").read_bytes() == b"line\n"


def test_open_for_writing_fails_under_a_retention_lock(shared_cluster, directory, mount):
    (mount / "log").write_bytes(b"line\n")
    shared_cluster.run_command("lock", f"{directory}/log", "--for=1h")
    assert get_errno(os.open, mount / "log", os.O_WRONLY | os.O_APPEND) == errno.EPERM
    assert (mount / "log").read_bytes() == b"line\n"


@pytest.mark.parametrize("flags", [os.O_APPEND, os.O_APPEND | os.O_CREAT], ids=["open", "create"])
def test_open_for_writing_fails_in_a_read_only_snapshot(shared_cluster, directory, mount, flags):
    (mount / "live/logs").mkdir(parents=True)
    (mount / "live/logs/log").write_bytes(b"line\n")
    shared_cluster.run_command("snapshot", "--read-only", "--expires=1h", f"{directory}/live",
                               f"{directory}/copy")
    assert get_errno(os.open, mount / "copy/logs/log", os.O_WRONLY | flags) == errno.EPERM
    assert (mount / "copy/logs/log").read_bytes() == b"line\n"
    (mount / "live/logs/log").write_bytes(b"writable")


@pytest.mark.root
def test_write_without_append_uses_its_offset(mount):
    (mount / "file").write_bytes(b"header,body")
    with open_descriptor(mount / "file", os.O_WRONLY | os.O_APPEND) as descriptor:
        try:
            os.pwritev(descriptor, [b"HEADER"], 0, RWF_NOAPPEND)
        except NotImplementedError:
            pytest.skip("needs Linux 6.9")
        os.write(descriptor, b",tail")
    assert (mount / "file").read_bytes() == b"HEADER,body,tail"


def test_capability_query_does_not_admit_a_truncation_by_the_kernel(shared_cluster, directory,
                                                                    mount, tmp_path):
    (mount / "file").write_bytes(b"first,")
    invalid_buffer = (ctypes.c_char * 100).from_address(4096)
    with (run_mount_process(shared_cluster, tmp_path / "paused", "--path", directory) as process,
          open_descriptor(tmp_path / "paused/file", os.O_WRONLY | os.O_DIRECT) as descriptor,
          ThreadPoolExecutor(1) as executor):
        executor.submit(ctypes.CDLL(None).fgetxattr, descriptor, b"security.capability", None,
                        0).result()
        with pause_process(process):
            with open(mount / "file", "ab") as file:
                file.write(b"second")
            results = executor.submit(
                lambda: native_aio.submit_writes(descriptor, invalid_buffer, [1000])())
            with contextlib.suppress(TimeoutError):
                results.result(0.2)
        assert results.result() == [-errno.EFAULT]
    assert (mount / "file").read_bytes() == b"first,second"


@pytest.mark.root
def test_refused_truncation_of_a_set_user_id_file_keeps_its_data(shared_cluster, directory,
                                                                 tmp_path):
    path = f"{directory}/file"
    shared_cluster.write_file(path, b"content")
    with (run_mount_process(shared_cluster, tmp_path / "holder", "--path", directory) as holder,
          run_mount_process(shared_cluster, tmp_path / "writer", "--path", directory) as writer):
        (tmp_path / "writer/file").chmod(0o4755)
        # A descriptor in this process would block each command while its mount is paused.
        with subprocess.Popen(["sh", "-c", 'exec 3<"$0"; echo; cat', tmp_path / "holder/file"],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
            reader.stdout.readline()
            # The truncation waits for the holder, and its result for the writer.
            with pause_process(holder):
                truncation = subprocess.Popen(["setpriv", "--bounding-set=-fsetid", "truncate",
                                               "--size=0", tmp_path / "writer/file"])
                with contextlib.suppress(subprocess.TimeoutExpired):
                    truncation.wait(0.5)
                with pause_process(writer):
                    with contextlib.suppress(AssertionError):
                        wait_until(lambda: shared_cluster.read_file(path) == b"", 3)
                    shared_cluster.run_command("lock", path, "--for=1h")
        expected = b"" if truncation.wait() == 0 else b"content"
    assert shared_cluster.read_file(path) == expected


@pytest.mark.root
def test_overwrite_of_an_acknowledged_append_succeeds(mount, other_mount):
    (mount / "file").write_bytes(bytes(8))
    stop_event = threading.Event()

    def rewrite_header():
        while not stop_event.is_set():
            os.pwrite(descriptor, b"header", 0)

    with (open_descriptor(mount / "file", os.O_WRONLY | os.O_SYNC) as descriptor,
          open_descriptor(other_mount / "file", os.O_WRONLY | os.O_APPEND | os.O_SYNC) as appender,
          ThreadPoolExecutor(3) as executor):
        results = [executor.submit(rewrite_header) for _ in range(3)]
        try:
            for offset in range(8, 108):
                os.write(appender, b"a")
                os.pwrite(descriptor, b"b", offset)
        finally:
            stop_event.set()
        for result in results:
            result.result()
    assert (mount / "file").read_bytes() == b"header\0\0" + b"b" * 100


def test_truncation_of_an_empty_file_sets_its_time(mount):
    (mount / "stamp").touch()
    os.utime(mount / "stamp", (1, 1))
    (mount / "stamp").write_bytes(b"")
    assert (mount / "stamp").stat().st_mtime > 1


@pytest.mark.root
def test_truncation_beside_appends_needs_no_ptrace_permission(shared_cluster, directory, mount,
                                                              tmp_path):
    append_sizes = []
    client = CommandLine(shared_cluster.config_file)
    client.program[:0] = ["setpriv", "--bounding-set=-sys_ptrace"]
    with (open_descriptor(mount / "log", os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_SYNC) as log,
          run_mount(client, tmp_path / "rotator", "--path", directory) as rotator,
          open_descriptor(rotator / "log", os.O_WRONLY) as descriptor,
          repeat_call(lambda: append_sizes.append(os.write(log, b"line\n")))):
        while len(append_sizes) < 100:
            os.ftruncate(descriptor, 0)


def fail_write_after_capability_calls(descriptor, call_names):
    """Makes the kernel truncate the file to its cached size."""
    for name in call_names:
        assert getattr(ctypes.CDLL(None), name)(descriptor, b"security.capability", None, 0) == -1
    invalid_buffer = (ctypes.c_char * 100).from_address(4096)
    assert native_aio.submit_writes(descriptor, invalid_buffer, [1 << 20])() == [-errno.EFAULT]


@pytest.mark.parametrize("call_names",
                         [["fgetxattr"], ["fremovexattr"], ["fgetxattr", "fremovexattr"]],
                         ids="-".join)
def test_truncation_by_the_kernel_changes_nothing(mount, call_names):
    (mount / "file").write_bytes(b"content")
    with open_descriptor(mount / "file", os.O_WRONLY | os.O_DIRECT) as descriptor:
        os.ftruncate(descriptor, 3)
        os.utime(descriptor, (1, 1))
        fail_write_after_capability_calls(descriptor, call_names)
    assert (mount / "file").stat().st_mtime == 1
    assert (mount / "file").read_bytes() == b"con"


@pytest.mark.root
def test_failed_write_keeps_appends_without_ptrace_permission(shared_cluster, directory, mount,
                                                              tmp_path):
    append_sizes = []
    client = CommandLine(shared_cluster.config_file)
    client.program[:0] = ["setpriv", "--bounding-set=-sys_ptrace"]
    with (open_descriptor(mount / "log", os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_SYNC) as log,
          run_mount(client, tmp_path / "writer", "--path", directory) as writer,
          open_descriptor(writer / "log", os.O_WRONLY | os.O_DIRECT) as descriptor,
          repeat_call(lambda: append_sizes.append(os.write(log, b"line\n")))):
        while len(append_sizes) < 300:
            fail_write_after_capability_calls(descriptor, ["fgetxattr"])
    assert (mount / "log").stat().st_size == sum(append_sizes)


def test_cached_attributes_count_the_blocks_of_buffered_writes(shared_cluster, directory, tmp_path):
    """`tar --sparse` takes a file without blocks for one hole."""
    with (run_mount(shared_cluster, tmp_path / "mount", "--path", directory,
                    "--metadata-cache=1h") as mount,
          open_descriptor(mount / "file", os.O_CREAT | os.O_WRONLY) as descriptor):
        os.write(descriptor, b"x" * 1024)
        attributes = (mount / "file").stat()
    assert (attributes.st_size, attributes.st_blocks) == (1024, 2)


@pytest.mark.root
def test_truncation_from_another_pid_namespace_succeeds(shared_cluster, directory, tmp_path):
    """The requests of all such callers have the thread id 0."""
    client = CommandLine(shared_cluster.config_file)
    client.program[:0] = ["unshare", "--pid", "--fork", "--kill-child"]
    path = tmp_path / "mount/log"
    with run_abortable_mount(client, path.parent, "--path", directory) as process:
        with (open_descriptor(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND) as log,
              open_descriptor(path, os.O_WRONLY) as descriptor,
              repeat_call(lambda: get_errno(os.getxattr, log, "security.capability")),
              repeat_call(lambda: os.write(log, b"line\n"))):
            for _ in range(100):
                os.ftruncate(descriptor, 0)
        # At a normal exit, LeakSanitizer would need the /proc of its own namespace.
        process.kill()
        process.wait()


@pytest.mark.root
@pytest.mark.parametrize("initial_size", [0, 11], ids=["appended", "existing"])
def test_write_without_append_needs_no_ptrace_permission(shared_cluster, directory, tmp_path,
                                                         initial_size):
    content = b"header,body"
    shared_cluster.write_file(f"{directory}/file", content[:initial_size])
    client = CommandLine(shared_cluster.config_file)
    client.program[:0] = ["setpriv", "--bounding-set=-sys_ptrace"]
    with (run_mount(client, tmp_path / "mount", "--path", directory) as mount,
          open_descriptor(mount / "file", os.O_WRONLY | os.O_APPEND) as descriptor):
        os.write(descriptor, content[initial_size:])
        try:
            os.pwritev(descriptor, [b"HEADER"], 0, RWF_NOAPPEND)
        except NotImplementedError:
            pytest.skip("needs Linux 6.9")
        os.write(descriptor, b",tail")
    assert shared_cluster.read_file(f"{directory}/file") == b"HEADER,body,tail"


@pytest.mark.root
def test_only_a_successful_truncation_clears_the_set_user_id_bit(shared_cluster, add_team,
                                                                 tmp_path):
    team, client = add_team()
    shared_cluster.run_command("team", "quota", team, "--bytes=1MiB")
    client.write_file(f"/{team}/file", b"content")
    with run_mount(client, tmp_path / "mount", f"--path=/{team}") as mount:
        for size, expected in (("2M", (1, 7, 0o4755)), ("9", (0, 9, 0o755)), ("3", (0, 3, 0o755))):
            (mount / "file").chmod(0o4755)
            exit_status = subprocess.call(["setpriv", "--bounding-set=-fsetid", "truncate",
                                           f"--size={size}", mount / "file"])
            attributes = (mount / "file").stat()
            assert (exit_status, attributes.st_size, stat.S_IMODE(attributes.st_mode)) == expected
