"""Sources and patterns with which `--delete` would remove other files than its user expects."""

import pytest

from test_tree_updates import TreePair


@pytest.fixture(params=["put", "get"])
def trees(request, shared_cluster, directory, tmp_path):
    return TreePair(request.param, shared_cluster, directory, tmp_path)


def test_source_with_only_directories_deletes_nothing(trees):
    trees.write_source({"lost+found": None})
    trees.write_destination({"file": b"1"})

    assert "has only directories" in trees.get_error("--delete")
    assert trees.read_destination() == {"file": b"1"}


def test_unrelated_source_deletes_only_after_a_copy_without_the_option(trees):
    source_files = {f"photo{index}": b"1" for index in range(11)} | {"README": b"same"}
    destination_files = {f"reel{index}": b"2" for index in range(10)} | {"README": b"same"}
    trees.write_source(source_files)
    trees.write_destination(destination_files)

    assert "has only 1 of the 12 files" in trees.get_error("--delete")
    assert trees.read_destination() == destination_files
    for options in (), ("--delete",):
        trees.cluster.run_command(*trees.get_arguments(*options))
    assert trees.read_destination() == source_files


def test_empty_source_deletes_no_directory(trees):
    trees.write_destination({"inbox": None})

    assert "is empty" in trees.get_error("--delete")
    assert trees.read_destination() == {"inbox": None}


def test_pattern_that_cannot_match_deletes_nothing(trees, directory):
    trees.write_source({"file": b"1"})
    trees.write_destination({"1.exr": b"only copy"})

    for pattern in (f"{directory}/1.exr", "*.{exr,dpx}"):
        result = trees.cluster.try_command(*trees.get_arguments("--delete", f"--exclude={pattern}"))
        assert result.returncode != 0 and b"exclusion pattern" in result.stderr
    assert trees.read_destination() == {"1.exr": b"only copy"}
