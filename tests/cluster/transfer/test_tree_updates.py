"""`put -r` and `get -r` with --update, --delete, --exclude and --dry-run."""

import mmap
import os
import random
import shutil
import stat
import struct

import pytest

from local_cluster import BINARY, COMMAND_TIMEOUT_SECONDS, CommandLine
from traced_commands import TracedCommands

OLD_TIME, TIME, NEW_TIME = 1_000_000_000, 1_100_000_000, 1_200_000_000


def write_tree(root, contents, modification_time=TIME):
    """A value of `contents` is the bytes of a file, a link target, or None for a directory."""
    root.mkdir(exist_ok=True)
    for name, content in contents.items():
        path = root / name
        path.parent.mkdir(parents=True, exist_ok=True)
        if content is None:
            path.mkdir(exist_ok=True)
        elif isinstance(content, str):
            path.symlink_to(content)
        else:
            path.write_bytes(content)
        os.utime(path, (modification_time, modification_time), follow_symlinks=False)
    return root


def read_tree(root):
    def read_entry(path):
        if path.is_symlink():
            return os.readlink(path)
        return None if path.is_dir() else path.read_bytes()

    return {str(path.relative_to(root)): read_entry(path) for path in root.rglob("*")}


def read_metadata(root):
    return {str(path.relative_to(root)): (path.lstat().st_mode, path.lstat().st_mtime_ns)
            for path in root.rglob("*")}


class TreePair:
    """A source and a destination, one of which is stored, for the tests of both directions."""

    def __init__(self, command, cluster, stored_directory, tmp_path):
        self.command = command
        self.cluster = cluster
        self.stored_directory = stored_directory
        self.local_directory = tmp_path / "local"
        self.work_directory = tmp_path / "work"
        self.local_directory.mkdir()

    def write_side(self, is_local, contents, modification_time):
        if is_local:
            write_tree(self.local_directory, contents, modification_time)
            return
        write_tree(self.work_directory, contents, modification_time)
        self.cluster.run_command("put", "-r", "--overwrite", f"{self.work_directory}/.",
                                 self.stored_directory)
        shutil.rmtree(self.work_directory)

    def write_source(self, contents, modification_time=TIME):
        self.write_side(self.command == "put", contents, modification_time)

    def write_destination(self, contents, modification_time=TIME):
        self.write_side(self.command == "get", contents, modification_time)

    def read_destination(self):
        if self.command == "get":
            return read_tree(self.local_directory)
        self.cluster.run_command("get", "-r", self.stored_directory, self.work_directory)
        contents = read_tree(self.work_directory)
        shutil.rmtree(self.work_directory)
        return contents

    def get_arguments(self, *options):
        paths = [self.local_directory, self.stored_directory]
        source, destination = paths if self.command == "put" else reversed(paths)
        return self.command, "-r", *options, f"{source}/.", destination

    def run_copy(self, *options):
        return self.cluster.run_command(*self.get_arguments(*options)).decode()

    def get_error(self, *options, exit_status=1):
        return self.cluster.get_error(*self.get_arguments(*options), exit_status=exit_status)


@pytest.fixture(params=["put", "get"])
def trees(request, shared_cluster, directory, tmp_path):
    return TreePair(request.param, shared_cluster, directory, tmp_path)


def test_update_compares_only_size_and_time(trees):
    trees.write_source({"equal": b"new", "a/older": b"new", "resized": b"new", "a/b/added": b"new"})
    trees.write_destination({"equal": b"old", "resized": b"o", "extra": b"old"})
    trees.write_destination({"a/older": b"old"}, OLD_TIME)
    trees.run_copy("--update")
    assert trees.read_destination() == {"equal": b"old", "a": None, "a/older": b"new", "a/b": None,
                                        "a/b/added": b"new", "resized": b"new", "extra": b"old"}
    assert trees.run_copy("--update", "--dry-run") == ""


