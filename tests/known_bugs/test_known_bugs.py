"""Expected failures that are scripts: `make test-known-bug-scripts`.

A script starts its own cluster. It exits with 1 while its bug exists, with 0 if the promise holds,
and with 2 after its own error, which fails the test. The argument `control` omits its trigger.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from broken_promise import BrokenPromiseError
from local_cluster import BINARY, REPOSITORY

SCRIPT_DIRECTORY = Path(__file__).parent / "scripts"
TIMEOUT_SECONDS = 600

# These show their bug in every run.
DETERMINISTIC_SCRIPTS = [
    "legacy_chunk_hides_its_intact_blocks.py",
    "mirror_copies_every_snapshot_in_full.py",
]

# These depend on a race or on the speed of the machine, so they can pass.
TIMING_DEPENDENT_SCRIPTS = [
    "crossed_renames_revoke_a_current_directory.py",
    "lossy_links_slow_repair.py",
    "lossy_server_delays_uploads.py",
    "one_shared_read_confines_a_file_to_cache_servers.py",
    "popular_file_is_paced_at_uplink_share.py",
    "purge_in_a_full_cluster_removes_parity_for_ever.py",
    "status_counts_on_a_blocked_server.py",
    "purge_enlarges_a_stripe_on_shared_hosts.py",
    "repair_exceeds_link_cap.py",
    "shared_hosts_never_reduce_a_stripe_of_0_4_0.py few_hosts",
    "stripe_with_three_lost_members_protects_no_other.py",
    "uploads_starve_repair.py",
]


def mark_scripts(commands, is_strict):
    mark = pytest.mark.xfail(raises=BrokenPromiseError, strict=is_strict)
    return [pytest.param(command, marks=mark, id=command.replace(".py", "").replace(" ", "-"))
            for command in commands]


@pytest.mark.root
@pytest.mark.known_bug
@pytest.mark.parametrize("command", mark_scripts(DETERMINISTIC_SCRIPTS, is_strict=True)
                         + mark_scripts(TIMING_DEPENDENT_SCRIPTS, is_strict=False))
def test_promise_holds(command, tmp_path):
    script, *arguments = command.split()
    environment = {**os.environ, "RACKFS_BINARY": str(BINARY), "PYTHONDONTWRITEBYTECODE": "1"}
    with open(tmp_path / "output", "w+", errors="replace") as output_file:
        status = subprocess.call(
            ["timeout", "--kill-after=20", str(TIMEOUT_SECONDS), "unshare", "--net", "--mount",
             "sh", "-c", 'ip link set lo up && exec "$@"', "sh",
             sys.executable, SCRIPT_DIRECTORY / script, *arguments],
            cwd=REPOSITORY, env=environment, stdin=subprocess.DEVNULL, stdout=output_file,
            stderr=subprocess.STDOUT)
        output_file.seek(0)
        output = output_file.read()
    # Python itself exits with 1 after an uncaught exception.
    if status == 1 and "Traceback (most recent call last)" not in output:
        raise BrokenPromiseError(output)
    assert status == 0, output
