"""An expiry must extend thousands of sizes within its margin, which requests are too slow for."""

import contextlib
import os

from local_cluster import wait_until
from mounts import open_descriptor, pause_process, run_mount_process
from test_mount_expiry import CLUSTER_OPTIONS, has_extended_size

FILE_COUNT = 200


def count_read_calls(process):
    with open(f"/proc/{process.pid}/io") as counters:
        return next(int(line.split()[1]) for line in counters if line.startswith("syscr:"))


def test_expiry_extends_sizes_without_a_request_for_each(memory_cluster, tmp_path):
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    (tmp_path / "tree").mkdir()
    for index in range(FILE_COUNT):
        (tmp_path / f"tree/{index}").write_bytes(b"content")
    memory_cluster.run_command("put", "-r", tmp_path / "tree", "/")
    masters = memory_cluster.get_nodes(role="master")

    with (run_mount_process(memory_cluster, tmp_path / "mount") as process,
          contextlib.ExitStack() as stack):
        descriptors = [stack.enter_context(open_descriptor(path, os.O_RDONLY))
                       for path in (tmp_path / "mount/tree").iterdir()]
        for master in masters:
            stack.enter_context(pause_process(master))
        initial_count = count_read_calls(process)
        wait_until(lambda: all(map(has_extended_size, descriptors)))

        # The mount reads each request from /dev/fuse.
        assert count_read_calls(process) - initial_count < FILE_COUNT