def test_update_replaces_a_newer_file_only_with_overwrite(trees):
    trees.write_source({"file": b"source"})
    trees.write_destination({"file": b"edited"}, NEW_TIME)
    assert "kept 1 file" in trees.get_error("--update", "--delete", exit_status=0)
    assert trees.read_destination() == {"file": b"edited"}
    trees.run_copy("--update", "--overwrite")
    assert trees.read_destination() == {"file": b"source"}


def test_delete_keeps_excluded_entries_and_their_parents(trees):
    trees.write_source({"kept": b"1", "new.tmp": b"2", "cache/new": b"3"})
    trees.write_destination({"extra": b"4", "a/b/c": b"5", "d/e/old.tmp": b"6", "d/e/f": b"7",
                             "cache/old": b"8", "d/cache/old": b"9"})
    trees.run_copy("--delete", "--exclude", "*.tmp", "--exclude", "/cache/")
    assert set(trees.read_destination()) == {
        "kept", "d", "d/e", "d/e/old.tmp", "cache", "cache/old"}


def test_delete_does_not_follow_links(trees, tmp_path):
    outside = write_tree(tmp_path / "outside", {"file": b"outside"})
    trees.write_source({"directory/inner": b"1"})
    trees.write_destination({"link": str(outside), "directory": str(outside)})
    trees.run_copy("--delete")
    assert trees.read_destination() == {"directory": None, "directory/inner": b"1"}
    assert read_tree(outside) == {"file": b"outside"}


def test_type_changes_only_with_delete(trees):
    source = {"a": b"1", "b": None, "b/file": b"2"}
    destination = {"a": None, "a/file": b"3", "a/file.tmp": b"4", "b": b"5"}
    trees.write_source(source)
    trees.write_destination(destination, OLD_TIME)
    trees.get_error("--update", "--overwrite")
    assert trees.read_destination() == destination
    trees.get_error("--update", "--delete", "--exclude=*.tmp", "--exclude=b")
    assert trees.read_destination() == destination
    trees.run_copy("--update", "--delete")
    assert trees.read_destination() == source


def test_failed_copy_deletes_nothing(trees):
    destination = {"file": b"old", "extra": b"old"}
    trees.write_source({"file": b"new"})
    trees.write_destination(destination)
    assert "--overwrite" in trees.get_error("--delete")
    assert trees.read_destination() == destination


def test_empty_source_deletes_nothing(trees):
    trees.write_destination({"file": b"1"})
    assert "is empty" in trees.get_error("--delete")
    assert trees.read_destination() == {"file": b"1"}


@pytest.mark.parametrize("name", ["extra/file", "extra/added"])
def test_delete_keeps_what_was_written_during_the_copy(trees, shared_cluster, tmp_path, name):
    trees.write_source({"file": b"1"})
    trees.write_destination({"extra/file": b"old"})
    calls = "listxattr" if trees.command == "put" else "flock"
    with TracedCommands(shared_cluster, tmp_path / "trace") as commands:
        with commands.suspend_command(calls, 1, [], *trees.get_arguments("--delete")) as process:
            trees.write_destination({name: b"new"}, NEW_TIME)
        assert process.wait(COMMAND_TIMEOUT_SECONDS) == 1
    assert trees.read_destination()[name] == b"new"


def test_unreadable_source_directory_deletes_nothing(shared_cluster, directory, tmp_path):
    source = write_tree(tmp_path / "source", {"inner/file": b"1"})
    arguments = "put", "-r", "--update", "--delete", source, directory
    shared_cluster.run_command(*arguments)
    with TracedCommands(shared_cluster, tmp_path / "trace") as commands:
        process = commands.start_command(["getdents64:error=EIO"], *arguments,
                                         traced_path=source / "inner")
        assert process.wait(COMMAND_TIMEOUT_SECONDS) == 1
    assert shared_cluster.read_file(f"{directory}/source/inner/file") == b"1"


