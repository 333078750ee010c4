"""A short audit: a cluster power cut with replaced disks, then a rack loss with bit flips."""

import subprocess
from pathlib import Path

import pytest


@pytest.mark.root
@pytest.mark.timed
def test_every_guarantee_holds_under_faults(tmp_path):
    process = subprocess.run(
        [Path(__file__).with_name("run.py"), "--duration", "60s", "--output", tmp_path],
        capture_output=True, text=True, timeout=900)
    assert process.returncode == 0, process.stdout + process.stderr
    assert "not run" not in process.stdout, process.stdout
