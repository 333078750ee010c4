"""The teardown of every cluster fixture."""

import re
import shutil

CRASH_PATTERN = re.compile(
    r"Sanitizer|runtime error:|[Cc]heck failed|invariant violated|terminate called")


def remove_cluster(cluster):
    """Stops `cluster`, deletes its data, and fails if one of its nodes has crashed."""
    cluster.stop_nodes()
    # pytest shows this output only for a failed test.
    print(cluster.format_logs())
    crashes = [line for line in cluster.format_logs(line_count=1000).splitlines()
               if CRASH_PATTERN.search(line)]
    shutil.rmtree(cluster.directory, ignore_errors=True)
    assert not crashes, crashes
