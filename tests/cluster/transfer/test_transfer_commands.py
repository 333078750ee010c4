"""put, get and cat."""

import os
import pty
import signal
import subprocess
import time

import pytest

from local_cluster import MIB, generate_bytes, wait_until

CONTENT = generate_bytes(2 * MIB + 5)


@pytest.fixture
def source(tmp_path):
    path = tmp_path / "source.bin"
    path.write_bytes(CONTENT)
    return path


@pytest.fixture
def tree(tmp_path):
    root = tmp_path / "tree"
    for index in range(30):
        path = root / f"directory {index % 3}" / f"{index % 2}" / f"файл%20+{index}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(generate_bytes(index * 50_000, seed=index))
    (root / "empty").mkdir()
    return root


def read_tree(root):
    return {path.relative_to(root): path.is_file() and path.read_bytes()
            for path in root.rglob("*")}


def test_directory_as_destination_receives_source_name(shared_cluster, directory, source, tmp_path):
    output_directory = tmp_path / "output"
    output_directory.mkdir()

    shared_cluster.run_command("put", source, directory)
    shared_cluster.run_command("get", f"{directory}/source.bin", output_directory)

    copy = output_directory / "source.bin"
    assert list(output_directory.iterdir()) == [copy]
    assert copy.read_bytes() == CONTENT
    assert copy.stat().st_mtime_ns == source.stat().st_mtime_ns


def test_put_replaces_file_only_with_overwrite(shared_cluster, directory, source):
    path = f"{directory}/file"
    shared_cluster.write_file(path, b"old")

    assert "--overwrite" in shared_cluster.get_error("put", source, path)
    assert shared_cluster.read_file(path) == b"old"
    shared_cluster.run_command("put", "--overwrite", source, path)
    assert shared_cluster.read_file(path) == CONTENT


def test_get_replaces_file_only_with_overwrite(shared_cluster, directory, source):
    path = f"{directory}/file"
    shared_cluster.write_file(path, b"new")

    assert "--overwrite" in shared_cluster.get_error("get", path, source)
    assert source.read_bytes() == CONTENT
    shared_cluster.run_command("get", "--overwrite", path, source)
    assert source.read_bytes() == b"new"


def test_put_creates_parents_only_on_request(shared_cluster, directory, source):
    assert "--parents" in shared_cluster.get_error("put", source, f"{directory}/a/b/")
    shared_cluster.run_command("put", "--parents", source, f"{directory}/a/b/")
    assert shared_cluster.list_names(f"{directory}/a/b") == ["source.bin"]


def test_named_pipes_are_read_and_written_in_place(shared_cluster, directory, tmp_path):
    pipe = tmp_path / "pipe"
    os.mkfifo(pipe)

    upload = shared_cluster.start_command("put", pipe, f"{directory}/file")
    pipe.write_bytes(CONTENT)
    assert upload.wait() == 0
    download = shared_cluster.start_command("get", f"{directory}/file", pipe)

    assert pipe.read_bytes() == CONTENT
    assert download.wait() == 0


def test_cat_prints_byte_ranges(shared_cluster, directory):
    path = f"{directory}/file"
    shared_cluster.write_file(path, CONTENT)

    for offset, length in [(0, 0), (MIB - 1, 2), (2 * MIB, MIB), (3 * MIB, 1)]:
        output = shared_cluster.run_command("cat", path, "--offset", offset, "--length", length)
        assert output == CONTENT[offset:offset + length]
    assert shared_cluster.run_command("cat", path, "--offset=1MiB") == CONTENT[MIB:]
    assert shared_cluster.run_command("get", path, "-") == CONTENT


@pytest.mark.parametrize("command", ["cat", "ls", "stat"])
def test_failed_write_to_standard_output_is_error(shared_cluster, directory, command):
    shared_cluster.write_file(f"{directory}/file", CONTENT)

    with open("/dev/full", "wb") as full_device:
        result = shared_cluster.try_command(command, f"{directory}/file", stdout=full_device)

    assert result.returncode == 1
    assert b"No space left" in result.stderr


def test_tree_round_trip(shared_cluster, directory, tree, tmp_path):
    assert "-r" in shared_cluster.get_error("put", tree, directory)
    shared_cluster.run_command("put", "-r", tree, directory)
    assert "-r" in shared_cluster.get_error("get", f"{directory}/tree", tmp_path / "copy")
    shared_cluster.run_command("get", "-r", f"{directory}/tree", tmp_path / "copy")

    assert read_tree(tmp_path / "copy") == read_tree(tree)


