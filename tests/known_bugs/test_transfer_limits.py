"""Changes of their destination that `get` and `put` do not detect."""

import mmap
import os
import select
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import COMMAND_TIMEOUT_SECONDS, MIB
from mounts import open_descriptor
from test_upload_input import block_page_faults, resume_upload_from_another_image
from traced_commands import TracedCommands

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=True)]


def test_download_without_exchange_keeps_a_newer_file(shared_cluster, directory, tmp_path):
    shared_cluster.write_file(f"{directory}/file", b"downloaded")
    destination = tmp_path / "file"
    destination.write_bytes(b"original")
    (tmp_path / "newer").write_bytes(b"newer")

    with TracedCommands(shared_cluster, tmp_path / "trace") as commands:
        with commands.suspend_command("rename,renameat", 1, ["renameat2:error=EINVAL"], "get",
                                      "--overwrite", f"{directory}/file", destination) as download:
            (tmp_path / "newer").rename(destination)
        download.wait(COMMAND_TIMEOUT_SECONDS)

    check_promise(destination.read_bytes() == b"newer", "get replaced the newer local file")


@pytest.mark.root
def test_resumed_upload_detects_an_image_with_equal_times(shared_cluster, directory, tmp_path):
    result = resume_upload_from_another_image(shared_cluster, directory, tmp_path,
                                              "ext4_with_nanoseconds")
    check_promise(result.returncode != 0, "put stored parts of the files of two images")


@pytest.mark.root
@pytest.mark.skipif(not os.path.exists("/dev/userfaultfd"), reason="needs /dev/userfaultfd")
def test_upload_waits_for_a_direct_write(shared_cluster, directory, tmp_path):
    source = tmp_path / "file"
    source.write_bytes(b"1" * 8 * MIB)
    data = mmap.mmap(-1, 8 * MIB, mmap.MAP_PRIVATE)
    with (open_descriptor(source, os.O_WRONLY | os.O_DIRECT) as descriptor,
          ThreadPoolExecutor() as executor):
        os.fsync(descriptor)
        with block_page_faults(data, 4 * MIB) as faults:
            data[:4 * MIB] = b"2" * 4 * MIB
            write = executor.submit(os.write, descriptor, data)
            assert select.select([faults], [], [], COMMAND_TIMEOUT_SECONDS)[0]
            upload = shared_cluster.start_command("put", source, directory)
            with suppress(subprocess.TimeoutExpired):
                upload.wait(COMMAND_TIMEOUT_SECONDS)
        assert write.result() == len(data)

    check_promise(upload.wait() != 0 or shared_cluster.read_file(f"{directory}/file") == data[:],
                  "put overtook the direct write")
