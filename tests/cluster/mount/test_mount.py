"""The FUSE mount, driven by system calls and by unmodified programs."""

import contextlib
import ctypes
import errno
import filecmp
import itertools
import mmap
import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import io_uring
from local_cluster import KIB, MIB, generate_bytes, wait_until
from mounts import get_errno, open_descriptor, run_mount, run_program


def test_writes_at_offsets_and_truncation_match_a_local_file(mount, tmp_path):
    for path in (mount / "file", tmp_path / "file"):
        with open(path, "w+b", buffering=0) as file:
            file.write(generate_bytes(3 * MIB + 5))
            os.pwrite(file.fileno(), b"header", 2)
            assert os.pread(file.fileno(), 6, 2) == b"header"
            os.pwrite(file.fileno(), b"after a hole", 5 * MIB)
            file.truncate(5 * MIB + 4)
            assert os.fstat(file.fileno()).st_size == 5 * MIB + 4
        with open(path, "ab") as file:
            file.write(b"tail")
    assert (mount / "file").read_bytes() == (tmp_path / "file").read_bytes()


def test_directory_operations_have_posix_results(mount):
    (mount / "a/b").mkdir(parents=True)
    (mount / "a/b/file").write_bytes(b"content")
    descriptor = os.open(mount / "a/b", os.O_RDONLY)
    os.rename(mount / "a", mount / "c")
    assert os.listdir(descriptor) == ["file"]
    os.close(descriptor)

    assert get_errno(os.rmdir, mount / "c") == errno.ENOTEMPTY
    assert get_errno(os.stat, mount / "a") == errno.ENOENT
    assert get_errno(os.mkdir, mount / ("x" * 256)) == errno.ENAMETOOLONG
    os.utime(mount / "c/b/file", ns=(0, 1_234_567_890_123_456_789))
    assert (mount / "c/b/file").stat().st_mtime_ns == 1_234_567_890_123_456_789
    assert 0 < os.statvfs(mount).f_bavail <= os.statvfs(mount).f_blocks

    with open(mount / "c/b/file", "rb") as file:
        os.unlink(mount / "c/b/file")
        assert file.read() == b"content"


def test_only_one_of_two_racing_renames_succeeds(mount, other_mount):
    def rename_file(mount_point, index, delay_seconds):
        time.sleep(delay_seconds)
        with contextlib.suppress(FileNotFoundError):
            os.rename(mount_point / f"{index}.new", mount_point / f"{index}.claimed")
            return 1
        return 0

    with ThreadPoolExecutor(2) as executor:
        for index in range(400):
            (mount / f"{index}.new").touch()
            # The delays move the second rename's two lookups across the first one's commit.
            delays_seconds = (0, index % 40 * 1e-4)
            assert sum(executor.map(rename_file, (mount, other_mount), (index, index),
                                    delays_seconds)) == 1


def test_listing_spans_several_pages(mount):
    names = [f"{index:04}" for index in range(2100)]
    for name in names:
        os.mkdir(mount / name, 0o755)
    assert sorted(os.listdir(mount)) == names


def test_open_descriptor_sees_writes_of_other_clients(shared_cluster, directory, mount):
    content = generate_bytes(8 * MIB)
    shared_cluster.write_file(f"{directory}/file", content)
    with open(mount / "file", "rb", buffering=0) as file:
        # Three sequential reads start the read-ahead.
        assert b"".join(file.read(MIB) for _ in range(3)) == content[:3 * MIB]
        shared_cluster.run_command("write", "-", f"{directory}/file", f"--offset={3 * MIB}",
                                   stdin=b"new")
        assert file.readall() == b"new" + content[3 * MIB + 3:]
        shared_cluster.run_command("append", "-", f"{directory}/file", stdin=b"appended")
        assert file.readall() == b"appended"


def test_large_read_sees_the_write_that_precedes_it(shared_cluster, directory, mount):
    content = generate_bytes(16 * MIB)
    shared_cluster.write_file(f"{directory}/file", content)
    # Page-aligned, so that the last request of a call is as large as the others.
    with open(mount / "file", "rb", buffering=0) as file, mmap.mmap(-1, 4 * MIB) as block:
        for offset in range(0, len(content), len(block)):
            # Another thread runs the command, so this one makes no other read() in between.
            with ThreadPoolExecutor(1) as executor:
                executor.submit(shared_cluster.run_command, "write", "-", f"{directory}/file",
                                f"--offset={offset}", stdin=b"new").result()
            assert file.readinto(block) == len(block)
            assert block[:] == b"new" + content[offset + 3:offset + len(block)]


