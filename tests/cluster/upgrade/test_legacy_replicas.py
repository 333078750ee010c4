"""Damaged replicas of chunks from before feature level 3, whose ids other clusters use too."""

import os

import pytest

from local_cluster import KIB, MIB, wait_until
from test_compaction import truncate_file_before_a_lost_header
from test_replica_origin import CONTENT, read_from_damaged_foreign_files, write_sealed_file
from test_upgrade import get_release_binary

pytestmark = pytest.mark.upgrade

TRUST_SETTING = "repair.trust_legacy_replicas"


def trust_legacy_replicas(cluster):
    cluster.stop_nodes()
    for path in cluster.directory.glob("config/master*.toml"):
        path.write_text(f"{TRUST_SETTING} = true\n{path.read_text()}")
    cluster.start_nodes()


def read_prefix(cluster, length):
    return cluster.try_command("cat", "/file", "--length", length, "--timeout=10s")


def test_range_read_refuses_a_damaged_legacy_file_of_another_cluster(cluster, second_cluster):
    assert read_from_damaged_foreign_files(
        cluster, second_cluster, get_release_binary("0.2.0")) == b""
    # The masters now list no good replica.
    wait_until(lambda: cluster.get_report("status")["chunks"]["lost"] > 0)

    result = read_prefix(cluster, 1000)

    assert result.stdout == b""
    assert TRUST_SETTING in result.stderr.decode()


def test_truncated_legacy_replica_is_salvaged_once_it_is_trusted(cluster):
    path, *other_paths = write_sealed_file(cluster, CONTENT, get_release_binary("0.2.0"))
    for other_path in other_paths:
        other_path.unlink()
    os.truncate(path, MIB)
    # The disk gets a new id, under which the masters list no replica.
    (path.parents[1] / "identity").write_bytes(bytes(100))
    cluster.start_nodes()
    assert read_prefix(cluster, 512 * KIB).stdout == b""

    trust_legacy_replicas(cluster)

    wait_until(lambda: read_prefix(cluster, 512 * KIB).stdout == CONTENT[:512 * KIB])


def test_truncated_file_leaves_a_trusted_legacy_chunk_with_a_lost_header(cluster):
    content = truncate_file_before_a_lost_header(cluster, get_release_binary("0.2.0"))
    assert TRUST_SETTING in read_prefix(cluster, len(content)).stderr.decode()

    trust_legacy_replicas(cluster)

    wait_until(lambda: not cluster.find_underreplicated_chunks(["/file"]))
    cluster.run_command("fsck", "--deep", "/file")
    assert cluster.read_file("/file") == content
