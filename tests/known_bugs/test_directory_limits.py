"""Limits of the attributes of directories."""

import stat

import pytest

from broken_promise import BrokenPromiseError, check_promise
from mounts import run_mount
from s3_gateway import Gateway
from test_directory_attributes import collect_initial_metadata, collect_initial_modes
from test_older_levels import start_upgraded_cluster

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_directory_key_at_level_2_appears_with_its_metadata(cluster):
    start_upgraded_cluster(cluster, "0.2.0")
    with Gateway(cluster) as gateway:
        values = collect_initial_metadata(gateway, "bucket")
    assert "value" in values
    check_promise(None not in values, "HEAD returned an object without its metadata")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_directory_at_level_2_appears_with_its_mode(cluster, tmp_path):
    start_upgraded_cluster(cluster, "0.2.0")
    with (run_mount(cluster, tmp_path / "first", "--path", "/bucket") as first_mount,
          run_mount(cluster, tmp_path / "second", "--path", "/bucket") as second_mount):
        modes = collect_initial_modes(first_mount, second_mount)
    assert 0o700 in modes
    check_promise(modes == {0o700}, "another mount saw a new directory without its mode")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_get_preserves_the_default_mode_of_mkdir(shared_cluster, directory, mount, tmp_path):
    (mount / "tree").mkdir(0o755)
    download = shared_cluster.start_command("get", "-r", f"{directory}/tree", tmp_path, umask=0o002)
    assert download.wait() == 0
    mode = stat.S_IMODE((tmp_path / "tree").stat().st_mode)
    check_promise(mode == 0o755, f"the downloaded directory has mode {mode:o}")
