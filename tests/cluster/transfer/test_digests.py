"""`put --digest`, manifests, and the ETags of files that `put` has stored."""

import base64
import hashlib
import json
import os
import subprocess

import pytest

from local_cluster import MIB, generate_bytes
from test_sparse_files import write_sparse_file
from test_tree_updates import write_tree

CONTENTS = {"a": b"1", "inner/b c": b"22", "inner/café": b"", "line\nfeed": b"3", "x\\y": b"4"}


@pytest.fixture
def source(shared_cluster, directory, tmp_path):
    """A local tree of CONTENTS and a link, which is also stored in `directory`."""
    root = write_tree(tmp_path / "source", {**CONTENTS, "link": "a"})
    shared_cluster.run_command("put", "-r", "--digest=sha256", f"{root}/.", directory)
    return root


def get_etag(s3, bucket, key):
    return s3.head_object(Bucket=bucket, Key=key)["ETag"].strip('"')


@pytest.mark.parametrize("root_fixture", ["tmp_path", "memory_directory"])
def test_each_kind_of_upload_stores_its_digest(shared_cluster, directory, s3, bucket, request,
                                               root_fixture):
    root = write_tree(request.getfixturevalue(root_fixture) / "source",
                      {str(size): generate_bytes(size) for size in (0, 5, 9 * MIB, 65 * MIB)})
    write_sparse_file(root / "sparse", 8 * MIB, [3 * MIB])
    shared_cluster.run_command("put", "-r", "--digest=md5", f"{root}/.", directory)
    write_tree(root, {"pipe": generate_bytes(2 * MIB)})
    shared_cluster.run_command("put", "--digest=MD5", "-", f"{directory}/pipe",
                               stdin=(root / "pipe").read_bytes())
    for path in root.iterdir():
        assert get_etag(s3, bucket, path.name) == hashlib.md5(path.read_bytes()).hexdigest(), path


def test_digest_survives_touch_snapshot_and_rename(shared_cluster, directory, source, mount, s3,
                                                   bucket):
    os.utime(mount / "a")
    shared_cluster.run_command("snapshot", f"{directory}/a", f"{directory}/copy")
    shared_cluster.run_command("mv", f"{directory}/copy", f"{directory}/moved")
    response = s3.get_object(Bucket=bucket, Key="moved", ChecksumMode="ENABLED")
    assert response["Body"].read() == b"1"
    assert base64.b64decode(response["ChecksumSHA256"]) == hashlib.sha256(b"1").digest()


@pytest.mark.parametrize("commands", [[("append", "-")], [("write", "--offset=0", "-")],
                                      [("truncate", "--size=0"), ("append", "-")]])
def test_changed_file_has_no_stored_digest(shared_cluster, directory, s3, bucket, commands):
    path = f"{directory}/file"
    shared_cluster.run_command("put", "--digest=md5", "-", path, stdin=b"old")
    for command in commands:
        shared_cluster.run_command(*command, path, stdin=b"new")
    assert get_etag(s3, bucket, "file").endswith("-1")
    assert (shared_cluster.get_report("checksum", "--algorithm=md5", path)["md5"] ==
            hashlib.md5(shared_cluster.read_file(path)).hexdigest())


def test_unchanged_file_has_one_etag_in_all_snapshots(shared_cluster, directory, s3, bucket):
    shared_cluster.run_command("put", "-p", "-", f"{directory}/live/file", stdin=b"old")
    for name in "first", "second":
        shared_cluster.run_command("snapshot", f"{directory}/live", f"{directory}/{name}")
    keys = "live/file", "first/file", "second/file"
    assert len({get_etag(s3, bucket, key) for key in keys}) == 1
    for index, key in enumerate(keys):
        shared_cluster.run_command("append", "-", f"{directory}/{key}", stdin=bytes([index]))
    assert len({get_etag(s3, bucket, key) for key in keys}) == 3


def test_update_adds_a_missing_digest(shared_cluster, directory, source, s3, bucket):
    arguments = "put", "-r", "--update", "--digest=md5", f"{source}/.", directory
    shared_cluster.run_command(*arguments)
    assert get_etag(s3, bucket, "a") == hashlib.md5(b"1").hexdigest()
    assert shared_cluster.run_command(*arguments, "--dry-run") == b""


@pytest.mark.parametrize("algorithm", ["md5", "sha1", "sha256", "sha512"])
def test_manifest_equals_that_of_coreutils(shared_cluster, directory, source, algorithm):
    manifest = subprocess.check_output([f"{algorithm}sum", *CONTENTS], cwd=source)
    assert manifest == shared_cluster.run_command("checksum", "-r", "--algorithm", algorithm,
                                                  directory)
    for option in "--text", "--binary", "--tag":
        manifest = subprocess.check_output([f"{algorithm}sum", option, *CONTENTS], cwd=source)
        assert shared_cluster.run_command("checksum", "--check", "-", directory,
                                          stdin=manifest) == b"verified 5 files\n"


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_check_accepts_a_manifest_from_windows(shared_cluster, directory, source, encoding):
    manifest = f"{hashlib.sha256().hexdigest().upper()}  .\\inner\\café\r\n\r\n".encode(encoding)
    assert shared_cluster.run_command("checksum", "--check", "-", directory,
                                      stdin=manifest) == b"verified 1 file\n"


def test_check_accepts_the_default_manifest(shared_cluster, directory):
    for name in "plain", ".\\windows":
        shared_cluster.write_file(f"{directory}/{name}", name.encode())
    manifest = shared_cluster.run_command("checksum", "-r", directory)
    arguments = "checksum", "--check", "-", directory

    assert shared_cluster.run_command(*arguments, stdin=manifest) == b"verified 2 files\n"
    shared_cluster.run_command("append", "-", f"{directory}/plain", stdin=b"1")
    assert "crc32c digest differs" in shared_cluster.get_error(*arguments, stdin=manifest)


def test_check_accepts_a_bagit_manifest(shared_cluster, directory):
    manifest = "# delivery\r"
    for name in "50% mix", "notes":
        shared_cluster.write_file(f"{directory}/{name}", b"")
        manifest += f"{hashlib.md5().hexdigest()}\t\t{name.replace('%', '%25')}\r"

    assert shared_cluster.run_command("checksum", "--check", "-", directory,
                                      stdin=manifest.encode()) == b"verified 2 files\n"


def test_check_reads_the_data_and_names_each_failure(shared_cluster, directory, source):
    manifest = shared_cluster.run_command("checksum", "-r", "--algorithm=sha256", directory)
    shared_cluster.run_command("rm", f"{directory}/inner/b c")
    shared_cluster.run_command("put", "--overwrite", "-", f"{directory}/a", stdin=b"2")
    shared_cluster.run_command("attributes", f"{directory}/a", "--set",
                               f"digest.sha256=1 {hashlib.sha256(b'1').hexdigest()}")
    result = shared_cluster.try_command("checksum", "--json", "--check", "-", directory,
                                        stdin=manifest)
    assert result.returncode == 1
    errors = json.loads(result.stdout)["errors"]
    assert sorted(error.split(":")[0] for error in errors) == ["a", "inner/b c"]
