"""Other commands, or faults, interfere with a tree copy."""

import contextlib
import mmap
import os
import signal
import subprocess
import time

import pytest

from local_cluster import COMMAND_TIMEOUT_SECONDS, MIB, wait_until
from mounts import pause_process
from traced_commands import TracedCommands

NAMES = [str(index) for index in range(5)]
# Larger files than 1 MiB are copied one at a time.
FILE_BYTES = MIB + 1


def create_tree(root, byte):
    (root / "inner").mkdir(parents=True)
    for name in NAMES:
        (root / "inner" / name).write_bytes(byte * FILE_BYTES)
    return root


def store_tree(cluster, path, byte):
    cluster.run_command("mkdir", "-p", f"{path}/inner")
    for name in NAMES:
        cluster.write_file(f"{path}/inner/{name}", byte * FILE_BYTES)


def start_slow_copy(cluster, command, *arguments):
    return cluster.start_command(command, "-r", "-j1", "--bwlimit=1MB/s", *arguments)


def count_files(cluster, path):
    """Counts the files of FILE_BYTES below `path`, which may be absent."""
    if cluster.try_command("stat", path).returncode != 0:
        return 0
    return sum(entry["type"] == "file" and entry["size"] == FILE_BYTES
               for entry in cluster.get_report("ls", "-r", path))


def exchange_paths(cluster, first, second):
    for source, destination in (first, f"{first}.old"), (second, first), (f"{first}.old", second):
        cluster.run_command("mv", source, destination)


@contextlib.contextmanager
def suspend_copy(process, has_progress):
    with process:
        wait_until(has_progress)
        with pause_process(process):
            yield
        process.wait(COMMAND_TIMEOUT_SECONDS)


@pytest.mark.parametrize("has_original", [False, True])
def test_download_keeps_a_newer_local_file(shared_cluster, directory, tmp_path, has_original):
    store_tree(shared_cluster, directory, b"a")
    first, last = (tmp_path / "inner" / NAMES[index] for index in (0, -1))
    if has_original:
        create_tree(tmp_path, b"b")
        first.unlink()
    download = start_slow_copy(shared_cluster, "get", "--overwrite", f"{directory}/.", tmp_path)
    with suspend_copy(download, first.exists):
        (tmp_path / "newer").write_bytes(b"newer")
        (tmp_path / "newer").rename(last)
    assert [(last.parent / name).read_bytes()[:1] for name in NAMES] == [b"a"] * 4 + [b"n"]
    assert download.returncode == 1


@pytest.mark.parametrize("has_original", [False, True])
def test_upload_keeps_the_files_of_a_later_one(shared_cluster, directory, tmp_path, has_original):
    older, newer = create_tree(tmp_path / "older", b"a"), create_tree(tmp_path / "newer", b"b")
    if has_original:
        shared_cluster.run_command("mkdir", f"{directory}/inner")
        for name in NAMES:
            shared_cluster.write_file(f"{directory}/inner/{name}", b"original")
    upload = start_slow_copy(shared_cluster, "put", "--overwrite", f"{older}/.", directory)
    with suspend_copy(upload, lambda: count_files(shared_cluster, directory)):
        shared_cluster.run_command("put", "-r", "--overwrite", f"{newer}/.", directory)
    assert {shared_cluster.read_file(f"{directory}/inner/{name}")[:1] for name in NAMES} == {b"b"}


@pytest.mark.parametrize("renamed", ["tree", "tree/inner"])
def test_upload_does_not_split_its_tree(shared_cluster, directory, tmp_path, renamed):
    upload = start_slow_copy(shared_cluster, "put", create_tree(tmp_path / "tree", b"a"), directory)
    paths = f"{directory}/{renamed}", f"{directory}/renamed"
    with suspend_copy(upload, lambda: count_files(shared_cluster, directory)):
        shared_cluster.run_command("mv", *paths)
    is_split = all(count_files(shared_cluster, path) for path in paths)
    assert upload.returncode == int(is_split)


def test_upload_detects_a_second_rename(shared_cluster, directory, tmp_path):
    source = tmp_path / "tree"
    for name in "pq":
        create_tree(source / name, b"a")
    path = f"{directory}/tree/{os.listdir(source)[0]}"
    upload = start_slow_copy(shared_cluster, "put", source, directory)
    wait_until(lambda: count_files(shared_cluster, directory))
    shared_cluster.run_command("mv", path, f"{directory}/first")
    with suspend_copy(upload, lambda: count_files(shared_cluster, directory) >= len(NAMES)):
        is_split = shared_cluster.try_command("mv", path, f"{directory}/second").returncode == 0
    assert upload.returncode == 1 or not is_split


@pytest.mark.parametrize("subdirectory", ["", "inner"])
def test_upload_does_not_mix_two_local_trees(shared_cluster, directory, tmp_path, subdirectory):
    source, successor = create_tree(tmp_path / "a", b"a"), create_tree(tmp_path / "b", b"b")
    upload = start_slow_copy(shared_cluster, "put", source, directory)
    with suspend_copy(upload, lambda: count_files(shared_cluster, directory)):
        (source / subdirectory).rename(tmp_path / "previous")
        (successor / subdirectory).rename(source / subdirectory)
    assert upload.returncode == 1 or {
        shared_cluster.read_file(f"{directory}/a/inner/{name}")[:1] for name in NAMES} == {b"a"}


@pytest.mark.parametrize("suffix", ["", "/inner"])
def test_download_does_not_mix_two_trees(shared_cluster, directory, tmp_path, suffix):
    store_tree(shared_cluster, f"{directory}/a", b"a")
    store_tree(shared_cluster, f"{directory}/b", b"b")
    download = start_slow_copy(shared_cluster, "get", f"{directory}/a", tmp_path)
    with suspend_copy(download, (tmp_path / "a/inner/0").exists):
        exchange_paths(shared_cluster, f"{directory}/a{suffix}", f"{directory}/b{suffix}")
    assert download.returncode == 1


