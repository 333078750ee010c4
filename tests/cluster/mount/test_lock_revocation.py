"""The revocation of locks (docs/mount.md)."""

import contextlib
import fcntl
import time

import pytest

from local_cluster import BINARY, CommandLine, wait_until
from mounts import run_mount
from test_older_levels import start_upgraded_cluster
from test_upgrade import get_release_binary

TIMEOUT_SECONDS = 5


def try_exclusive_lock(file):
    with contextlib.suppress(BlockingIOError):
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    return False


def test_wait_for_another_lock_does_not_revoke_a_reader(add_team, tmp_path):
    (owner_name, owner), (reader_name, reader) = add_team(), add_team()
    owner.run_command("team", "grant", owner_name, reader_name, "read")
    path = f"{owner_name}/file"
    owner.write_file(f"/{path}", b"content")
    with (run_mount(owner, tmp_path / "owner", f"--timeout={TIMEOUT_SECONDS}s") as owner_mount,
          run_mount(reader, tmp_path / "reader") as reader_mount,
          open(owner_mount / path, "rb") as first_holder,
          open(reader_mount / path, "rb") as second_holder,
          open(owner_mount / path, "r+b") as writer):
        fcntl.flock(first_holder, fcntl.LOCK_SH)
        deadline = time.monotonic() + TIMEOUT_SECONDS + 1
        while time.monotonic() < deadline:
            assert not try_exclusive_lock(writer)
            time.sleep(0.1)
        fcntl.flock(second_holder, fcntl.LOCK_SH)
        fcntl.flock(first_holder, fcntl.LOCK_UN)
        is_revoked = try_exclusive_lock(writer)
        fcntl.flock(second_holder, fcntl.LOCK_UN)
    assert not is_revoked


@pytest.mark.upgrade
def test_reader_is_revoked_after_a_return_to_masters_of_0_2_0(cluster, tmp_path):
    start_upgraded_cluster(cluster, "0.2.0")
    for name in "owner", "reader":
        cluster.run_command("team", "add", name, "--client-config", tmp_path / f"{name}.toml")
    cluster.run_command("team", "grant", "owner", "reader", "read")
    cluster.write_file("/owner/file", b"content")
    owner, reader = CommandLine(tmp_path / "owner.toml"), CommandLine(tmp_path / "reader.toml")
    with run_mount(owner, tmp_path / "owner", f"--timeout={TIMEOUT_SECONDS}s") as owner_mount:
        path = owner_mount / "owner/file"
        with open(path, "r+b") as holder, open(path, "r+b") as writer:
            assert try_exclusive_lock(holder) and not try_exclusive_lock(writer)
            fcntl.flock(holder, fcntl.LOCK_UN)
        cluster.stop_nodes()
        cluster.program = [get_release_binary("0.2.0")]
        cluster.start_nodes()
        cluster.program = [BINARY]

        with (run_mount(reader, tmp_path / "reader") as reader_mount,
              open(reader_mount / "owner/file", "rb") as holder, open(path, "r+b") as writer):
            fcntl.flock(holder, fcntl.LOCK_SH)
            wait_until(lambda: try_exclusive_lock(writer), 6 * TIMEOUT_SECONDS)
