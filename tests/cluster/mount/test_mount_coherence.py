"""The mount beside other clients, and the calls that the kernel answers from its own state."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import struct
import termios
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import io_uring
from local_cluster import generate_bytes, wait_until
from monitoring import get_metrics
from mounts import (get_errno, open_descriptor, pause_process, run_mount_process,
                    run_program)


def append_bytes(path, content):
    with open(path, "ab") as file:
        file.write(content)


def get_kernel_size(descriptor):
    """Sends no request to the mount."""
    (remaining_bytes,) = struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))
    return remaining_bytes + os.lseek(descriptor, 0, os.SEEK_CUR)


def test_open_directory_keeps_its_identity(mount, other_mount):
    (mount / "incoming").mkdir()
    (mount / "incoming/file").write_bytes(b"old")
    with open_descriptor(mount / "incoming", os.O_RDONLY) as directory:
        (other_mount / "incoming").rename(other_mount / "batch")
        (other_mount / "incoming").mkdir()
        (other_mount / "incoming/file").write_bytes(b"new")
        os.unlink("file", dir_fd=directory)
        os.close(os.open("result", os.O_CREAT, dir_fd=directory))
        os.mkdir("subdirectory", dir_fd=directory)
        assert os.listdir(directory) == os.listdir(mount / "batch") == ["result", "subdirectory"]
    assert (mount / "incoming/file").read_bytes() == b"new"


def test_parent_is_valid_after_a_local_move_and_a_remote_name_change(mount, other_mount):
    (mount / "work").mkdir()
    (mount / "new").mkdir()
    (mount / "new/file").touch()
    with open_descriptor(mount / "work", os.O_RDONLY) as directory:
        (mount / "work").rename(mount / "new/work")
        (other_mount / "new/work").rename(other_mount / "new/renamed")
        os.unlink("../file", dir_fd=directory)
    assert os.listdir(mount / "new") == ["renamed"]


def test_access_reports_grants_and_execute_bits(add_team, tmp_path):
    (owner_name, owner), (reader_name, reader) = add_team(), add_team()
    owner.run_command("team", "grant", owner_name, reader_name, "read")
    owner.write_file(f"/{owner_name}/file", b"content")
    with run_mount_process(reader, tmp_path / "mount", "--path", f"/{owner_name}"):
        path, masks = tmp_path / "mount/file", (os.R_OK, os.W_OK, os.X_OK)
        assert [os.access(path, mask) for mask in masks] == [True, False, False]
        owner.run_command("team", "grant", owner_name, reader_name, "write")
        path.chmod(0o700)
        assert all(os.access(path, mask) for mask in masks)


def test_unlinked_file_stays_writable(mount):
    with open_descriptor(mount / "file", os.O_CREAT | os.O_RDWR) as descriptor:
        os.unlink(mount / "file")
        os.write(descriptor, b"content")
        os.ftruncate(descriptor, 4)
        os.fchmod(descriptor, 0o600)
        assert os.pread(descriptor, 100, 0) == b"cont"
        assert os.fstat(descriptor).st_nlink == 0
    assert run_program("tac", input=b"1\n2\n", env={**os.environ, "TMPDIR": mount}) == b"2\n1\n"


def test_read_reports_the_descriptors_failed_write(shared_cluster, directory, mount):
    descriptor = os.open(mount / "file", os.O_CREAT | os.O_RDWR)
    shared_cluster.run_command("lock", f"{directory}/file", "--for=1h")
    os.write(descriptor, b"refused")
    assert get_errno(os.pread, descriptor, 100, 0) == errno.EPERM
    assert get_errno(os.close, descriptor) == errno.EPERM


def test_lookup_includes_buffered_writes(mount):
    with open_descriptor(mount / "file", os.O_CREAT | os.O_RDWR) as descriptor:
        os.write(descriptor, b"first,")
        with open_descriptor(mount / "file", os.O_RDWR) as second_descriptor:
            os.pwritev(second_descriptor, [b"second"], 0, os.RWF_APPEND)
    assert (mount / "file").read_bytes() == b"first,second"


@pytest.mark.parametrize("flags", [0, os.O_APPEND])
def test_idle_buffer_is_written_back(mount, other_mount, flags):
    with open_descriptor(mount / "file", os.O_CREAT | os.O_WRONLY | flags) as descriptor:
        os.write(descriptor, b"content")
        wait_until(lambda: (other_mount / "file").read_bytes() == b"content")


def test_every_change_advances_the_change_time(mount):
    with open_descriptor(mount / "file", os.O_CREAT | os.O_WRONLY) as descriptor:
        for function, *arguments in [
                (os.write, descriptor, b"content"), (os.utime, descriptor, (1, 1)),
                (os.chmod, descriptor, 0o600), (os.rename, mount / "file", mount / "renamed")]:
            old_time = os.fstat(descriptor).st_ctime_ns
            function(*arguments)
            assert os.fstat(descriptor).st_ctime_ns > old_time, function


def test_append_flag_never_overwrites_another_clients_append(mount, other_mount):
    descriptor = os.open(mount / "file", os.O_CREAT | os.O_WRONLY)
    append_bytes(other_mount / "file", b"first,")
    os.pwritev(descriptor, [b"second,"], 0, os.RWF_APPEND | os.RWF_SYNC)
    os.pwritev(descriptor, [b"buffered,"], 0, os.RWF_APPEND)
    append_bytes(other_mount / "file", b"third")
    # The write-back can precede the other append.
    expected = b"first,second,buffered,third"
    try:
        os.close(descriptor)
    except OSError as error:
        assert error.errno == errno.ESTALE
        expected = b"first,second,third"
    assert (mount / "file").read_bytes() == expected


def test_two_mounts_write_disjoint_ranges_in_any_order(mount, other_mount):
    with (open_descriptor(mount / "file", os.O_CREAT | os.O_WRONLY) as first,
          open_descriptor(other_mount / "file", os.O_WRONLY) as second):
        os.pwrite(first, b"first,", 0)
        os.pwrite(second, b"second", 6)
    assert (mount / "file").read_bytes() == b"first,second"


def test_write_from_an_invalid_address_truncates_nothing(shared_cluster, directory, mount,
                                                         tmp_path):
    (mount / "file").write_bytes(b"first,")
    invalid_buffer = (ctypes.c_char * 100).from_address(4096)
    with (run_mount_process(shared_cluster, tmp_path / "paused", "--path", directory) as process,
          open_descriptor(tmp_path / "paused/file",
                          os.O_WRONLY | os.O_DIRECT | os.O_NONBLOCK) as descriptor,
          ThreadPoolExecutor(1) as executor):
        with pause_process(process):
            append_bytes(mount / "file", b"second")
            error_number = executor.submit(get_errno, io_uring.run_request, io_uring.WRITE_OPCODE,
                                           descriptor, invalid_buffer, 1000)
            with contextlib.suppress(TimeoutError):
                error_number.result(0.2)
        assert error_number.result() == errno.EFAULT
    assert (mount / "file").read_bytes() == b"first,second"


def test_resumed_mount_gives_no_stale_answer(shared_cluster, directory, mount, tmp_path):
    (mount / "file").write_bytes(b"first,")
    with (run_mount_process(shared_cluster, tmp_path / "paused", "--path", directory) as process,
          open_descriptor(tmp_path / "paused/file", os.O_RDONLY) as descriptor,
          ThreadPoolExecutor(2) as executor):
        with pause_process(process):
            append_bytes(mount / "file", b"second")
            content = executor.submit(os.pread, descriptor, 100, 6)
            size = executor.submit(os.lseek, descriptor, 0, os.SEEK_END)
        assert (content.result(), size.result()) == (b"second", 12)


@pytest.mark.parametrize("flags", [
    0, os.O_DIRECT, pytest.param(os.O_NONBLOCK, marks=pytest.mark.root)])
def test_io_uring_at_the_file_position_is_right_or_refused(mount, flags):
    written = read = b""
    with open_descriptor(mount / "output", os.O_CREAT | os.O_WRONLY | flags) as descriptor:
        with contextlib.suppress(OSError):
            for letter in (b"A", b"B"):
                io_uring.write_range(descriptor, letter, io_uring.CURRENT_POSITION)
                written += letter
        with contextlib.suppress(OSError):
            os.write(descriptor, b"C")
            written += b"C"
    assert (mount / "output").read_bytes() == written != b""
    (mount / "input").write_bytes(b"AB")
    with open_descriptor(mount / "input", os.O_RDONLY | flags) as descriptor:
        with contextlib.suppress(OSError):
            for _ in range(2):
                read += io_uring.read_range(descriptor, 1, io_uring.CURRENT_POSITION)
        with contextlib.suppress(OSError):
            read += os.read(descriptor, 1)
        assert read in (b"A", b"AB")


@pytest.mark.root
@pytest.mark.parametrize("flags", [0, os.O_DIRECT, os.O_NONBLOCK, os.O_APPEND])
def test_file_position_counts_every_successful_io_uring_transfer(mount, flags):
    (mount / "file").write_bytes(b"content")
    expected = 0
    with open_descriptor(mount / "file", os.O_RDWR | flags) as descriptor:
        for request_flags in (0, io_uring.WORKER_FLAG):
            arguments = io_uring.CURRENT_POSITION, request_flags
            with contextlib.suppress(OSError):
                expected += len(io_uring.read_range(descriptor, 1, *arguments))
            with contextlib.suppress(OSError):
                offset = os.fstat(descriptor).st_size if flags == os.O_APPEND else expected
                expected = offset + io_uring.write_range(descriptor, b"A", *arguments)
            assert os.lseek(descriptor, 0, os.SEEK_CUR) == expected


def test_kernel_size_is_current_beside_stat_calls(mount, other_mount):
    stop_event = threading.Event()

    def call_stat():
        while not stop_event.is_set():
            os.stat(mount / "file")

    with (open_descriptor(other_mount / "file", os.O_CREAT | os.O_WRONLY) as writer,
          open_descriptor(mount / "file", os.O_RDONLY) as reader,
          ThreadPoolExecutor(3) as executor):
        results = [executor.submit(call_stat) for _ in range(3)]
        try:
            for size in generate_bytes(200):
                os.ftruncate(writer, size)
                assert get_kernel_size(reader) == os.lseek(reader, 0, os.SEEK_END) == size
        finally:
            stop_event.set()
        for result in results:
            result.result()


def test_mounts_that_wait_for_each_other_stay_current(mount, other_mount):
    acknowledgements = []
    (mount / "log").touch()

    def append_records(mount_point):
        with open_descriptor(mount_point / "log", os.O_RDWR | os.O_APPEND | os.O_SYNC) as log:
            for _ in range(100):
                acknowledgements.append(os.write(log, b"x"))
                expected_size = len(acknowledgements)
                assert get_kernel_size(log) >= expected_size

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(append_records, (mount, other_mount)))
    assert (mount / "log").stat().st_size == 200


def test_sendfile_returns_no_stale_page_of_a_mapping(mount, other_mount, tmp_path):
    (mount / "file").write_bytes(b"old")
    with (open_descriptor(mount / "file", os.O_RDONLY) as source,
          open_descriptor(tmp_path / "copy", os.O_CREAT | os.O_WRONLY) as destination,
          mmap.mmap(source, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping):
        assert mapping[:] == b"old"
        with open(other_mount / "file", "r+b") as file:
            file.write(b"new")
        os.sendfile(destination, source, 0, 100)
    assert (tmp_path / "copy").read_bytes() == b"new"


def test_killed_mount_exits_during_recalls(shared_cluster, directory, mount, tmp_path):
    """The mount's own threads wait for its replies then."""
    mount_point = tmp_path / "killed"
    mount_point.mkdir()
    (mount / "file").touch()
    process = shared_cluster.start_command("mount", mount_point, "--path", directory)
    try:
        wait_until((mount_point / "file").exists)
        descriptor = os.open(mount_point / "file", os.O_RDONLY)
        with ThreadPoolExecutor(1) as executor:
            results = executor.map(os.truncate, [mount / "file"] * 100, range(100))
            wait_until(lambda: get_kernel_size(descriptor) > 0)
            process.kill()
            assert process.wait(60) == -signal.SIGKILL
            list(results)
        assert get_errno(os.close, descriptor) == errno.ENOTCONN
    finally:
        process.kill()
        run_program("fusermount3", "-uz", mount_point)


