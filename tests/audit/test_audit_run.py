"""A short audit beside `sync`: a power cut with replaced disks, then a rack loss with bit flips."""

import subprocess
from pathlib import Path

import pytest

# The small layout has neither zones nor the cold class. These two episodes need no decoding, and
# make no server slow.
OMITTED_LINES = ("cold_stripes", "zone_outage", "restore", "one copy", "conversions", "decoded",
                 "deleted replicas", "slow_server")


@pytest.mark.root
@pytest.mark.timed
def test_every_guarantee_holds_under_faults(tmp_path):
    process = subprocess.run(
        [Path(__file__).with_name("run.py"), "--layout", "small", "--duration", "60s",
         "--output", tmp_path],
        capture_output=True, text=True, timeout=900)
    assert process.returncode == 0, process.stdout + process.stderr
    for line in process.stdout.splitlines():
        if not any(text in line for text in OMITTED_LINES):
            assert "not run" not in line, process.stdout
