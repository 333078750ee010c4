"""No interface treats a stored symbolic link as an empty file."""

import os

import pytest


@pytest.fixture
def link(shared_cluster, directory, tmp_path):
    tree = tmp_path / "tree"
    tree.mkdir()
    (tree / "file").write_bytes(b"content")
    (tree / "link").symlink_to("file")
    shared_cluster.run_command("put", "-r", tree, f"{directory}/tree")
    return f"{directory}/tree/link"


def test_commands_refuse_the_content_of_a_link(shared_cluster, directory, link, tmp_path):
    for arguments in [("append", "-", link), ("append", "--record", "-", link),
                      ("write", "-", link, "--offset=0"), ("truncate", link, "--size=1"),
                      ("concat", f"{directory}/tree/file", link, f"{directory}/joined"),
                      ("cat", link), ("checksum", link)]:
        assert "symbolic link" in shared_cluster.get_error(*arguments, stdin=b"x"), arguments

    shared_cluster.run_command("get", "-r", f"{directory}/tree", tmp_path / "copy")
    assert os.readlink(tmp_path / "copy" / "link") == "file"


def test_gateway_refuses_to_read_or_copy_a_link(gateway, bucket, link):
    assert gateway.send_request("GET", link) == (409, b"KeyConflict")
    assert gateway.send_request("HEAD", link)[0] == 409
    assert gateway.send_request(
        "PUT", f"/{bucket}/copy", b"", {"x-amz-copy-source": link}) == (409, b"KeyConflict")
    assert gateway.send_request("PUT", link, b"object")[0] == 200
    assert gateway.send_request("GET", link) == (200, b"object")


def test_bytes_inside_a_link_are_reported_and_recoverable(shared_cluster, directory, tmp_path):
    path = f"{directory}/link"
    shared_cluster.write_file(path, b"appended")
    shared_cluster.run_command("attributes", path, "--set", "posix.symlink=file")

    assert "rackfs concat" in shared_cluster.get_error("get", path, tmp_path / "link")
    shared_cluster.run_command("concat", path, f"{directory}/recovered")
    assert shared_cluster.read_file(f"{directory}/recovered") == b"appended"
