"""Two threads of one mount write the same offsets of a growing file, opened under two names.

No other client writes, so no call may fail. The control omits the rename between the two opens.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from connectors_harness import IS_CONTROL, run_rackfs, run_scenario, start_cluster, start_mount

ROUND_COUNT = 20


def write_blocks(descriptor):
    """Returns whether a call has failed."""
    try:
        for _ in range(20):
            os.pwrite(descriptor, b"x" * 100, os.fstat(descriptor).st_size)
        os.fsync(descriptor)
    except OSError as error:
        print(error)
        return True
    return False


def count_failed_rounds(directory):
    failed_count = 0
    with start_cluster(directory / "cluster"), start_mount(directory / "mount"):
        for index in range(ROUND_COUNT):
            name = f"old{index}"
            descriptors = [os.open(directory / "mount" / name, os.O_WRONLY | os.O_CREAT)]
            if not IS_CONTROL:
                run_rackfs("mv", f"/{name}", f"/new{index}")
                name = f"new{index}"
            descriptors.append(os.open(directory / "mount" / name, os.O_WRONLY))
            with ThreadPoolExecutor() as executor:
                failed_count += any(list(executor.map(write_blocks, descriptors)))
    return failed_count


run_scenario(count_failed_rounds, "rounds with an error")
