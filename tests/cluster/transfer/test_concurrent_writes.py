"""`put` and `get` replace and delete only the versions that they have examined."""

import mmap
import subprocess

import pytest

from local_cluster import COMMAND_TIMEOUT_SECONDS, wait_until
from test_partial_files import NO_LINKS, RENAME_CALLS, replace_file
from test_tree_updates import NEW_TIME, OLD_TIME, TreePair, read_tree
from traced_commands import TracedCommands

NO_RENAME_FLAGS = "renameat2:error=EINVAL"


@pytest.fixture
def commands(shared_cluster, tmp_path):
    with TracedCommands(shared_cluster, tmp_path / "trace") as result:
        yield result


@pytest.fixture
def download(shared_cluster, directory, tmp_path):
    """A stored file, and an older local one."""
    trees = TreePair("get", shared_cluster, directory, tmp_path)
    trees.write_source({"file": b"stored"})
    trees.write_destination({"file": b"old"}, OLD_TIME)
    return trees


def append_to_file(path):
    with path.open("ab") as file:
        file.write(b" edited")


@pytest.mark.parametrize("calls, injections", [
    ("fsync", []), (RENAME_CALLS, []), ("rename,renameat", [NO_RENAME_FLAGS]),
    ("fsync", [NO_LINKS])], ids=["download", "exchange", "no_exchange", "no_links"])
@pytest.mark.parametrize("option", ["--update", "--overwrite", "single"])
def test_download_keeps_a_file_that_was_written_meanwhile(download, commands, calls, injections,
                                                          option):
    arguments = download.get_arguments(option) if option != "single" else (
        "get", "--overwrite", f"{download.stored_directory}/file", download.local_directory)
    with commands.suspend_command(calls, 1, injections, *arguments) as process:
        append_to_file(download.local_directory / "file")

    assert process.wait(COMMAND_TIMEOUT_SECONDS) == 1
    assert download.read_destination() == {"file": b"old edited"}


def test_download_without_exchange_keeps_a_newer_file(download, commands):
    with commands.suspend_command("rename,renameat", 1, [NO_RENAME_FLAGS],
                                  *download.get_arguments("--overwrite")) as process:
        replace_file(download.local_directory / "file", b"newer")

    assert process.wait(COMMAND_TIMEOUT_SECONDS) == 1
    assert download.read_destination() == {"file": b"newer"}


def test_repetition_keeps_a_newer_file_that_a_killed_download_displaced(shared_cluster, download,
                                                                        commands):
    arguments = "get", "--overwrite", f"{download.stored_directory}/file", download.local_directory
    with commands.suspend_command("unlink,unlinkat", 1, [], *arguments) as process:
        process.kill()
    process.wait()
    # A write that had preceded the exchange would leave the same state.
    [name] = (name for name, content in download.read_destination().items() if content == b"old")
    append_to_file(download.local_directory / name)

    error = shared_cluster.get_error(*arguments)
    shared_cluster.run_command(*arguments)

    [name] = set(download.read_destination()) - {"file"}
    assert name in error
    assert download.read_destination() == {"file": b"stored", name: b"old edited"}


def test_deletion_keeps_a_file_that_was_written_after_its_check(download, commands):
    download.run_copy("--update")
    download.write_destination({"extra": b"old"})
    extra_file = download.local_directory / "extra"

    with commands.suspend_command(f"{RENAME_CALLS},unlink,unlinkat", 1, [],
                                  *download.get_arguments("--update", "--delete")) as process:
        append_to_file(extra_file)

    assert process.wait(COMMAND_TIMEOUT_SECONDS) == 1
    assert download.read_destination() == {"file": b"stored", "extra": b"old edited"}


@pytest.mark.parametrize("name", ["file", "extra"])
def test_download_notices_a_store_to_a_dirty_page(download, commands, name):
    download.write_destination({"extra": b"old"})
    path = download.local_directory / name
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:1] = b"1"
        arguments = download.get_arguments("--overwrite", "--delete")
        with commands.suspend_command("flock", 1, [], *arguments) as process:
            mapping[:1] = b"2"
        assert process.wait(COMMAND_TIMEOUT_SECONDS) == 1
    assert path.read_bytes() == b"2ld"