def test_dry_run_prints_the_actions_and_changes_nothing(trees):
    trees.write_source({"new/file": b"1", "older": b"2", "newer": b"3", "equal": b"4"})
    trees.write_destination({"older": b"5", "extra/file": b"6"}, OLD_TIME)
    trees.write_destination({"newer": b"7"}, NEW_TIME)
    trees.write_destination({"equal": b"4"})
    original = trees.read_destination()
    assert sorted(trees.run_copy("--dry-run", "--update", "--delete").splitlines()) == [
        "create  new/", "create  new/file", "delete  extra/", "delete  extra/file",
        "keep    newer", "replace older"]
    assert trees.read_destination() == original


def test_tree_options_are_refused_for_a_single_file(shared_cluster, directory, tmp_path):
    write_tree(tmp_path, {"local": b"1"})
    shared_cluster.write_file(f"{directory}/stored", b"2")
    for arguments in (("put", tmp_path / "local", directory),
                      ("get", f"{directory}/stored", tmp_path)):
        assert "only to trees" in shared_cluster.get_error(*arguments, "-r", "--dry-run")
    assert shared_cluster.list_names(directory) == ["stored"]
    assert os.listdir(tmp_path) == ["local"]


def test_deleted_stored_file_is_in_the_trash(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/extra", b"1")
    shared_cluster.run_command("put", "-r", "--delete", f"{write_tree(tmp_path, {'a': b''})}/.",
                               directory)
    shared_cluster.run_command("undelete", f"{directory}/extra")
    assert shared_cluster.read_file(f"{directory}/extra") == b"1"


def test_update_of_an_unchanged_tree_needs_no_chunkserver(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    source = write_tree(tmp_path / "source", {"a/file": b"1", "link": "a"})
    commands = [("put", "-r", "--update", f"{source}/.", "/tree"),
                ("get", "-r", "--update", "/tree/.", tmp_path / "copy")]
    for arguments in commands:
        cluster.run_command(*arguments)
    cluster.signal_nodes(role="chunkserver")
    (source / "a/file").chmod(0o600)
    for arguments in commands:
        cluster.run_command(*arguments)
    assert stat.S_IMODE((tmp_path / "copy/a/file").stat().st_mode) == 0o600


def change_random_entry(root, generator):
    paths = sorted(root.rglob("*"))
    directories = [root, *(path for path in paths if path.is_dir() and not path.is_symlink())]
    path = generator.choice(directories) / generator.choice("abcd")
    if path.exists() and not path.is_symlink() and generator.random() < 0.5:
        path.chmod(0o700 | generator.randrange(0o100))
        return
    if path in directories:
        shutil.rmtree(path)
    path.unlink(missing_ok=True)
    if generator.random() < 0.9:
        content = generator.choice([None, None, generator.choice("xy"), generator.randbytes(3)])
        write_tree(path.parent, {path.name: content}, generator.randrange(TIME))


def test_repeated_updates_mirror_random_changes(shared_cluster, directory, tmp_path):
    generator = random.Random(1)
    source, copy = write_tree(tmp_path / "source", {"permanent": b""}), tmp_path / "copy"
    options = "-r", "--update", "--overwrite", "--delete"
    for _ in range(20):
        for _ in range(generator.randrange(1, 12)):
            change_random_entry(source, generator)
        shared_cluster.run_command("put", *options, f"{source}/.", directory)
        shared_cluster.run_command("get", *options, f"{directory}/.", copy)
        assert read_tree(copy) == read_tree(source)
        assert read_metadata(copy) == read_metadata(source)


def test_upload_warns_about_properties_that_it_drops(shared_cluster, directory, tmp_path):
    source = write_tree(tmp_path / "source", {"a": b"1", "b": b"2", "c": b"3", "inner": None})
    assert shared_cluster.get_error("put", "-r", source, f"{directory}/plain", exit_status=0) == ""
    os.link(source / "a", source / "inner/a")
    for name in "b", "c", "inner":
        os.setxattr(source / name, "user.origin", b"camera")
    # The entries for the owner, user 1, the group, the mask and others.
    acl = b"".join(struct.pack("<HHI", tag, 4, 1) for tag in (1, 2, 4, 16, 32))
    os.setxattr(source / "b", "system.posix_acl_access", struct.pack("<I", 2) + acl)
    assert ("the hard links of 2 paths, the extended attributes of 3 paths, the ACLs of 1 path"
            in shared_cluster.get_error("put", "-r", source, directory, exit_status=0))


def test_upload_names_each_file_whose_name_is_not_utf8(shared_cluster, directory, tmp_path):
    write_tree(tmp_path, {os.fsdecode(name): b"1" for name in (b"caf\xe9", b"\xfcber", b"valid")})
    error = shared_cluster.get_error("put", "-r", f"{tmp_path}/.", directory)
    assert r"caf\351" in error and r"\374ber" in error
    assert shared_cluster.list_names(directory) == ["valid"]


def test_download_deletes_nothing_behind_a_link_that_was_not_named(shared_cluster, directory,
                                                                   tmp_path):
    shared_cluster.run_command("put", "--parents", "-", f"{directory}/video/file", stdin=b"1")
    outside = write_tree(tmp_path / "outside", {"unrelated": b"only copy"})
    tree = write_tree(tmp_path / "tree", {"video": str(outside)})

    assert "symbolic link" in shared_cluster.get_error("get", "-r", "--delete",
                                                       f"{directory}/video", tree)
    assert read_tree(outside) == {"unrelated": b"only copy"}
    shared_cluster.run_command("get", "-r", "--delete", f"{directory}/video/.", tree / "video")
    assert read_tree(outside) == {"file": b"1"}


def test_download_deletes_a_read_only_directory(shared_cluster, directory, tmp_path):
    client = CommandLine(shared_cluster.config_file)
    if os.geteuid() == 0:
        client.program = ["setpriv", "--bounding-set=-dac_override,-dac_read_search", BINARY]
    client.write_file(f"{directory}/kept", b"1")
    tree = write_tree(tmp_path / "tree", {"read-only/file": b"1"})
    (tree / "read-only").chmod(0o555)

    client.run_command("get", "-r", "--delete", f"{directory}/.", tree)

    assert read_tree(tree) == {"kept": b"1"}


def test_upload_does_not_recreate_a_removed_file(shared_cluster, directory, tmp_path):
    trees = TreePair("put", shared_cluster, directory, tmp_path)
    trees.write_source({"earlier": b"local", "file": b"local"})

    def create_and_remove(name):
        shared_cluster.write_file(f"{directory}/{name}", b"stored")
        shared_cluster.run_command("rm", f"{directory}/{name}")

    create_and_remove("earlier")
    with TracedCommands(shared_cluster, tmp_path / "trace") as commands:
        with commands.suspend_command("listxattr", 1, [],
                                      *trees.get_arguments("--overwrite")) as process:
            create_and_remove("file")
        assert process.wait(COMMAND_TIMEOUT_SECONDS) == 1

    assert shared_cluster.list_names(directory) == ["earlier"]


@pytest.mark.parametrize("name", ["extra", "file"])
def test_download_notices_a_mapped_store_on_tmpfs(shared_cluster, directory, tmp_path,
                                                  memory_directory, name):
    trees = TreePair("get", shared_cluster, directory, memory_directory)
    trees.write_source({"file": b"stored"})
    trees.write_destination({name: b"old"})
    path = trees.local_directory / name

    with (path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping,
          TracedCommands(shared_cluster, tmp_path / "trace") as commands):
        mapping[:1] = b"1"
        with commands.suspend_command("flock", 1, [],
                                      *trees.get_arguments("--overwrite", "--delete")) as process:
            mapping[:1] = b"2"
        assert process.wait(COMMAND_TIMEOUT_SECONDS) == 1

    assert path.read_bytes() == b"2ld"
