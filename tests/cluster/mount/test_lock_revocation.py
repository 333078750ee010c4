"""The revocation of locks (docs/mount.md)."""

import contextlib
import fcntl
import time

from mounts import run_mount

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
