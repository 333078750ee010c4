"""The documented results of calls that Linux answers without a request (docs/mount.md)."""

import errno
import fcntl
import os

from mounts import get_errno, open_descriptor, pause_process, run_mount_process
from test_mount_coherence import append_bytes, get_kernel_size

EXCLUSIVE_LOCK = fcntl.LOCK_EX | fcntl.LOCK_NB


def test_flock_on_a_directory_excludes_only_its_own_mount(mount, other_mount):
    (mount / "directory").mkdir()
    with (open_descriptor(mount / "directory", os.O_RDONLY) as holder,
          open_descriptor(mount / "directory", os.O_RDONLY) as local_contender,
          open_descriptor(other_mount / "directory", os.O_RDONLY) as remote_contender):
        fcntl.flock(holder, EXCLUSIVE_LOCK)
        assert get_errno(fcntl.flock, local_contender, EXCLUSIVE_LOCK) == errno.EWOULDBLOCK
        fcntl.flock(remote_contender, EXCLUSIVE_LOCK)


def test_descriptor_link_keeps_the_old_name_but_opens_the_file(shared_cluster, directory, mount):
    shared_cluster.write_file(f"{directory}/old", b"content")
    with open_descriptor(mount / "old", os.O_RDONLY) as descriptor:
        shared_cluster.run_command("mv", f"{directory}/old", f"{directory}/new")
        link = f"/proc/self/fd/{descriptor}"
        assert os.readlink(link) == str(mount / "old")
        with open(link, "rb") as file:
            assert file.read() == b"content"


def test_stopped_mount_counts_unread_bytes_from_its_last_size(shared_cluster, directory, mount,
                                                              tmp_path):
    (mount / "file").write_bytes(b"first,")
    with (run_mount_process(shared_cluster, tmp_path / "paused", "--path", directory) as process,
          open_descriptor(tmp_path / "paused/file", os.O_RDONLY) as descriptor,
          pause_process(process)):
        append_bytes(mount / "file", b"second")
        assert get_kernel_size(descriptor) == len(b"first,")