def test_metadata_cache_hides_neither_files_nor_content(shared_cluster, directory, tmp_path):
    with run_mount(shared_cluster, tmp_path / "mount", "--path", directory,
                   "--metadata-cache=1h") as mount:
        (mount / "parent").mkdir()
        assert not (mount / "parent/file").exists()
        shared_cluster.write_file(f"{directory}/parent/file", b"old")
        with open(mount / "parent/file", "rb", buffering=0) as file:
            assert file.read(100) == b"old"
            shared_cluster.run_command("append", "-", f"{directory}/parent/file", stdin=b"new")
            assert file.read(100) == b"new"
        shared_cluster.run_command("rm", f"{directory}/parent/file")
        assert not (mount / "parent/file").exists()


def test_many_concurrent_readers_get_their_own_bytes(mount):
    content = generate_bytes(MIB)
    (mount / "file").write_bytes(content)

    def read_range(offset):
        with open(mount / "file", "rb", buffering=0) as file:
            return os.pread(file.fileno(), 100, offset) == content[offset:offset + 100]

    with ThreadPoolExecutor(200) as executor:
        assert all(executor.map(read_range, range(0, MIB, 1000)))


def test_append_does_not_overwrite_another_clients_append(shared_cluster, directory, mount):
    with open(mount / "log", "ab", buffering=0) as file:
        file.write(b"first,")
        os.fsync(file.fileno())
        shared_cluster.run_command("append", "-", f"{directory}/log", stdin=b"second,")
        file.write(b"third")
    assert shared_cluster.read_file(f"{directory}/log") == b"first,second,third"


def test_fsync_and_close_report_unacknowledged_writes(memory_cluster, tmp_path):
    # On a disk, the syncs of other tests could delay the first write beyond the timeout.
    cluster = memory_cluster
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    with run_mount(cluster, tmp_path / "mount", "--timeout=3s") as mount:
        descriptor = os.open(mount / "file", os.O_CREAT | os.O_WRONLY)
        os.write(descriptor, b"acknowledged")
        os.fsync(descriptor)
        cluster.signal_nodes(rack="rack3", role="chunkserver")
        os.write(descriptor, b"refused")
        assert get_errno(os.fsync, descriptor) == errno.EIO
        assert get_errno(os.close, descriptor) == errno.EIO
    assert cluster.read_file("/file") == b"acknowledged"


@pytest.mark.parametrize("sync_flag", [os.O_SYNC, os.O_DSYNC], ids=["O_SYNC", "O_DSYNC"])
def test_synchronous_write_is_visible_when_it_returns(mount, other_mount, sync_flag):
    # The reader is not a command, because a child process flushes the descriptors that it closes.
    with open_descriptor(mount / "file", os.O_CREAT | os.O_WRONLY | sync_flag) as descriptor:
        os.write(descriptor, b"first,")
        assert (other_mount / "file").read_bytes() == b"first,"
        os.write(descriptor, b"second")
        assert (other_mount / "file").read_bytes() == b"first,second"


@pytest.mark.parametrize("sync_flag", [os.O_SYNC, os.O_DSYNC], ids=["O_SYNC", "O_DSYNC"])
def test_synchronous_write_fails_without_acknowledgement(memory_cluster, tmp_path, sync_flag):
    memory_cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    memory_cluster.write_file("/file", b"acknowledged")
    memory_cluster.signal_nodes(rack="rack3", role="chunkserver")
    with run_mount(memory_cluster, tmp_path / "mount", "--timeout=3s") as mount:
        descriptor = os.open(mount / "file", os.O_WRONLY | sync_flag)
        assert get_errno(os.write, descriptor, b"refused") == errno.EIO
        assert get_errno(os.close, descriptor) == errno.EIO
    assert memory_cluster.read_file("/file") == b"acknowledged"


def test_direct_io_needs_no_alignment_and_is_current(mount, other_mount):
    content = generate_bytes(2 * MIB + 5)
    read_end, write_end = os.pipe()
    with open_descriptor(mount / "file", os.O_CREAT | os.O_RDWR | os.O_DIRECT) as descriptor:
        assert os.write(descriptor, content) == len(content)
        os.fsync(descriptor)
        assert (other_mount / "file").read_bytes() == content
        with open(other_mount / "file", "ab") as file:
            file.write(b"appended")
        assert os.pread(descriptor, 3 * MIB, 1) == content[1:] + b"appended"
        assert os.sendfile(write_end, descriptor, len(content), 100) == len(b"appended")
        assert os.read(read_end, 100) == b"appended"
    os.close(read_end)
    os.close(write_end)


