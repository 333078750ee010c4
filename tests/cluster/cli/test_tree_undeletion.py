"""`undelete -r` of a tree whose entries were deleted one by one."""

import shutil
import stat
import time
from datetime import datetime, timezone

import pytest


def store_files(client, root, contents):
    for name, content in contents.items():
        client.run_command("put", "-p", "--overwrite", "-", f"{root}/{name}", stdin=content)


def describe_tree(root):
    return {path.relative_to(root): (path.lstat().st_mode, path.lstat().st_ino,
                                     path.is_file() and path.read_bytes())
            for path in [root, *root.rglob("*")]}


def test_tree_that_a_mount_removed_is_restored(shared_cluster, directory, mount):
    tree = mount / "tree"
    (tree / "private/empty").mkdir(parents=True)
    (tree / "private").chmod(0o700)
    (tree / "private/file").write_bytes(b"content")
    (tree / "link").symlink_to("private/file")
    # More than one page of the trash listing.
    for index in range(1001):
        (tree / str(index)).mkdir()
    expected_tree = describe_tree(tree)
    shutil.rmtree(tree)

    output = shared_cluster.run_command("undelete", "-r", f"{directory}/tree/")

    assert output == b"Restored 1006 items\n"
    assert describe_tree(tree) == expected_tree
    assert shared_cluster.get_report("trash", "list", directory) == []


def test_undeletion_of_an_emptied_directory_names_the_option(shared_cluster, directory, mount):
    (mount / "tree").mkdir(0o700)
    (mount / "tree/file").write_bytes(b"content")
    shutil.rmtree(mount / "tree")

    # The second command finds the directory that the first has restored.
    for _ in range(2):
        assert "undelete -r" in shared_cluster.get_error("undelete", f"{directory}/tree")
    shared_cluster.run_command("undelete", "-r", f"{directory}/tree")

    assert (mount / "tree/file").read_bytes() == b"content"
    assert stat.S_IMODE((mount / "tree").stat().st_mode) == 0o700


def test_newest_versions_of_deleted_objects_are_restored(shared_cluster, directory, s3, bucket):
    keys = ["tree/a", "tree/inner/b", "tree2/c"]
    for content in b"old", b"new":
        for key in keys:
            s3.put_object(Bucket=bucket, Key=key, Body=content)
    s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in keys]})

    assert "undelete -r" in shared_cluster.get_error("undelete", f"{directory}/tree")
    shared_cluster.run_command("undelete", "-r", f"{directory}/tree")

    assert [shared_cluster.read_file(f"{directory}/{key}") for key in keys[:2]] == [b"new"] * 2
    assert shared_cluster.list_names(directory) == ["tree"]


def test_deleted_after_skips_earlier_deletions(shared_cluster, directory):
    store_files(shared_cluster, directory, {"early": b"1", "late": b"2"})
    shared_cluster.run_command("rm", f"{directory}/early")
    time.sleep(0.5)
    option = f"--deleted-after={datetime.now(timezone.utc).isoformat()}"
    time.sleep(0.5)
    shared_cluster.run_command("rm", f"{directory}/late")

    shared_cluster.run_command("undelete", "-r", option, directory)

    assert shared_cluster.list_names(directory) == ["late"]
    assert "trash list" in shared_cluster.get_error("undelete", "-r", option, directory)
    assert "requires -r" in shared_cluster.get_error("undelete", option, directory)
    assert "invalid date" in shared_cluster.get_error("undelete", "-r", "--deleted-after=1", "/")
    assert "--id" in shared_cluster.get_error("undelete", "-r", "--id=1", directory)


