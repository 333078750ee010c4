"""The commands that change or show files, directories and the trash."""

import os
import pty
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import MIB, generate_bytes


@pytest.fixture
def path(shared_cluster, directory):
    """A file with the standard CRC32C test vector."""
    shared_cluster.write_file(f"{directory}/file", b"123456789")
    return f"{directory}/file"


def test_append_creates_and_extends_file(shared_cluster, directory):
    parts = [generate_bytes(size, seed=size) for size in [10, 0, 2 * MIB, 1]]
    for part in parts:
        shared_cluster.run_command("append", "-", f"{directory}/log", stdin=part)
    assert shared_cluster.read_file(f"{directory}/log") == b"".join(parts)


def test_concurrent_records_are_at_printed_offsets(shared_cluster, directory):
    records = [generate_bytes(1 + 30_000 * index, seed=index) for index in range(48)]

    def append_record(record):
        return int(shared_cluster.run_command("append", "--record", "-", f"{directory}/log",
                                              stdin=record))

    with ThreadPoolExecutor(8) as executor:
        offsets = dict(zip(records, executor.map(append_record, records)))

    content = shared_cluster.read_file(f"{directory}/log")
    assert content == b"".join(sorted(records, key=offsets.get))
    assert all(content.startswith(record, offsets[record]) for record in records)


def test_record_append_creates_a_concurrently_removed_file(shared_cluster, directory):
    path = f"{directory}/file"

    def append_and_remove(_):
        shared_cluster.run_command("append", "--record", "-", path, stdin=b"record")
        shared_cluster.try_command("rm", path)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(append_and_remove, range(100)))

    deleted_files = shared_cluster.get_report("trash", "list", directory)
    assert sum(entry["size"] for entry in deleted_files) == 100 * len(b"record")


def test_overwrite_from_a_pipe_succeeds_at_the_file_quota(shared_cluster, tmp_path):
    shared_cluster.run_command("team", "add", "overwriter", "--client-config", tmp_path / "team")
    shared_cluster.run_command("team", "quota", "overwriter", "--files=1")
    shared_cluster.write_file("/overwriter/file", b"old")
    # More than one commit, so that it needs a staging file.
    content = generate_bytes(10 * MIB)
    shared_cluster.run_command("put", "--overwrite", "-", "/overwriter/file", stdin=content)
    assert shared_cluster.read_file("/overwriter/file") == content
    assert "quota" in shared_cluster.get_error("put", "--overwrite", "-", "/overwriter/other",
                                               stdin=content)


def test_write_and_truncate_change_ranges(shared_cluster, path):
    shared_cluster.run_command("write", "-", path, "--offset=2", stdin=b"ab")
    shared_cluster.run_command("write", "--non-atomic", "-", path, "--offset=11", stdin=b"cd")
    assert shared_cluster.read_file(path) == b"12ab56789\0\0cd"
    shared_cluster.run_command("truncate", path, "--size=3")
    shared_cluster.run_command("truncate", path, "--size=5")
    assert shared_cluster.read_file(path) == b"12a\0\0"


def test_concat_and_snapshot_are_independent_of_source(shared_cluster, directory, path):
    shared_cluster.run_command("concat", path, path, f"{directory}/joined")
    shared_cluster.run_command("snapshot", directory, f"{directory}-snapshot")
    shared_cluster.run_command("write", "-", path, "--offset=0", stdin=b"changed")

    assert shared_cluster.read_file(f"{directory}/joined") == b"123456789" * 2
    assert shared_cluster.read_file(f"{directory}-snapshot/file") == b"123456789"


def test_mv_moves_into_directory_and_replaces_only_on_request(shared_cluster, directory, path):
    shared_cluster.run_command("mkdir", "-p", f"{directory}/a/b")
    shared_cluster.run_command("mv", path, f"{directory}/a/b")
    shared_cluster.write_file(path, b"second")

    assert "--overwrite" in shared_cluster.get_error("mv", path, f"{directory}/a/b")
    shared_cluster.get_error("mv", f"{directory}/a", f"{directory}/a/b/c")
    shared_cluster.run_command("mv", "--overwrite", path, f"{directory}/a/b")

    assert shared_cluster.run_command("ls", "-r", directory) == b"a\na/b\na/b/file\n"
    assert shared_cluster.read_file(f"{directory}/a/b/file") == b"second"


def test_ls_lists_several_pages(shared_cluster, directory, tmp_path):
    names = [f"{index:04}" for index in range(2100)]
    for name in names:
        (tmp_path / name).mkdir()
    shared_cluster.run_command("put", "-r", "--jobs=64", f"{tmp_path}/.", directory)

    assert shared_cluster.list_names(directory) == names


