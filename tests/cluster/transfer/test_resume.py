"""Interrupted transfers of large files."""

import filecmp
import os
import signal
from pathlib import Path

import pytest

from local_cluster import MIB, generate_blocks

FILE_BYTES = 768 * MIB
# The counters of /proc/PID/io that show how much of the local file a command has transferred.
COUNTER_NAMES = {"put": "rchar", "get": "wchar"}


@pytest.fixture
def source(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=8MiB")
    with open(tmp_path / "source", "wb") as file:
        file.writelines(generate_blocks(FILE_BYTES))
    return tmp_path / "source"


def get_transferred_bytes(pid, command):
    counters = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    return int(counters[COUNTER_NAMES[command]])


def signal_at_half(cluster, signal_number, command, *arguments):
    process = cluster.start_command(command, *arguments)
    while get_transferred_bytes(process.pid, command) < FILE_BYTES // 2:
        assert process.poll() is None
    process.send_signal(signal_number)
    return process


def interrupt_at_half(cluster, signal_number, command, *arguments):
    assert signal_at_half(cluster, signal_number, command, *arguments).wait() == -signal_number


def measure_transfer(cluster, command, *arguments):
    """Relies on the kernel adding the counters of a reaped child to those of its parent."""
    initial_bytes = get_transferred_bytes("self", command)
    cluster.run_command(command, *arguments)
    return get_transferred_bytes("self", command) - initial_bytes


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL], ids=["int", "kill"])
def test_interrupted_transfers_resume(cluster, source, tmp_path, signal_number):
    copy = tmp_path / "copy"

    interrupt_at_half(cluster, signal_number, "put", source, "/file")
    assert cluster.list_names("/") == []
    assert 0 < measure_transfer(cluster, "put", source, "/file") < 0.9 * FILE_BYTES
    interrupt_at_half(cluster, signal_number, "get", "/file", copy)
    assert not copy.exists()
    assert 0 < measure_transfer(cluster, "get", "/file", copy) < 0.9 * FILE_BYTES

    assert filecmp.cmp(source, copy, shallow=False)
    assert sorted(os.listdir(tmp_path)) == ["cluster", "copy", "source"]


def test_transfer_of_changed_source_is_not_resumed(cluster, source, tmp_path):
    interrupt_at_half(cluster, signal.SIGINT, "put", source, "/file")
    with open(source, "r+b") as file:
        file.write(b"changed")
    assert "changed" in cluster.get_error("put", source, "/file")
    cluster.run_command("put", source, "/file")
    cluster.run_command("checksum", "/file", source)

    interrupt_at_half(cluster, signal.SIGINT, "get", "/file", tmp_path / "copy")
    cluster.run_command("write", "-", "/file", "--offset=0", stdin=b"changed again")
    assert "changed" in cluster.get_error("get", "/file", tmp_path / "copy")
    assert not (tmp_path / "copy").exists()


def test_superseded_transfers_change_nothing(cluster, source, tmp_path):
    upload = signal_at_half(cluster, signal.SIGSTOP, "put", source, "/file")
    try:
        cluster.run_command("put", source, "/file")
        cluster.run_command("write", "-", "/file", f"--offset={FILE_BYTES - 3}", stdin=b"new")
    finally:
        upload.send_signal(signal.SIGCONT)
    assert upload.wait() != 0
    assert cluster.run_command("cat", "/file", f"--offset={FILE_BYTES - 3}") == b"new"

    download = signal_at_half(cluster, signal.SIGSTOP, "get", "/file", tmp_path / "copy")
    (partial_file,) = tmp_path.glob(".copy.*")
    partial_file.unlink()
    partial_file.write_bytes(b"of a later download")
    download.send_signal(signal.SIGCONT)
    assert download.wait() == 1
    assert not (tmp_path / "copy").exists()
    assert partial_file.read_bytes() == b"of a later download"
