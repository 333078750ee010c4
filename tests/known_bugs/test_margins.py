"""Seeds in which the simulator's check of the margins fails. Most changes alter their schedules."""

import subprocess
from pathlib import Path

import pytest

from broken_promise import BrokenPromiseError
from local_cluster import BINARY

pytestmark = pytest.mark.known_bug

SIMULATOR_BINARY = Path(BINARY).with_name("rackfs_simulate")
KNOWN_VIOLATIONS = ("the masters have lowered a margin", "redundancy is not restored")


@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
@pytest.mark.parametrize("variant, seed", [
    ("cold", 1200167), ("cold", 1200218), ("cold", 1200344), ("cold", 1200367),
    ("parity", 1201245)])
def test_simulated_faults_keep_every_margin(variant, seed):
    result = subprocess.run(
        [SIMULATOR_BINARY, f"--variant={variant}", "--check-margins", f"--seed={seed}"],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=900, check=False)
    if result.returncode == 1 and any(text in result.stdout for text in KNOWN_VIOLATIONS):
        raise BrokenPromiseError(result.stdout[-2000:])
    assert result.returncode == 0, result.stdout[-2000:]