def test_repeated_tree_copy_skips_identical_files_only(shared_cluster, directory, tree, tmp_path):
    (tree / "changed").write_bytes(b"old")
    shared_cluster.run_command("put", "-r", f"{tree}/.", directory)
    shared_cluster.run_command("get", "-r", directory, tmp_path / "copy")
    (tree / "added").write_bytes(b"added")
    (tree / "changed").write_bytes(b"new")

    error = shared_cluster.get_error("put", "-r", f"{tree}/.", directory)
    shared_cluster.run_command("get", "-r", f"{directory}/.", tmp_path / "copy")

    assert "changed" in error and "1 of" in error
    (tree / "changed").write_bytes(b"old")
    assert read_tree(tmp_path / "copy") == read_tree(tree)


def test_tree_upload_reports_entries_that_it_cannot_copy(shared_cluster, directory, tree):
    (tree / "dangling").symlink_to("missing")

    assert "dangling" in shared_cluster.get_error("put", "-r", "--dereference", tree, directory)
    assert shared_cluster.get_report("du", directory)["file_count"] == 30
    os.mkfifo(tree / "pipe")
    assert "pipe" in shared_cluster.get_error("put", "-r", tree, directory)


def test_tree_copy_preserves_symbolic_links_and_modes(shared_cluster, directory, tree, tmp_path):
    modes = {".": 0o750, "empty": 0o500, "private": 0o600, "script": 0o775}
    links = {"latest": "private", "dangling": "missing", "to_directory": "empty"}
    for name, mode in modes.items():
        (tree / name).touch()
        (tree / name).chmod(mode)
    for name, target in links.items():
        (tree / name).symlink_to(target)
    copy = tmp_path / "copy"

    for _ in range(2):
        shared_cluster.run_command("put", "-r", tree, directory)
        shared_cluster.run_command("get", "-r", f"{directory}/tree/.", copy)

    assert {name: (copy / name).stat().st_mode & 0o7777 for name in modes} == modes
    assert {name: os.readlink(copy / name) for name in links} == links
    assert "symbolic link" in shared_cluster.get_error("cat", f"{directory}/tree/latest")
    (copy / "latest").unlink()
    (copy / "latest").touch()
    assert "latest" in shared_cluster.get_error("get", "-r", f"{directory}/tree/.", copy)


def test_tree_download_does_not_write_through_symbolic_link(shared_cluster, directory, tree):
    shared_cluster.run_command("put", "--parents", "-", f"{directory}/link/file", stdin=b"x")
    (tree / "link").symlink_to("empty")

    assert "symbolic link" in shared_cluster.get_error("get", "-r", f"{directory}/.", tree)
    assert list((tree / "empty").iterdir()) == []


def test_unfinished_upload_is_listed_and_can_be_aborted(shared_cluster, directory):
    def list_targets():
        return [entry["path"] for entry in shared_cluster.get_report("uploads", "list", directory)
                if entry["size"] > 0]

    path = f"{directory}/file"
    upload = shared_cluster.start_command("put", "-", path, stdin=subprocess.PIPE)
    upload.stdin.write(CONTENT)
    wait_until(lambda: list_targets() == [path])

    assert "no unfinished upload" in shared_cluster.get_error("uploads", "abort", directory)
    shared_cluster.run_command("uploads", "abort", "-r", directory)

    assert list_targets() == []
    upload.communicate()
    assert upload.returncode != 0
    assert shared_cluster.list_names(directory) == []


def test_progress_appears_only_on_terminal(shared_cluster, directory):
    def upload_slowly(name, stderr):
        upload = shared_cluster.start_command("put", "-", f"{directory}/{name}",
                                              stdin=subprocess.PIPE, stderr=stderr)
        for _ in range(4):
            upload.stdin.write(CONTENT)
            time.sleep(0.2)
        error_output = upload.communicate()[1]
        assert upload.returncode == 0
        return error_output

    controller, terminal = pty.openpty()
    with open(controller, "rb", buffering=0) as terminal_output, open(terminal, "wb"):
        upload_slowly("terminal", terminal)
        os.set_blocking(controller, False)
        assert b"MB/s" in terminal_output.read(4096)
    assert upload_slowly("pipe", subprocess.PIPE) == b""


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_put_publishes_nothing(shared_cluster, directory, signal_number):
    upload = shared_cluster.start_command("put", "-", f"{directory}/file", stdin=subprocess.PIPE)
    upload.stdin.write(CONTENT * 10)

    upload.send_signal(signal_number)
    upload.communicate()

    assert upload.returncode == -signal_number
    assert shared_cluster.list_names(directory) == []


def test_interrupted_get_leaves_no_local_file(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.write_file("/file", CONTENT)
    output_directory = tmp_path / "output"
    output_directory.mkdir()
    cluster.signal_nodes(signal.SIGSTOP, role="chunkserver")
    download = cluster.start_command("get", "/file", output_directory)
    wait_until(lambda: any(output_directory.iterdir()))

    download.send_signal(signal.SIGINT)

    assert download.wait(timeout=10) == -signal.SIGINT
    assert list(output_directory.iterdir()) == []