@pytest.mark.parametrize("stride", [100, 500], ids=["sequential", "sparse"])
def test_reads_do_not_each_ask_the_masters(shared_cluster, mount, stride):
    def count_requests():
        return sum(get_metrics(node.http_address)["rackfs_rpc_admitted_requests_total"]
                   for node in shared_cluster.get_nodes(role="master"))

    read_count = 5000
    content = generate_bytes(read_count * stride)
    (mount / "file").write_bytes(content)
    with open_descriptor(mount / "file", os.O_RDONLY) as descriptor:
        initial_count = count_requests()
        for offset in range(0, len(content), stride):
            assert os.pread(descriptor, 100, offset) == content[offset:offset + 100]
        assert count_requests() - initial_count < read_count / 2


def test_recall_is_answered_while_all_threads_are_blocked(memory_cluster, tmp_path):
    thread_count = 100
    memory_cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    with (run_mount_process(memory_cluster, tmp_path / "busy") as process,
          run_mount_process(memory_cluster, tmp_path / "other"),
          open_descriptor(tmp_path / "busy/file", os.O_CREAT | os.O_RDONLY) as reader,
          contextlib.ExitStack() as stack):
        writers = [
            stack.enter_context(open_descriptor(tmp_path / f"busy/{index}",
                                                os.O_CREAT | os.O_WRONLY | os.O_SYNC))
            for index in range(thread_count)]
        with ThreadPoolExecutor(thread_count) as executor, contextlib.ExitStack() as pauses:
            # pause_nodes() ends with a command, whose process would block in closing `writers`.
            for node in memory_cluster.get_nodes(role="chunkserver"):
                pauses.enter_context(pause_process(node))
            results = executor.map(os.write, writers, [b"x"] * thread_count)
            wait_until(lambda: len(os.listdir(f"/proc/{process.pid}/task")) > 64)
            for size in range(1, 6):
                os.truncate(tmp_path / "other/file", size)
                assert get_kernel_size(reader) == size
        assert sum(results) == thread_count
