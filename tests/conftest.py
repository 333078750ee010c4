"""Skips and counts the tests marked `root` for other users, and isolates timed tests."""

import ctypes
import os
import subprocess

import pytest

ROOT_SKIP_REASON = "needs root"
CLONE_NEWNET = 0x40000000


def pytest_collection_modifyitems(items):
    for item in items:
        if item.get_closest_marker("root"):
            item.add_marker(pytest.mark.skipif(os.geteuid() != 0, reason=ROOT_SKIP_REASON),
                            append=False)


def pytest_terminal_summary(terminalreporter):
    skipped_count = sum(ROOT_SKIP_REASON in report.longreprtext
                        for report in terminalreporter.stats.get("skipped", []))
    if skipped_count > 0:
        terminalreporter.write_sep(
            "!", f"root-only fault tests skipped: {skipped_count}; run as root to include them",
            yellow=True, bold=True)


def pytest_addoption(parser):
    parser.addoption("--isolate-workers", action="store_true",
                     help="give each xdist worker its own cores and, as root, network namespace")


def pytest_configure(config):
    if not config.getoption("--isolate-workers") or not hasattr(config, "workerinput"):
        return
    worker_index = int(config.workerinput["workerid"].removeprefix("gw"))
    cores = sorted(os.sched_getaffinity(0))
    core_count = len(cores) // config.workerinput["workercount"]
    os.sched_setaffinity(0, cores[worker_index * core_count:][:core_count])
    if os.geteuid() == 0:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
