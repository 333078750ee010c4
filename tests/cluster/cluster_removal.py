"""The teardown of every cluster fixture."""

import re
import shutil

CRASH_PATTERN = re.compile(
    r"Sanitizer|runtime error:|[Cc]heck failed|invariant violated|terminate called")
# Enough for the stacks of a sanitizer's report, which a restart moves out of the end of the log.
REPORT_LINE_COUNT = 120


def remove_cluster(cluster):
    """Stops `cluster`, deletes its data, and fails if one of its nodes has crashed."""
    cluster.stop_nodes()
    # pytest shows this output only for a failed test.
    print(cluster.format_logs())
    lines = cluster.format_logs(line_count=1000).splitlines()
    crash_indexes = [index for index, line in enumerate(lines) if CRASH_PATTERN.search(line)]
    shutil.rmtree(cluster.directory, ignore_errors=True)
    if crash_indexes:
        print(*lines[crash_indexes[0]:][:REPORT_LINE_COUNT], sep="\n")
    assert not crash_indexes, [lines[index] for index in crash_indexes]
