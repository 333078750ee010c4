"""Changes and files that `put`, `get` and `checksum` do not detect."""

import os
import subprocess

import pytest

from broken_promise import BrokenPromiseError, check_promise
from cluster.test_transfer_fidelity import OLD_TIME_NS, append_crc32c, get_partial_name
from local_cluster import COMMAND_TIMEOUT_SECONDS, MIB

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=True)]


def write_checksummed_block(path, payload):
    """All payloads of one length give `path` the same size, CRC32C and modification time."""
    path.write_bytes(b"header" + append_crc32c(payload) + b"footer")
    os.utime(path, ns=(0, OLD_TIME_NS))


def test_delayed_upload_from_a_pipe_keeps_a_newer_file(shared_cluster, directory):
    path = f"{directory}/file"
    shared_cluster.write_file(path, b"original")
    with shared_cluster.start_command("put", "--overwrite", "-", path,
                                      stdin=subprocess.PIPE) as upload:
        # 2 MiB exceed the capacity of the pipe, so the upload has begun when this returns.
        upload.stdin.write(bytes(2 * MIB))
        shared_cluster.run_command("put", "--overwrite", "-", path, stdin=b"newer")
        upload.communicate(timeout=COMMAND_TIMEOUT_SECONDS)

    check_promise(shared_cluster.read_file(path) == b"newer",
                  f"the earlier upload replaced the file: exit_status={upload.returncode}")


def test_checksum_detects_a_change_in_a_checksummed_block(shared_cluster, directory, tmp_path):
    source = tmp_path / "file"
    write_checksummed_block(source, b"old content")
    shared_cluster.run_command("put", source, directory)
    write_checksummed_block(source, b"new content")

    result = shared_cluster.try_command("checksum", f"{directory}/file", source)

    assert result.returncode == 0 or b"differs" in result.stderr, result.stderr
    check_promise(result.returncode != 0, "checksum reports different files as identical")


def test_tree_upload_detects_a_change_in_a_checksummed_block(shared_cluster, directory, tmp_path):
    source = tmp_path / "tree/file"
    source.parent.mkdir()
    write_checksummed_block(source, b"old content")
    shared_cluster.run_command("put", "-r", source.parent, directory)
    write_checksummed_block(source, b"new content")

    result = shared_cluster.try_command("put", "-r", source.parent, directory)

    assert result.returncode == 0 or b"--overwrite" in result.stderr, result.stderr
    check_promise(result.returncode != 0, "put -r skipped a changed file as identical")


def test_download_keeps_a_local_file_with_its_partial_name(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/file", b"content")
    local_file = tmp_path / get_partial_name("file")
    local_file.write_bytes(b"unrelated")

    shared_cluster.run_command("get", f"{directory}/file", tmp_path)

    check_promise(local_file.exists() and local_file.read_bytes() == b"unrelated",
                  f"get removed or changed {local_file.name}")
