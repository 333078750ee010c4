"""A download uses and publishes only its own partial file, on any local file system."""

import stat
import subprocess

import pytest

from local_cluster import BINARY, COMMAND_TIMEOUT_SECONDS, MIB, generate_bytes, wait_until
from test_transfer_fidelity import get_partial_name
from traced_commands import TracedCommands

CONTENT = generate_bytes(2 * MIB)
NO_LINKS = "link,linkat:error=EPERM"
NO_LOCKS = "flock:error=ENOLCK"
RENAME_CALLS = "rename,renameat,renameat2"
# A download of CONTENT at this rate outlasts every timeout of a test.
SLOW_RATE = "--bwlimit=1kB/s"


class TracedDownloads(TracedCommands):
    def __init__(self, cluster, source, tmp_path):
        super().__init__(cluster, tmp_path / "trace")
        self.source = source
        self.output_directory = tmp_path / "output"
        self.output_directory.mkdir()
        self.arguments = ["get", source, self.output_directory]

    def start_download(self, injections, *options):
        return self.start_command(injections, *self.arguments, *options)

    def run_download(self, injections, *options):
        return self.start_download(injections, *options).wait(COMMAND_TIMEOUT_SECONDS)

    def suspend_download(self, calls, call_number, injections, *options):
        return self.suspend_command(calls, call_number, injections, *self.arguments, *options)

    def list_files(self):
        return list(self.output_directory.iterdir())

    def read_files(self):
        return {path.name: path.read_bytes() for path in self.list_files()}