@pytest.mark.parametrize("command", ["put", "get"])
def test_copy_does_not_mix_in_a_temporary_replacement(shared_cluster, directory, tmp_path, command):
    if command == "put":
        paths = [create_tree(tmp_path / name, name.encode()) for name in "ab"]
        copied_directory = f"{directory}/a/inner"
    else:
        paths = [f"{directory}/{name}" for name in "ab"]
        for path in paths:
            store_tree(shared_cluster, path, path[-1].encode())

    def exchange_sources():
        if command == "get":
            exchange_paths(shared_cluster, *paths)
            return
        for source, destination in zip([*paths, tmp_path / "c"], [tmp_path / "c", *paths]):
            source.rename(destination)

    def read_origins():
        if command == "get":
            return [path.read_bytes()[:1] for path in tmp_path.glob("a/inner/[0-9]")]
        if count_files(shared_cluster, directory) == 0:
            return []
        return [shared_cluster.read_file(f"{copied_directory}/{name}")[:1]
                for name in shared_cluster.list_names(copied_directory)]

    process = start_slow_copy(shared_cluster, command, paths[0],
                              directory if command == "put" else tmp_path)
    wait_until(read_origins)
    with pause_process(process):
        exchange_sources()
    wait_until(lambda: process.poll() is not None or len(read_origins()) >= 3)
    exchange_sources()
    process.wait(COMMAND_TIMEOUT_SECONDS)

    assert set(read_origins()) == {b"a"}
    assert process.returncode != 0 or len(read_origins()) == len(NAMES)


def test_tree_upload_needs_no_timeout_for_each_directory_level(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    root = tmp_path / "source"
    for index in range(250):
        root.joinpath(str(index), *["child"] * 19).mkdir(parents=True)
    masters = cluster.get_nodes(role="master")

    def kill_masters_if_started(upload):
        with pause_process(upload):
            if not cluster.try_command("ls", "/tree").stdout:
                return False
            for master in masters:
                os.kill(master.pid, signal.SIGKILL)
            return True

    with cluster.start_command("put", "-r", root, "/tree", "--timeout=3s") as upload:
        wait_until(lambda: kill_masters_if_started(upload))
        fault_time = time.monotonic()
    assert upload.returncode != 0
    assert time.monotonic() - fault_time < 15


@contextlib.contextmanager
def suspend_comparison(cluster, source, directory, *options):
    """Uploads the parent of `source` twice, and holds the second command after its first read()."""
    arguments = ("put", "-r", *options, f"{source.parent}/.", directory)
    cluster.run_command(*arguments)
    with TracedCommands(cluster, source.parent.with_name("trace")) as commands:
        with commands.suspend_command("read", 2, [], *arguments, traced_path=source) as process:
            yield process
        process.wait(COMMAND_TIMEOUT_SECONDS)


@pytest.mark.parametrize("options", [[], ["--overwrite"]])
@pytest.mark.parametrize("root_fixture", ["tmp_path", "memory_directory"])
def test_upload_detects_a_mapped_store_during_a_comparison(shared_cluster, directory, tmp_path,
                                                           request, root_fixture, options):
    source = create_tree(request.getfixturevalue(root_fixture), b"a") / "inner" / NAMES[0]
    arguments = ("put", "-r", *options, f"{source.parent}/.", directory)
    shared_cluster.run_command(*arguments)
    with (source.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping,
          TracedCommands(shared_cluster, tmp_path / "trace") as commands):
        # Makes the page dirty, and keeps the content and the modification time.
        original = source.stat()
        mapping[:1] = b"a"
        os.utime(source, ns=(original.st_atime_ns, original.st_mtime_ns))

        with commands.suspend_command("read", 2, [], *arguments, traced_path=source) as process:
            mapping[:1] = b"b"
        process.wait(COMMAND_TIMEOUT_SECONDS)

    assert process.returncode == 1


@pytest.mark.parametrize("options", [[], ["--overwrite"]])
def test_upload_detects_a_write_during_a_comparison(shared_cluster, directory, tmp_path, options):
    source = create_tree(tmp_path, b"a") / "inner" / NAMES[0]

    with (suspend_comparison(shared_cluster, source, directory, *options) as process,
          source.open("r+b") as file):
        file.write(b"b")

    assert process.returncode == 1


@pytest.mark.root
@pytest.mark.parametrize("jobs", ["-j1", "-j8"])
def test_tree_download_replaces_hard_links_on_overlayfs(shared_cluster, directory, tmp_path, jobs):
    store_tree(shared_cluster, directory, b"a")
    lower, upper, work, merged = (tmp_path / name for name in ("lower", "upper", "work", "merged"))
    for path in lower, upper, work, merged:
        path.mkdir()
    (lower / NAMES[0]).write_bytes(b"original")
    for name in NAMES[1:]:
        os.link(lower / NAMES[0], lower / name)
    options = f"lowerdir={lower},upperdir={upper},workdir={work},index=on"
    if subprocess.run(["mount", "-t", "overlay", "overlay", "-o", options, merged]).returncode != 0:
        pytest.skip("cannot mount overlayfs with index=on")
    try:
        result = shared_cluster.try_command("get", "-r", jobs, "--overwrite",
                                            f"{directory}/inner/.", merged)
        contents = {path.name: path.read_bytes()[:1] for path in merged.iterdir()}
    finally:
        subprocess.run(["umount", merged], check=True)
    assert result.returncode == 0, result.stderr
    assert contents == dict.fromkeys(NAMES, b"a")
