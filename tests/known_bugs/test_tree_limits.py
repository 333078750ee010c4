"""Changes that a tree copy does not detect, or reports falsely."""

import os
import subprocess

import pytest

from broken_promise import BrokenPromiseError, check_promise
from test_tree_interference import NAMES, store_tree

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=False)]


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
