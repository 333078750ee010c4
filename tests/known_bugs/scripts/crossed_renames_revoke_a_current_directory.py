#!/usr/bin/env python3
"""Two mounts that rename different directories revoke a current directory, without a fault (F6).

Each mount moves the directory that a program on the other mount holds. Each rename keeps the
kernel's locks while it waits for the other mount. `control` runs the renames one after the other.
"""

import contextlib
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from mirror_harness import IS_CONTROL, run_reproduction, start_sites, wait_until

ROUND_COUNT = 20


def count_violations():
    with start_sites(1) as (scratch_directory, site), contextlib.ExitStack() as stack:
        for path in ("a/job0", "a/job1", "b"):
            site.run_command("mkdir", "-p", f"/video/{path}")
        mounts = [scratch_directory / f"mount{index}" for index in range(2)]
        descriptors = []
        for index, mount in enumerate(mounts):
            mount.mkdir()
            site.start_command("mount", mount, "--path", "/video")
            wait_until(mount.is_mount, "the mount")
            stack.callback(subprocess.run, ["fusermount3", "-uz", mount])
            descriptors.append(os.open(mount / f"a/job{1 - index}", os.O_PATH))
            stack.callback(os.close, descriptors[-1])

        def move_directory(index, round_index):
            source, destination = ("ab", "ba")[round_index % 2]
            mount = mounts[index]
            os.rename(mount / source / f"job{index}", mount / destination / f"job{index}")

        with ThreadPoolExecutor(1 if IS_CONTROL else 2) as pool:
            for round_index in range(ROUND_COUNT):
                list(pool.map(move_directory, range(2), [round_index] * 2))
                for descriptor in descriptors:
                    try:
                        os.close(os.open("log", os.O_WRONLY | os.O_CREAT, dir_fd=descriptor))
                    except OSError as error:
                        print(f"round_index={round_index} error={error}")
                        return 1
        return 0


run_reproduction(count_violations)
