"""Limits of the attributes of directories."""

import stat

import pytest

from broken_promise import BrokenPromiseError, check_promise

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_get_preserves_the_default_mode_of_mkdir(shared_cluster, directory, mount, tmp_path):
    (mount / "tree").mkdir(0o755)
    download = shared_cluster.start_command("get", "-r", f"{directory}/tree", tmp_path, umask=0o002)
    assert download.wait() == 0
    mode = stat.S_IMODE((tmp_path / "tree").stat().st_mode)
    check_promise(mode == 0o755, f"the downloaded directory has mode {mode:o}")