def test_stat_du_and_locate_report_numbers(shared_cluster, directory, path):
    report = shared_cluster.get_report("stat", path)
    assert (report["type"], report["size"]) == ("file", 9)
    assert report["verified_since"] is not None
    assert shared_cluster.get_report("du", directory) == {
        "path": directory, "size": 9, "file_count": 1}
    [extent] = shared_cluster.get_report("locate", path)
    assert sorted(replica["rack"] for replica in extent["replicas"]) == ["rack1", "rack2", "rack3"]


def test_checksum_is_standard_crc32c_and_compares_local_file(shared_cluster, path):
    assert shared_cluster.run_command("checksum", path) == f"e3069283  {path}\n".encode()
    shared_cluster.run_command("checksum", path, "-", stdin=b"123456789")
    assert "differs" in shared_cluster.get_error("checksum", path, "-", stdin=b"123456780")


def test_removed_tree_is_restored_until_purged(shared_cluster, directory, path):
    assert "rm -r" in shared_cluster.get_error("rm", directory)
    shared_cluster.run_command("rm", "-r", directory)
    shared_cluster.get_error("stat", path)
    shared_cluster.run_command("undelete", directory)
    assert shared_cluster.read_file(path) == b"123456789"

    shared_cluster.run_command("rm", path)
    assert [entry["path"] for entry in shared_cluster.get_report("trash", "list", path)] == [path]
    shared_cluster.run_command("trash", "purge", directory)
    assert "trash list" in shared_cluster.get_error("undelete", path)


def test_overwritten_file_is_restored_under_another_name(shared_cluster, path):
    shared_cluster.run_command("put", "--overwrite", "-", path, stdin=b"second")

    assert "--to" in shared_cluster.get_error("undelete", path)
    shared_cluster.run_command("undelete", path, "--to", f"{path}.old")
    assert shared_cluster.read_file(f"{path}.old") == b"123456789"


def test_attributes_are_set_and_removed(shared_cluster, path):
    shared_cluster.run_command("attributes", "--set", "codec=a=b", "--set", "owner=é", path)
    assert shared_cluster.get_report("attributes", path) == {"codec": "a=b", "owner": "é"}
    shared_cluster.run_command("attributes", path, "--remove", "codec")
    assert shared_cluster.get_report("stat", path)["attributes"] == {"owner": "é"}


def test_retention_lock_refuses_every_change(shared_cluster, directory, path):
    assert "YYYY-MM-DD" in shared_cluster.get_error("lock", path, "--until", "01/02/2099")
    shared_cluster.run_command("lock", path, "--until", "2099-02-01")

    for arguments in [("rm", path), ("rm", "-r", "--purge", directory), ("append", "-", path),
                      ("put", "--overwrite", "-", path), ("truncate", path, "--size=0"),
                      ("write", "-", path, "--offset=0"), ("lock", path, "--for=1s")]:
        shared_cluster.get_error(*arguments, stdin=b"x")

    assert shared_cluster.read_file(path) == b"123456789"
    assert shared_cluster.get_report("stat", path)["retain_until"] == "2099-02-01T00:00:00Z"


def test_names_round_trip_exactly(shared_cluster, directory):
    names = [" a b ", "100%", "%2F", "a+b", "-r", "[x,y]", "日本語", "عربى", "\u00e9", "e\u0301",
             "🎞", 'q"\\', "line\nbreak", "n" * 255]
    for name in names:
        shared_cluster.write_file(f"{directory}/{name}", name.encode())

    assert sorted(shared_cluster.list_names(directory)) == sorted(names)
    for name in names:
        assert shared_cluster.read_file(f"{directory}/{name}") == name.encode()


def test_terminal_output_escapes_control_characters(shared_cluster, directory):
    shared_cluster.run_command("mkdir", f"{directory}/a\x1b[2J\nb")
    controller, terminal = pty.openpty()
    with open(controller, "rb"), open(terminal, "wb"):
        shared_cluster.try_command("ls", directory, stdout=terminal)
        assert os.read(controller, 4096) == b"a\\x1b[2J\\x0ab\r\n"


def test_refused_append_does_not_create_the_file(cluster, tmp_path):
    (tmp_path / "source").write_bytes(b"refused")
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.signal_nodes(rack="rack3", role="chunkserver")
    for options in [(), ("--record",)]:
        cluster.get_error("append", "--timeout=2s", *options, tmp_path / "source", "/log",
                          exit_status=75)
    assert cluster.list_names("/") == []
