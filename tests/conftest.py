"""Skips the tests marked `root` for other users, and reports how many were skipped."""

import os

import pytest

ROOT_SKIP_REASON = "needs root"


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
