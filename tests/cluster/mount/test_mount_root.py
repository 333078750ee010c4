"""A mount whose `--path` is removed and created again."""

import os

import pytest

from local_cluster import wait_until
from mounts import run_mount


@pytest.mark.parametrize("options", [(), ("--read-only",)])
def test_mount_follows_a_prefix_that_an_s3_delete_has_emptied(shared_cluster, gateway, directory,
                                                              tmp_path, options):
    prefix = f"{directory}/prefix"
    assert gateway.send_request("PUT", f"{prefix}/child/old", b"old")[0] == 200
    with run_mount(shared_cluster, tmp_path / "mount", "--path", prefix, *options) as mount_point:
        assert (mount_point / "child/old").read_bytes() == b"old"

        assert gateway.send_request("DELETE", f"{prefix}/child/old")[0] == 204
        assert shared_cluster.list_names(directory) == []
        assert gateway.send_request("PUT", f"{prefix}/child/new", b"new")[0] == 200

        wait_until(lambda: os.path.exists(mount_point / "child/new"), 30)
        assert (mount_point / "child/new").read_bytes() == b"new"
        assert os.listdir(mount_point) == ["child"]
        # The mount also follows renames in the new directory.
        shared_cluster.run_command("mv", f"{prefix}/child", f"{prefix}/moved")
        assert not (mount_point / "child").exists()
        assert os.listdir(mount_point / "moved") == ["new"]
