"""Replicas below feature level 3."""

import os
import time

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import KIB, MIB
from test_replica_origin import CONTENT, write_sealed_file
from test_upgrade import get_release_binary

# Not strict, because a stall can change how a file is divided into chunks.
pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=False)]

SALVAGE_TIMEOUT_SECONDS = 20


def test_truncated_replica_at_level_2_is_salvaged(cluster):
    path, *other_paths = write_sealed_file(cluster, CONTENT, get_release_binary("0.2.0"))
    for other_path in other_paths:
        other_path.unlink()
    os.truncate(path, MIB)
    # The disk gets a new id, under which the masters list no replica.
    (path.parents[1] / "identity").write_bytes(bytes(100))
    cluster.start_nodes()

    deadline = time.monotonic() + SALVAGE_TIMEOUT_SECONDS
    while cluster.try_command("cat", "/file", "--length", 512 * KIB,
                              "--timeout=3s").stdout != CONTENT[:512 * KIB]:
        check_promise(time.monotonic() < deadline, "the intact prefix is not readable")
        time.sleep(1)
