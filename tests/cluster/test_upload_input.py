"""What uploads consume of their input, and what their exit status says about it."""

import mmap
import os
import signal
import subprocess

import pytest

from local_cluster import MIB, RETRYABLE_EXIT_STATUS, wait_until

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


@pytest.mark.parametrize("source_directory", ["tmp_path", "memory_directory"])
def test_store_to_a_dirty_mapped_page_fails_the_upload(shared_cluster, directory, request,
                                                       source_directory):
    source = request.getfixturevalue(source_directory) / "source"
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