@pytest.fixture
def downloads(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/file", CONTENT)
    with TracedDownloads(shared_cluster, f"{directory}/file", tmp_path) as result:
        yield result


@pytest.mark.parametrize("content", [b"", b"unrelated" * 100], ids=["empty", "text"])
def test_download_keeps_a_local_file_with_its_partial_name(downloads, content):
    (downloads.output_directory / get_partial_name("file")).write_bytes(content)

    assert downloads.run_download([]) == 0

    assert downloads.read_files() == {"file": CONTENT, get_partial_name("file"): content}


@pytest.mark.parametrize("injections", [[], [NO_LINKS], [NO_LINKS, NO_LOCKS]],
                         ids=["links", "no_links", "no_links_or_locks"])
@pytest.mark.parametrize("calls", ["ftruncate", "fsync", RENAME_CALLS])
def test_repetition_removes_the_files_of_a_killed_download(downloads, calls, injections):
    with downloads.suspend_download(calls, 1, injections) as process:
        process.kill()
    process.wait()

    assert downloads.run_download(injections) == 0

    assert downloads.read_files() == {"file": CONTENT}
    assert not downloads.list_files()[0].stat().st_mode & stat.S_ISVTX


def test_download_without_locks_is_resumed_in_another_file(shared_cluster, downloads):
    with downloads.suspend_download("ftruncate", 1, [NO_LOCKS]) as process:
        process.kill()
    process.wait()
    [partial_file] = downloads.list_files()
    file = shared_cluster.get_report("stat", downloads.source)
    trailer = (f"rackfs-partial 1 file_id={file['file_id']} version={file['version']} "
               f"size={file['size']}")

    with open(partial_file, "ab", buffering=0) as suspended_writer:
        suspended_writer.write(trailer.encode().ljust(128, b"\n"))
        assert downloads.run_download([NO_LOCKS], SLOW_RATE) == 0
        suspended_writer.write(b"late")

    assert downloads.read_files() == {"file": CONTENT}


@pytest.mark.parametrize("injections", [[], [NO_LINKS]], ids=["links", "no_links"])
def test_suspended_download_does_not_publish_the_partial_file_of_another(downloads, injections):
    with downloads.suspend_download(RENAME_CALLS, 1, injections) as process:
        for path in downloads.list_files():
            path.unlink()
        downloads.start_download([], SLOW_RATE)
        [partial_file] = wait_until(downloads.list_files)

    assert process.wait(COMMAND_TIMEOUT_SECONDS) == 1
    assert downloads.list_files() == [partial_file]


@pytest.mark.parametrize("has_original", [False, True])
def test_suspended_download_without_links_does_not_replace_its_repetition(shared_cluster,
                                                                          downloads, has_original):
    if has_original:
        (downloads.output_directory / "file").write_bytes(b"original")
    # strace counts each system call separately, and only a rename with flags is renameat2().
    last_rename = (RENAME_CALLS, 2) if has_original else ("renameat2", 1)
    with downloads.suspend_download(*last_rename, [NO_LINKS], "--overwrite") as process:
        shared_cluster.run_command("put", "--overwrite", "-", downloads.source, stdin=b"newer")
        assert downloads.run_download([NO_LINKS], "--overwrite") == 0

    assert process.wait(COMMAND_TIMEOUT_SECONDS) == 1
    assert downloads.read_files() == {"file": b"newer"}


def replace_file(path, content):
    temporary_path = path.parent.with_name("replacement")
    temporary_path.write_bytes(content)
    temporary_path.rename(path)


@pytest.mark.parametrize("has_original, injections", [(True, []), (False, []), (False, [NO_LINKS])],
                         ids=["replaced", "created", "created_without_links"])
def test_download_held_at_its_rename_keeps_a_newer_file(downloads, has_original, injections):
    destination = downloads.output_directory / "file"
    if has_original:
        destination.write_bytes(b"original")

    # Without links, the move to the second name is a call of renameat().
    calls = "renameat2" if injections else RENAME_CALLS
    with downloads.suspend_download(calls, 1, injections, "--overwrite") as process:
        replace_file(destination, b"newer")

    assert process.wait(COMMAND_TIMEOUT_SECONDS) == 1
    assert downloads.read_files() == {"file": b"newer"}


def test_download_held_at_its_rename_keeps_a_new_directory(downloads):
    destination = downloads.output_directory / "file"
    destination.write_bytes(b"original")

    with downloads.suspend_download(RENAME_CALLS, 1, [], "--overwrite") as process:
        destination.unlink()
        destination.mkdir()

    assert process.wait(COMMAND_TIMEOUT_SECONDS) == 1
    assert downloads.list_files() == [destination]
    assert destination.is_dir()


def test_download_held_at_its_rename_recreates_a_removed_file(downloads):
    (downloads.output_directory / "file").write_bytes(b"original")

    with downloads.suspend_download(RENAME_CALLS, 1, [], "--overwrite") as process:
        (downloads.output_directory / "file").unlink()

    assert process.wait(COMMAND_TIMEOUT_SECONDS) == 0
    assert downloads.read_files() == {"file": CONTENT}


def test_download_overwrites_without_rename_flags(downloads):
    for _ in range(2):
        assert downloads.run_download(["renameat2:error=EINVAL"], "--overwrite") == 0
        assert downloads.read_files() == {"file": CONTENT}


@pytest.mark.parametrize("is_tree", [False, True])
def test_repetition_removes_the_file_that_a_killed_download_displaced(shared_cluster, directory,
                                                                      downloads, tmp_path, is_tree):
    if is_tree:
        (tmp_path / "source").write_bytes(CONTENT)
        (tmp_path / "source").chmod(0o644)
        shared_cluster.run_command("put", "--overwrite", tmp_path / "source", downloads.source)
        downloads.arguments = ["get", "-r", f"{directory}/.", downloads.output_directory]
    (downloads.output_directory / "file").write_bytes(b"original")
    with downloads.suspend_download("unlink,unlinkat", 1, [], "--overwrite") as process:
        process.kill()
    process.wait()
    assert downloads.read_files()["file"] == CONTENT
    assert b"original" in downloads.read_files().values()

    assert downloads.run_download([], "--overwrite") == 0

    assert downloads.read_files() == {"file": CONTENT}


@pytest.mark.root
def test_download_overwrites_a_lower_file_of_an_overlay(shared_cluster, downloads, tmp_path):
    for name in ("lower", "upper", "work", "merged"):
        (tmp_path / name).mkdir()
    (tmp_path / "lower/file").write_bytes(b"original")
    script = ("mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work none merged "
              '|| exit 77; "$0" get --overwrite "$1" merged')

    result = subprocess.run(["unshare", "--mount", "sh", "-c", script, BINARY, downloads.source],
                            cwd=tmp_path, env=shared_cluster.environment, check=False)

    if result.returncode == 77:
        pytest.skip("the temporary directory cannot hold an overlay")
    assert result.returncode == 0
    assert {path.name: path.read_bytes() for path in (tmp_path / "upper").iterdir()} == {
        "file": CONTENT}


def test_partial_name_ends_at_a_character_boundary(shared_cluster, directory, downloads):
    name = "\u65e5" * 80
    shared_cluster.write_file(f"{directory}/{name}", CONTENT)

    downloads.start_command([], "get", SLOW_RATE, f"{directory}/{name}", downloads.output_directory)

    [partial_file] = wait_until(downloads.list_files)
    assert partial_file.name.split(".")[1] == name[:66]