@pytest.mark.parametrize("name", ["file", "extra"])
def test_file_that_is_open_for_writing_needs_overwrite(download, name):
    download.write_destination({"extra": b"old"})
    with (download.local_directory / name).open("ab"):
        assert "open for writing" in download.get_error("--update", "--delete")
        assert download.read_destination()[name] == b"old"
        download.run_copy("--update", "--delete", "--overwrite")
    assert download.read_destination() == {"file": b"stored"}


@pytest.mark.parametrize("name, option", [("file", "--update"), ("file", "--overwrite"),
                                          ("extra", "--update")])
def test_upload_keeps_a_file_that_was_appended_to(shared_cluster, directory, tmp_path, commands,
                                                  name, option):
    trees = TreePair("put", shared_cluster, directory, tmp_path)
    trees.write_source({"file": b"local"})
    trees.write_destination({"file": b"old", "extra": b"old"}, OLD_TIME)

    with commands.suspend_command("listxattr", 1, [],
                                  *trees.get_arguments(option, "--delete")) as process:
        shared_cluster.run_command("append", "-", f"{directory}/{name}", stdin=b" edited")

    assert process.wait(COMMAND_TIMEOUT_SECONDS) == 1
    assert shared_cluster.read_file(f"{directory}/{name}") == b"old edited"


def test_single_upload_keeps_a_file_that_was_appended_to(shared_cluster, directory):
    path = f"{directory}/file"
    shared_cluster.write_file(path, b"old")
    with shared_cluster.start_command("put", "--overwrite", "-", path,
                                      stdin=subprocess.PIPE) as process:
        # This exceeds the capacity of the pipe, and `put` reads only after its lookup.
        process.stdin.write(bytes(4 << 20))
        shared_cluster.run_command("append", "-", path, stdin=b" edited")

    assert process.returncode == 1
    assert shared_cluster.read_file(path) == b"old edited"


@pytest.mark.parametrize("command", ["put", "get"])
def test_update_fails_if_a_kept_file_has_another_size(shared_cluster, directory, tmp_path, command):
    trees = TreePair(command, shared_cluster, directory, tmp_path)
    trees.write_source({"truncated": b"content", "other": b"1"})
    trees.write_destination({"truncated": b"con"}, NEW_TIME)

    assert "/truncated\n" in trees.get_error("--update")
    assert trees.read_destination() == {"truncated": b"con", "other": b"1"}


@pytest.mark.parametrize("command", ["put", "get"])
def test_update_refuses_a_destination_that_a_repetition_would_change(shared_cluster, directory,
                                                                     tmp_path, command):
    shared_cluster.run_command("mkdir", f"{directory}/tree")
    (tmp_path / "tree").mkdir()
    source, parent = (tmp_path, directory) if command == "put" else (directory, tmp_path)

    for name in "tree", "absent":
        assert "/tree/." in shared_cluster.get_error(command, "-r", "--update", f"{source}/tree/",
                                                     f"{parent}/{name}")
    assert read_tree(tmp_path) == {"tree": None}
    assert shared_cluster.list_names(directory) == ["tree"]
    shared_cluster.run_command(command, "-r", "--update", f"{source}/tree", parent)


@pytest.mark.root
def test_download_to_a_mount_leaves_earlier_files_in_the_trash(shared_cluster, directory, mount):
    for name in "source/file", "copy/file", "copy/extra":
        shared_cluster.run_command("put", "-p", "-", f"{directory}/{name}", stdin=name.encode())

    shared_cluster.run_command("get", "-r", "--overwrite", "--delete", f"{directory}/source/.",
                               mount / "copy")

    assert read_tree(mount / "copy") == {"file": b"source/file"}
    assert [entry["path"] for entry in shared_cluster.get_report("trash", "list", directory)] == [
        f"{directory}/copy/extra", f"{directory}/copy/file"]


def test_download_sets_both_times(download, commands, tmp_path):
    """A file system of libfuse 2 ignores a request that omits the access time."""
    process = commands.start_command(["utimensat:delay_enter=1"], *download.get_arguments("-u"))
    assert process.wait(COMMAND_TIMEOUT_SECONDS) == 0
    wait_until(lambda: (tmp_path / "trace").read_text().count("tv_sec") >= 2)
    assert "UTIME_OMIT" not in (tmp_path / "trace").read_text()