def test_read_only_mount_refuses_every_change(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/file", b"content")
    shared_cluster.run_command("mkdir", f"{directory}/directory")
    with run_mount(shared_cluster, tmp_path / "mount", "--path", directory,
                   "--read-only") as mount:
        for function, *arguments in [
                (os.open, mount / "file", os.O_WRONLY),
                (os.open, mount / "file", os.O_RDONLY | os.O_TRUNC),
                (os.open, mount / "new", os.O_CREAT),
                (os.truncate, mount / "file", 0),
                (os.chmod, mount / "file", 0o600),
                (os.utime, mount / "file"),
                (os.rename, mount / "file", mount / "new"),
                (os.unlink, mount / "file"),
                (os.symlink, "file", mount / "new"),
                (os.mkdir, mount / "new"),
                (os.rmdir, mount / "directory")]:
            assert get_errno(function, *arguments) == errno.EROFS, (function, arguments)
        assert (mount / "file").read_bytes() == b"content"
    assert shared_cluster.list_names(directory) == ["directory", "file"]


def test_largest_appends_of_two_mounts_are_atomic(mount, other_mount):
    record_bytes = 1020 * KIB
    records = [generate_bytes(record_bytes, index) for index in range(24)]
    (mount / "log").touch()
    barrier = threading.Barrier(2, timeout=60)

    def append_records(mount_point, own_records):
        with open_descriptor(mount_point / "log", os.O_WRONLY | os.O_APPEND) as descriptor:
            for record in own_records:
                barrier.wait()
                assert os.write(descriptor, record) == record_bytes

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(append_records, (mount, other_mount), (records[:12], records[12:])))
    content = (mount / "log").read_bytes()
    indexes = [records.index(content[offset:offset + record_bytes])
               for offset in range(0, len(content), record_bytes)]
    assert [index for index in indexes if index < 12] == list(range(12))
    assert [index for index in indexes if index >= 12] == list(range(12, 24))


def test_asynchronous_read_stops_at_the_end_of_the_file(mount):
    content = generate_bytes(8 * MIB + 5)
    (mount / "file").write_bytes(content)
    with open_descriptor(mount / "file", os.O_RDONLY | os.O_DIRECT) as descriptor:
        assert io_uring.read_range(descriptor, 100, 8 * MIB) == content[8 * MIB:]
        assert io_uring.read_range(descriptor, 16 * MIB, 0) == content


def test_large_asynchronous_append_keeps_its_order(mount):
    content = generate_bytes(24 * MIB)
    flags = os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_DIRECT
    with open_descriptor(mount / "file", flags) as descriptor:
        assert io_uring.write_range(descriptor, content, 0) == len(content)
    assert (mount / "file").read_bytes() == content


def test_failed_asynchronous_write_keeps_another_clients_append(mount, other_mount):
    (mount / "file").write_bytes(b"first,")
    descriptor = os.open(mount / "file", os.O_WRONLY | os.O_DIRECT | os.O_SYNC)
    with open(other_mount / "file", "ab") as file:
        file.write(b"second")
    # The offset exceeds the maximum file size.
    assert get_errno(io_uring.write_range, descriptor, b"refused", 1 << 60) == errno.EINVAL
    assert get_errno(os.close, descriptor) == errno.EINVAL
    assert (other_mount / "file").read_bytes() == b"first,second"