def test_existing_path_is_kept_and_reported(shared_cluster, directory):
    tree = f"{directory}/tree"
    store_files(shared_cluster, tree, {"inner/a": b"deleted", "b": b"deleted"})
    for name in "inner/a", "b":
        shared_cluster.run_command("rm", f"{tree}/{name}")
    store_files(shared_cluster, tree, {"inner/a": b"recreated"})

    assert f"path={tree}/inner/a" in shared_cluster.get_error("undelete", "-r", tree)
    shared_cluster.run_command("undelete", "-r", tree, "--to", f"{directory}/copy")

    assert shared_cluster.read_file(f"{tree}/inner/a") == b"recreated"
    assert shared_cluster.read_file(f"{tree}/b") == b"deleted"
    assert shared_cluster.read_file(f"{directory}/copy/inner/a") == b"deleted"


def test_directory_with_content_takes_precedence_over_old_versions(shared_cluster, directory):
    for content in b"old", b"new":
        store_files(shared_cluster, directory, {"kept": content, "removed": content})
    shared_cluster.run_command("rm", f"{directory}/removed")
    shared_cluster.run_command("rm", "-r", directory)

    shared_cluster.run_command("undelete", "-r", directory)

    for name in "kept", "removed":
        assert shared_cluster.read_file(f"{directory}/{name}") == b"new"


def test_earlier_tree_does_not_hide_a_later_one(shared_cluster, directory, s3, bucket):
    store_files(shared_cluster, directory, {"tree/file": b"old"})
    shared_cluster.run_command("rm", "-r", f"{directory}/tree")
    store_files(shared_cluster, directory, {"tree/file": b"new"})
    s3.delete_object(Bucket=bucket, Key="tree/file")

    assert f"path={directory}/tree\n" in shared_cluster.get_error("undelete", "-r", directory)

    assert shared_cluster.read_file(f"{directory}/tree/file") == b"new"


def test_repetition_continues_after_a_refusal(shared_cluster, add_team):
    team, client = add_team()
    store_files(client, f"/{team}", {"a": bytes(600), "b": bytes(600)})
    for name in "ab":
        client.run_command("rm", f"/{team}/{name}")
    shared_cluster.run_command("team", "quota", team, "--bytes=1000")

    assert "restored_count=1" in client.get_error("undelete", "-r", f"/{team}")
    shared_cluster.run_command("team", "quota", team, "--bytes=0")
    client.run_command("undelete", "-r", "/")

    assert client.list_names(f"/{team}") == ["a", "b"]


@pytest.mark.parametrize("has_later_deletion", [False, True])
def test_overwritten_version_stays_in_the_trash_with_its_directory(shared_cluster, directory,
                                                                   has_later_deletion):
    tree = f"{directory}/tree"
    for content in b"overwritten", b"last":
        store_files(shared_cluster, tree, {"file": content})
    shared_cluster.run_command("rm", "-r", tree)
    shared_cluster.run_command("mkdir", tree)
    if has_later_deletion:
        store_files(shared_cluster, tree, {"lock": b""})
        shared_cluster.run_command("rm", f"{tree}/lock")

    assert shared_cluster.try_command("undelete", "-r", tree).returncode == 1

    assert shared_cluster.list_names(tree) == (["lock"] if has_later_deletion else [])


def test_later_empty_directory_does_not_hide_the_files(shared_cluster, directory):
    tree = f"{directory}/tree"
    store_files(shared_cluster, tree, {"file": b"content"})
    shared_cluster.run_command("rm", "-r", tree)
    shared_cluster.run_command("mkdir", tree)
    shared_cluster.run_command("rm", "-r", tree)

    shared_cluster.run_command("undelete", "-r", tree)

    assert shared_cluster.read_file(f"{tree}/file") == b"content"


def test_files_below_a_later_file_are_conflicts(shared_cluster, directory, s3, bucket):
    for key in "tree/report/1", "tree/report":
        s3.put_object(Bucket=bucket, Key=key, Body=key.encode())
        s3.delete_object(Bucket=bucket, Key=key)

    error = shared_cluster.get_error("undelete", "-r", f"{directory}/tree")

    assert f"path={directory}/tree/report/1\n" in error
    assert shared_cluster.read_file(f"{directory}/tree/report") == b"tree/report"
