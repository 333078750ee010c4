"""Changes that a tree copy does not detect, or reports falsely."""

import os
import subprocess

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import wait_until
from mounts import pause_process
from test_tree_interference import (NAMES, count_files, create_tree, exchange_paths,
                                    start_slow_copy, store_tree, suspend_copy)

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=False)]


def test_tree_upload_does_not_recreate_a_removed_file(shared_cluster, directory, tmp_path):
    source = f"{create_tree(tmp_path / 'tree', b'a')}/."
    upload = start_slow_copy(shared_cluster, "put", "--overwrite", source, directory)
    with suspend_copy(upload, lambda: count_files(shared_cluster, directory)):
        shared_cluster.run_command("put", "-r", "--overwrite", source, directory)
        for name in NAMES:
            shared_cluster.run_command("rm", f"{directory}/inner/{name}")
    check_promise(count_files(shared_cluster, directory) == 0, "removed files have returned")


def test_tree_download_detects_two_exchanges(shared_cluster, directory, tmp_path):
    paths = f"{directory}/a", f"{directory}/b"
    store_tree(shared_cluster, paths[0], b"a")
    store_tree(shared_cluster, paths[1], b"b")
    download = start_slow_copy(shared_cluster, "get", paths[0], tmp_path)
    wait_until((tmp_path / "a/inner/0").exists)
    with pause_process(download):
        exchange_paths(shared_cluster, *paths)
    with suspend_copy(download, (tmp_path / "a/inner/2").exists):
        exchange_paths(shared_cluster, *paths)
    origins = {path.read_bytes()[:1] for path in tmp_path.glob("a/inner/*")}
    check_promise(download.returncode != 0 or len(origins) == 1, "get mixed two trees")


@pytest.mark.root
def test_tree_download_replaces_hard_links_on_overlayfs(shared_cluster, directory, tmp_path):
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
        result = shared_cluster.try_command("get", "-r", "-j1", "--overwrite",
                                            f"{directory}/inner/.", merged)
    finally:
        subprocess.run(["umount", merged], check=True)
    check_promise(result.returncode == 0, f"get failed: {result.stderr}")