def test_seek_to_data_or_hole_ignores_the_cached_size(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/file", b"old")
    with (run_mount(shared_cluster, tmp_path / "mount", "--path", directory,
                    "--metadata-cache=1h") as mount,
          open_descriptor(mount / "file", os.O_RDONLY) as descriptor):
        assert os.fstat(descriptor).st_size == 3
        shared_cluster.run_command("append", "-", f"{directory}/file", stdin=b"new")
        assert os.lseek(descriptor, 4, os.SEEK_DATA) == 4
        assert os.lseek(descriptor, 0, os.SEEK_HOLE) == 6
        for offset, whence in itertools.product((-1, 6), (os.SEEK_DATA, os.SEEK_HOLE)):
            assert get_errno(os.lseek, descriptor, offset, whence) == errno.ENXIO


def create_tree(root):
    (root / "nested").mkdir(parents=True, mode=0o750)
    for index in range(20):
        (root / f"nested/{index} é.bin").write_bytes(generate_bytes(index * 300_001, index))
    (root / "large").write_bytes(generate_bytes(64 * MIB))
    (root / "large").chmod(0o700)
    (root / "link").symlink_to("large")


def assert_trees_are_equal(expected, actual):
    assert run_program("rsync", "--archive", "--checksum", "--delete", "--itemize-changes",
                       "--dry-run", "--modify-window=1", f"{expected}/", f"{actual}/") == b""


def run_cp(local, mount, wait_for_fault):
    run_program("cp", "--archive", local / "tree", mount)
    wait_for_fault()
    assert_trees_are_equal(local / "tree", mount / "tree")


def run_rsync(local, mount, wait_for_fault):
    run_program("rsync", "--archive", local / "tree", mount)
    wait_for_fault()
    assert_trees_are_equal(local / "tree", mount / "tree")


def run_tar(local, mount, wait_for_fault):
    run_program("tar", "--create", "--file", mount / "tree.tar", "--directory", local, "tree")
    run_program("tar", "--extract", "--file", mount / "tree.tar", "--directory", mount)
    wait_for_fault()
    assert_trees_are_equal(local / "tree", mount / "tree")


def run_ffmpeg(local, mount, wait_for_fault):
    ffmpeg = ["ffmpeg", "-nostdin", "-loglevel", "error"]
    frame_checksums = []
    for path in (mount / "video.mp4", local / "video.mp4"):
        run_program(*ffmpeg, "-f", "lavfi", "-i", "testsrc=duration=60:size=640x360", "-codec:v",
                    "mpeg4", "-q:v", "1", "-threads", "1", "-movflags", "+faststart", path)
        frame_checksums.append(
            run_program(*ffmpeg, "-ss", "45", "-i", path, "-frames:v", "5", "-f", "framemd5", "-"))
    wait_for_fault()
    assert filecmp.cmp(mount / "video.mp4", local / "video.mp4", shallow=False)
    assert frame_checksums[0] == frame_checksums[1]


def run_fio(local, mount, wait_for_fault):
    arguments = [f"--directory={mount}", "--verify=crc32c", "--verify_fatal=1",
                 "--name=sequential", "--rw=write", "--bs=1M", "--size=64M",
                 "--name=random", "--rw=randwrite", "--bs=64k", "--size=16M"]
    run_program("fio", *arguments, cwd=local)
    wait_for_fault()
    run_program("fio", "--verify_only", *arguments, cwd=local)


def run_rclone(local, mount, wait_for_fault):
    rclone = ["rclone", "--config=/dev/null", "--skip-links"]
    run_program(*rclone, "copy", local / "tree", mount / "tree")
    wait_for_fault()
    run_program(*rclone, "check", "--download", local / "tree", mount / "tree")


def run_restic(local, mount, wait_for_fault):
    restic = ["env", "RESTIC_PASSWORD=password", "restic", "--no-cache", f"--repo={mount}/backups"]
    run_program(*restic, "init")
    run_program(*restic, "backup", "tree", cwd=local)
    wait_for_fault()
    run_program(*restic, "restore", "latest", f"--target={local}/restored")
    assert_trees_are_equal(local / "tree", local / "restored/tree")


def run_parallel_shells(local, mount, wait_for_fault):
    shell = shutil.copy("/bin/bash", mount)
    with ThreadPoolExecutor(32) as executor:
        outputs = executor.map(lambda index: run_program(shell, "-c", f"echo {index}"), range(200))
        assert list(map(int, outputs)) == list(range(200))
    wait_for_fault()
    assert run_program(shell, "-c", "echo text") == b"text\n"


@pytest.mark.programs
@pytest.mark.parametrize("run_workload", [run_cp, run_rsync, run_tar, run_ffmpeg, run_fio,
                                          run_rclone, run_restic, run_parallel_shells])
def test_program_survives_rack_loss(cluster, tmp_path, run_workload):
    cluster.start_nodes("--chunkservers-per-rack=1", "--chunk-size=1MiB")
    create_tree(tmp_path / "tree")
    lost_nodes = cluster.get_nodes(rack=cluster.get_leader().rack)

    def kill_rack_after_first_commit():
        wait_until(lambda: cluster.get_report("stat", "/")["size"] > 0)
        for node in lost_nodes:
            os.kill(node.pid, signal.SIGKILL)

    with (run_mount(cluster, tmp_path / "mount") as mount,
          ThreadPoolExecutor(1) as executor):
        # The fault is concurrent with the program, and always precedes the final verification.
        run_workload(tmp_path, mount, executor.submit(kill_rack_after_first_commit).result)
    # A killed process remains until its pending sync returns.
    wait_until(lambda: len(cluster.get_nodes(pid=None)) >= len(lost_nodes))
    assert len(cluster.get_nodes(pid=None)) == len(lost_nodes)


def test_seekdir_after_a_removal_skips_no_entry(mount):
    names = [f"{index:04}" for index in range(3500)]
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda name: (mount / name).mkdir(), names))
    libc = ctypes.CDLL(None)
    libc.opendir.restype = libc.readdir.restype = ctypes.c_void_p
    libc.telldir.restype = ctypes.c_long
    stream = ctypes.c_void_p(libc.opendir(bytes(mount)))
    d_name_offset = 19

    def read_names(count):
        entries = itertools.islice(iter(lambda: libc.readdir(stream), None), count)
        return [ctypes.string_at(entry + d_name_offset).decode() for entry in entries]

    try:
        assert read_names(12) == [".", "..", *names[:10]]
        offset = ctypes.c_long(libc.telldir(stream))
        assert read_names(None) == names[10:]
        (mount / names[0]).rmdir()
        libc.seekdir(stream, offset)
        assert read_names(None) == names[10:]
    finally:
        libc.closedir(stream)


