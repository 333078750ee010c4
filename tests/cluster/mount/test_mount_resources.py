"""The memory of a mount, and its use below other file systems."""

import contextlib
import mmap
import os
import shutil
import sys
from pathlib import Path

import pytest

from local_cluster import KIB, MIB, generate_bytes
from mounts import open_descriptor, run_mount_process, run_program


@pytest.mark.root
def test_program_runs_through_an_overlay(mount, tmp_path):
    shutil.copy("/bin/echo", mount)
    for name in ("empty", "overlay"):
        (tmp_path / name).mkdir()
    script = f"mount -t overlay overlay -o lowerdir=empty:{mount} overlay && overlay/echo text"
    assert run_program("unshare", "--mount", "sh", "-c", script, cwd=tmp_path) == b"text\n"


@pytest.mark.root
def test_overlay_copies_files_up(mount, tmp_path):
    content = generate_bytes(MIB + 1)
    for name in ("appended", "changed", "renamed"):
        (mount / name).write_bytes(content)
    script = f"""mkdir layers overlay; mount -t tmpfs tmpfs layers; mkdir layers/upper layers/work
        mount -t overlay -o lowerdir={mount},upperdir=layers/upper,workdir=layers/work x overlay
        cd overlay; printf x >>appended; chmod 600 changed; mv renamed moved
        cd ../layers/upper; cat appended changed moved"""
    output = run_program("unshare", "--mount", "sh", "-ec", script, cwd=tmp_path)
    assert output == content + b"x" + content + content


@pytest.mark.root
def test_overlay_repeats_a_nonblocking_read(mount, tmp_path):
    (mount / "file").write_bytes(b"content")
    for name in ("empty", "overlay"):
        (tmp_path / name).mkdir()
    program = ("import os; descriptor = os.open('overlay/file', os.O_NONBLOCK); "
               "os.write(1, os.pread(descriptor, 7, 0) + os.pread(descriptor, 7, 0))")
    script = (f"mount -t overlay overlay -o lowerdir=empty:{mount} overlay && "
              f'{sys.executable} -c "{program}"')
    assert run_program("unshare", "--mount", "sh", "-c", script, cwd=tmp_path) == b"content" * 2


@pytest.mark.root
@pytest.mark.parametrize("xino", ["on", "off"])
def test_overlay_outside_mountinfo_repeats_a_nonblocking_read(mount, tmp_path, xino):
    (mount / "root").mkdir()
    (mount / "root/file").write_bytes(b"content")
    for name in ("empty", "overlay"):
        (tmp_path / name).mkdir()
    program = ("import os; os.chroot('overlay/root'); "
               "descriptor = os.open('/file', os.O_NONBLOCK); "
               "os.write(1, os.pread(descriptor, 7, 0) + os.pread(descriptor, 7, 0))")
    script = (f"mount -t overlay overlay -o xino={xino},lowerdir=empty:{mount} overlay && "
              f'{sys.executable} -c "{program}"')
    assert run_program("unshare", "--mount", "sh", "-c", script, cwd=tmp_path) == b"content" * 2


def test_mount_follows_the_rename_of_its_parent(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/file", b"first,")
    (tmp_path / "old").mkdir()
    with run_mount_process(shared_cluster, tmp_path / "old/mount", "--path", directory):
        assert (tmp_path / "old/mount/file").read_bytes() == b"first,"
        (tmp_path / "old").rename(tmp_path / "new name")
        try:
            shared_cluster.run_command("append", "-", f"{directory}/file", stdin=b"second")
            assert (tmp_path / "new name/mount/file").read_bytes() == b"first,second"
        finally:
            (tmp_path / "new name").rename(tmp_path / "old")


@pytest.mark.timed
def test_idle_descriptors_hold_no_read_ahead(shared_cluster, directory, tmp_path):
    content = generate_bytes(4 * MIB)
    shared_cluster.write_file(f"{directory}/file", content)
    with (run_mount_process(shared_cluster, tmp_path / "mount", "--path", directory) as process,
          contextlib.ExitStack() as stack):
        for _ in range(300):
            descriptor = stack.enter_context(open_descriptor(tmp_path / "mount/file", os.O_RDONLY))
            for offset in (0, 256 * KIB):
                assert os.read(descriptor, 256 * KIB) == content[offset:offset + 256 * KIB]
        resident_page_count = int(Path(f"/proc/{process.pid}/statm").read_text().split()[1])
        assert resident_page_count * mmap.PAGESIZE < 512 * MIB
