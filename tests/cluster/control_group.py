"""Limits on the CPU time and disk bandwidth of processes, with cgroup v1 or v2."""

import contextlib
import os
import uuid
from pathlib import Path

CGROUP_ROOT = Path("/sys/fs/cgroup")
IS_VERSION_2 = (CGROUP_ROOT / "cgroup.controllers").exists()


def can_create_groups():
    if not IS_VERSION_2:
        return all(os.access(CGROUP_ROOT / name, os.W_OK) for name in ["cpu", "blkio"])
    enabled_controllers = (CGROUP_ROOT / "cgroup.subtree_control").read_text().split()
    return os.access(CGROUP_ROOT, os.W_OK) and {"cpu", "io"} <= set(enabled_controllers)


class ControlGroups:
    """Creates one group for each limit. Call remove_groups() after the processes have ended."""

    def __init__(self):
        self.directories = []

    def create_group(self, controller, pids, values):
        parent = CGROUP_ROOT if IS_VERSION_2 else CGROUP_ROOT / controller
        directory = parent / f"rackfs-test-{uuid.uuid4().hex}"
        directory.mkdir()
        self.directories.append(directory)
        for name, value in [*values.items(), *(("cgroup.procs", pid) for pid in pids)]:
            (directory / name).write_text(str(value))

    def limit_cpu(self, pids, core_fraction, cores, period_microseconds=20_000):
        """Confines the processes to `cores` and to one quota, which a high weight guarantees."""
        for pid in pids:
            for thread in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), cores)
        quota = round(core_fraction * period_microseconds)
        self.create_group("cpu", pids, {
            "cpu.max": f"{quota} {period_microseconds}", "cpu.weight": 10_000
        } if IS_VERSION_2 else {
            "cpu.cfs_period_us": period_microseconds, "cpu.cfs_quota_us": quota,
            "cpu.shares": 100_000})

    def limit_disk(self, pid, directory, bytes_per_second):
        """Limits reads and writes of the block device that holds `directory`."""
        device_number = os.stat(directory).st_dev
        device = f"{os.major(device_number)}:{os.minor(device_number)}"
        self.create_group("blkio", [pid], {
            "io.max": f"{device} rbps={bytes_per_second} wbps={bytes_per_second}"
        } if IS_VERSION_2 else {
            f"blkio.throttle.{direction}_bps_device": f"{device} {bytes_per_second}"
            for direction in ["read", "write"]})

    def remove_groups(self):
        for directory in self.directories:
            directory.rmdir()
