"""The mount runs in a PID namespace, as in a container, and cannot inspect its callers."""

import errno
import os
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import MIB, CommandLine
from mounts import get_errno, open_descriptor, run_abortable_mount, run_program
from test_mount_pages import send_range

pytestmark = pytest.mark.root

# Prints a mapping of its first argument from the offset in the second, with the madvise() advice
# in the third.
PRINTING_PROGRAM = """
import mmap, sys
with open(sys.argv[1], "rb") as file:
    mapping = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
mapping.madvise(getattr(mmap, sys.argv[3]))
sys.stdout.buffer.write(mapping[int(sys.argv[2]):])
"""


def run_isolated_mount(cluster, mount_point, directory):
    client = CommandLine(cluster.config_file)
    client.program[:0] = ["unshare", "--pid", "--fork", "--kill-child"]
    return run_abortable_mount(client, mount_point, "--path", directory)


@pytest.fixture
def isolated_mount(shared_cluster, directory, tmp_path):
    with run_isolated_mount(shared_cluster, tmp_path / "isolated", directory):
        yield tmp_path / "isolated"


@pytest.mark.parametrize("advice", ["MADV_NORMAL", "MADV_SEQUENTIAL"])
@pytest.mark.parametrize("size, offset", [(7, 0), (MIB, 0), (MIB + 7, MIB)])
def test_mapping_is_readable(isolated_mount, size, offset, advice):
    content = os.urandom(size)
    (isolated_mount / "file").write_bytes(content)
    assert run_program(sys.executable, "-c", PRINTING_PROGRAM, isolated_mount / "file", str(offset),
                       advice) == content[offset:]


def test_concurrent_programs_run(isolated_mount):
    """The failed read-ahead of one process spares the others theirs."""
    path = shutil.copy("/bin/bash", isolated_mount)
    with ThreadPoolExecutor(20) as executor:
        outputs = executor.map(lambda _: run_program(path, "-c", "echo text"), range(100))
        assert set(outputs) == {b"text\n"}


@pytest.mark.parametrize("size", [7, MIB])
def test_sendfile_with_a_fallback_reads_no_page(isolated_mount, size):
    (isolated_mount / "file").write_bytes(bytes(size))
    with open_descriptor(isolated_mount / "file", os.O_RDONLY) as descriptor:
        for offset in 0, 1, size - 1, 0:
            assert get_errno(send_range, descriptor, offset, size) == errno.EINVAL
            assert os.pread(descriptor, size, offset) == bytes(size - offset)