def read_with_sendfile(descriptor, write_end):
    return os.sendfile(write_end, descriptor, 0, 100)


def read_with_splice(descriptor, write_end):
    return os.splice(descriptor, write_end, 100, offset_src=0)


def map_file(path):
    with open(path, "rb") as file:
        return mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)


@pytest.mark.parametrize("send_content", [read_with_sendfile, read_with_splice])
# Only root may inspect the caller's system call under every Yama setting.
@pytest.mark.parametrize("is_mapped", [False, pytest.param(True, marks=pytest.mark.root)])
def test_zero_copy_read_is_current_or_refused(shared_cluster, directory, mount, send_content,
                                              is_mapped):
    shared_cluster.write_file(f"{directory}/file", b"old")
    read_end, write_end = os.pipe()
    with (map_file(mount / "file") if is_mapped else contextlib.nullcontext(),
          open(mount / "file", "rb", buffering=0) as file):
        for content in (b"old", b"new", b"longer"):
            shared_cluster.run_command("write", "-", f"{directory}/file", "--offset=0",
                                       stdin=content)
            try:
                assert os.read(read_end, send_content(file.fileno(), write_end)) == content
            except OSError as error:
                assert error.errno == errno.EINVAL
                assert os.pread(file.fileno(), 100, 0) == content
    os.close(read_end)
    os.close(write_end)


def test_copy_file_range_does_not_use_the_pages_of_a_mapping(shared_cluster, directory, mount):
    shared_cluster.write_file(f"{directory}/file", b"old")
    with (open_descriptor(mount / "file", os.O_RDONLY) as source,
          open_descriptor(mount / "copy", os.O_CREAT | os.O_WRONLY) as destination,
          map_file(mount / "file") as mapping):
        assert mapping[:] == b"old"
        shared_cluster.run_command("write", "-", f"{directory}/file", "--offset=0", stdin=b"new")
        assert get_errno(os.copy_file_range, source, destination, 100) == errno.EINVAL


def test_programs_copy_without_sendfile(mount, tmp_path):
    content = generate_bytes(3 * MIB + 5)
    (mount / "file").write_bytes(content)
    run_program("cp", mount / "file", mount / "copy")
    shutil.copyfile(mount / "copy", tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == content


def test_new_private_mapping_is_current(shared_cluster, directory, mount):
    shared_cluster.write_file(f"{directory}/file", b"old")
    with open(mount / "file", "rb", buffering=0) as file:
        assert get_errno(mmap.mmap, file.fileno(), 0, mmap.MAP_SHARED,
                         mmap.PROT_READ) == errno.ENODEV
        for content in (b"old", b"new", b"longer"):
            shared_cluster.run_command("write", "-", f"{directory}/file", "--offset=0",
                                       stdin=content)
            with mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
                assert mapping[:] == content


def test_executable_runs_from_the_mount(mount):
    shutil.copy("/bin/echo", mount)
    assert run_program(mount / "echo", "text") == b"text\n"
