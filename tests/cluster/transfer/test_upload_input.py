"""What uploads consume of their input, and what their exit status says about it."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import select
import signal
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from local_cluster import COMMAND_TIMEOUT_SECONDS, MIB, RETRYABLE_EXIT_STATUS, wait_until
from mounts import run_program
from traced_commands import TracedCommands

INPUT_COMMANDS = [("put", "--overwrite"), ("append",), ("append", "--record"),
                  ("write", "--offset=0"), ("write", "--offset=0", "--non-atomic")]


def test_refusal_is_retryable_only_if_the_input_can_be_read_again(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.write_file("/file", b"")
    cluster.signal_nodes(rack="rack3", role="chunkserver")
    (tmp_path / "source").write_bytes(b"content")
    uploads = []
    for command in INPUT_COMMANDS:
        read_end, write_end = os.pipe()
        os.write(write_end, b"content")
        os.close(write_end)
        for descriptor in (read_end, os.open(tmp_path / "source", os.O_RDONLY)):
            uploads.append((command, descriptor, cluster.start_command(
                *command, "-", "/file", "--timeout=2s", stdin=descriptor)))

    for command, descriptor, process in uploads:
        exit_status = process.wait()
        remaining_input = os.read(descriptor, 100)
        os.close(descriptor)
        assert (exit_status, remaining_input) in [(RETRYABLE_EXIT_STATUS, b"content"),
                                                  (1, b"")], command


def test_upload_advances_the_position_of_a_regular_file(shared_cluster, directory, tmp_path):
    with open(tmp_path / "log", "wb", buffering=0) as log, open(tmp_path / "log", "rb") as source:
        for command, line in [("put", b"first\n"), ("append", b"second\n"), ("append", b"third\n")]:
            log.write(line)
            process = shared_cluster.start_command(command, "-", f"{directory}/log", stdin=source)
            assert process.wait() == 0

    assert shared_cluster.read_file(f"{directory}/log") == b"first\nsecond\nthird\n"


def check_upload_during_mapped_store(shared_cluster, directory, source):
    source.write_bytes(bytes(12 * MIB))
    with open(source, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = b"1" * len(mapping)
        process = shared_cluster.start_command("put", "--bwlimit=3MB/s", source,
                                               f"{directory}/file", stderr=subprocess.PIPE)
        wait_until(lambda: process.poll() is not None
                   or shared_cluster.get_report("uploads", "list", directory))
        process.send_signal(signal.SIGSTOP)
        mapping[:] = b"2" * len(mapping)
        process.send_signal(signal.SIGCONT)
        error = process.communicate()[1]

    if process.returncode == 0:
        assert len(set(shared_cluster.read_file(f"{directory}/file"))) == 1
    else:
        assert b"changed during the upload" in error


@pytest.mark.parametrize("source_directory", ["tmp_path", "memory_directory"])
def test_store_to_a_dirty_mapped_page_fails_the_upload(shared_cluster, directory, request,
                                                       source_directory):
    source = request.getfixturevalue(source_directory) / "source"
    check_upload_during_mapped_store(shared_cluster, directory, source)


@contextlib.contextmanager
def mount_file_system(mount_point, *arguments):
    mount_point.mkdir(exist_ok=True)
    run_program("mount", *arguments, mount_point)
    try:
        yield mount_point
    finally:
        run_program("umount", "--lazy", mount_point)


@pytest.mark.root
def test_store_to_a_mapped_page_of_an_overlay_fails_the_upload(shared_cluster, directory, tmp_path):
    options = ["volatile"]
    for name in ("lowerdir", "upperdir", "workdir"):
        (tmp_path / name).mkdir()
        options.append(f"{name}={tmp_path / name}")
    with mount_file_system(tmp_path / "overlay", "-toverlay", "-o", ",".join(options),
                           "overlay") as overlay:
        check_upload_during_mapped_store(shared_cluster, directory, overlay / "source")


def build_image(image_type, tree, marker):
    """Returns an image with fixed times, whose file has `marker` at the start of each MiB."""
    tree.mkdir()
    with open(tree / "file", "wb") as file:
        file.truncate(256 * MIB)
        for offset in range(0, 256 * MIB, MIB):
            os.pwrite(file.fileno(), marker, offset)
    os.utime(tree / "file", (1, 1))
    image = tree.with_suffix(".image")
    if image_type == "squashfs":
        run_program("mksquashfs", tree, image, "-processors", "1")
    else:
        run_program("mkfs.ext4", "-d", tree, image, "16M")
        run_program("debugfs", "-w", "-R", "set_inode_field file ctime @1", image)
    if image_type == "ext4_with_nanoseconds":
        run_program("debugfs", "-w", "-R", "set_inode_field file ctime_extra 4", image)
    return image


def resume_upload_from_another_image(shared_cluster, directory, tmp_path, image_type):
    old_image = build_image(image_type, tmp_path / "old", b"1")
    new_image = build_image(image_type, tmp_path / "new", b"2")
    with mount_file_system(tmp_path / "source", "-oloop,ro", old_image) as source:
        upload = shared_cluster.start_command("put", "--bwlimit=4MB/s", source / "file", directory)
        wait_until(lambda: any(entry["size"] > 0 for entry in
                               shared_cluster.get_report("uploads", "list", directory)))
        upload.kill()
        upload.wait()

    with mount_file_system(source, "-oloop,ro", new_image):
        return shared_cluster.try_command("put", source / "file", directory)


@pytest.mark.root
@pytest.mark.parametrize("image_type", ["squashfs", "ext4", "ext4_with_nanoseconds"])
def test_resumed_upload_detects_another_image(shared_cluster, directory, tmp_path, image_type):
    result = resume_upload_from_another_image(shared_cluster, directory, tmp_path, image_type)
    assert result.returncode == 1 and b"changed during the upload" in result.stderr


def test_delayed_upload_from_a_pipe_keeps_a_newer_file(shared_cluster, directory):
    path = f"{directory}/file"
    shared_cluster.write_file(path, b"original")
    with shared_cluster.start_command("put", "--overwrite", "-", path, stdin=subprocess.PIPE,
                                      stderr=subprocess.PIPE) as upload:
        # 2 MiB exceed the capacity of the pipe, so the upload has begun when this returns.
        upload.stdin.write(bytes(2 * MIB))
        shared_cluster.run_command("put", "--overwrite", "-", path, stdin=b"newer")
        error = upload.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[1]

    assert shared_cluster.read_file(path) == b"newer"
    assert upload.returncode == 1 and b"nothing was stored" in error


def test_delayed_upload_of_a_link_keeps_a_newer_file(shared_cluster, directory, tmp_path):
    (tmp_path / "tree").mkdir()
    (tmp_path / "tree/link").symlink_to("target")
    with TracedCommands(shared_cluster, tmp_path / "trace") as commands:
        with commands.suspend_command("readlink,readlinkat", 1, [], "put", "-r", "--overwrite",
                                      f"{tmp_path}/tree/.", directory,
                                      traced_path=f"{tmp_path}/tree/./link") as upload:
            shared_cluster.write_file(f"{directory}/link", b"newer")

        assert upload.wait(COMMAND_TIMEOUT_SECONDS) == 1
    assert shared_cluster.read_file(f"{directory}/link") == b"newer"


def block_page_faults(mapping, offset):
    """Returns a userfaultfd. Until it is closed, an access to `mapping` from `offset` on blocks."""
    new_request, api_request, register_request = 0xAA00, 0xC018AA3F, 0xC020AA00
    with open("/dev/userfaultfd", "rb") as device:
        descriptor = fcntl.ioctl(device, new_request, os.O_CLOEXEC | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, api_request, struct.pack("3Q", 0xAA, 0, 0))
    address = ctypes.addressof(ctypes.c_char.from_buffer(mapping, offset))
    fcntl.ioctl(descriptor, register_request,
                struct.pack("4Q", address, len(mapping) - offset, 1, 0))
    return open(descriptor, "rb", buffering=0)


def has_uninterruptible_thread(process):
    try:
        return any("State:\tD" in path.read_text()
                   for path in Path(f"/proc/{process.pid}/task").glob("*/status"))
    except (FileNotFoundError, ProcessLookupError):
        return False


@pytest.mark.root
@pytest.mark.skipif(not os.path.exists("/dev/userfaultfd"), reason="needs /dev/userfaultfd")
@pytest.mark.parametrize("source_directory", ["tmp_path", "memory_directory"])
def test_upload_waits_for_a_write_that_began_earlier(shared_cluster, directory, request,
                                                     source_directory):
    source = request.getfixturevalue(source_directory) / "source"
    source.write_bytes(b"1" * 8 * MIB)
    data = mmap.mmap(-1, 8 * MIB, mmap.MAP_PRIVATE)
    with open(source, "r+b", buffering=0) as file, ThreadPoolExecutor() as executor:
        with block_page_faults(data, 4 * MIB) as faults:
            data[:4 * MIB] = b"2" * 4 * MIB
            executor.submit(file.write, data)
            assert select.select([faults], [], [], COMMAND_TIMEOUT_SECONDS)[0]
            upload = shared_cluster.start_command("put", source, f"{directory}/file")
            wait_until(lambda: upload.poll() is not None or has_uninterruptible_thread(upload))

    assert upload.wait() == 0
    assert shared_cluster.read_file(f"{directory}/file") == source.read_bytes()


def test_append_follows_changes_until_its_named_pipe_is_open(shared_cluster, directory, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    process = shared_cluster.start_command("append", tmp_path / "pipe", f"{directory}/log")
    # The command has time to reach the pipe, although the result must not depend on that.
    shared_cluster.list_names(directory)
    shared_cluster.write_file(f"{directory}/log", b"first ")

    (tmp_path / "pipe").write_bytes(b"second")

    assert process.wait() == 0
    assert shared_cluster.read_file(f"{directory}/log") == b"first second"


def test_drain_in_effect_is_not_retryable(cluster):
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1")
    cluster.write_file("/file", b"content")
    cluster.run_command("background", "--set", "repair=0%", "--set", "rebalance=0%")
    rack = cluster.get_report("locate", "/file")[0]["replicas"][0]["rack"]
    process = cluster.start_command("drain", rack, "--timeout=5s", stdout=subprocess.PIPE)
    assert b"to move" in process.stdout.readline()

    cluster.signal_nodes(role="master")

    process.communicate()
    assert process.returncode == 1
