"""`rackfs diff`."""

from local_cluster import MIB, generate_bytes
from test_transfer_fidelity import append_crc32c
from test_tree_updates import NEW_TIME, write_tree


def test_diff_lists_the_changes_since_a_snapshot(shared_cluster, directory, tmp_path):
    old, new = f"{directory}/old", f"{directory}/new"
    names = "appended", "chmod", "equal", "inner/moved", "removed", "retyped", "tagged", "x.tmp"
    shared_cluster.run_command("put", "-r", write_tree(tmp_path, dict.fromkeys(names, b"1")), new)
    shared_cluster.run_command("snapshot", new, old)
    assert shared_cluster.get_report("diff", old, new) == []

    for arguments in (("append", "-", f"{new}/appended"), ("put", "-", f"{new}/added"),
                      ("attributes", f"{new}/chmod", "--set=posix.mode=600"),
                      ("attributes", f"{new}/tagged", "--set=origin=camera"),
                      ("mv", f"{new}/inner", f"{new}/outer"), ("rm", f"{new}/removed"),
                      ("rm", f"{new}/retyped"), ("mkdir", f"{new}/retyped"),
                      ("rm", f"{new}/x.tmp")):
        shared_cluster.run_command(*arguments, stdin=b"1")

    assert shared_cluster.run_command("diff", old, new, "--exclude=*.tmp").splitlines() == [
        b"added    added", b"modified appended (content, time)", b"modified chmod (mode)",
        b"removed  inner/", b"added    outer/", b"renamed  inner/moved -> outer/moved",
        b"removed  removed", b"removed  retyped", b"added    retyped/",
        b"modified tagged (attributes)"]
    assert {"change": "renamed", "type": "file", "path": "outer/moved", "old_path": "inner/moved",
            "properties": []} in shared_cluster.get_report("diff", old, new)


def test_diff_compares_the_bytes_of_unrelated_files(shared_cluster, directory, tmp_path):
    prefix = generate_bytes(5 * MIB)
    for name in "old", "new":
        write_tree(tmp_path / name, {"equal": prefix, "link": name,
                                     "equal_crc": prefix + append_crc32c(name.encode())})
    write_tree(tmp_path, {"old/touched": b"1"})
    write_tree(tmp_path, {"new/touched": b"1"}, NEW_TIME)
    shared_cluster.run_command("put", "-r", f"{tmp_path}/.", directory)
    roots = f"{directory}/old", f"{directory}/new"
    assert len({shared_cluster.get_report("checksum", f"{root}/equal_crc")["crc32c"]
                for root in roots}) == 1
    assert shared_cluster.run_command("diff", *roots).splitlines() == [
        b"modified equal_crc (content)", b"modified link (content)", b"modified touched (time)"]


def test_diff_of_snapshots_needs_no_chunkserver(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    contents = {"file": b"1", **{f"{index}/link": "file" for index in range(1100)}}
    cluster.run_command("put", "-r", write_tree(tmp_path / "source", contents), "/new")
    cluster.run_command("snapshot", "/new", "/old")
    cluster.run_command("rm", "/new/999/link")
    cluster.signal_nodes(role="chunkserver")
    assert cluster.run_command("diff", "/old", "/new") == b"removed  999/link\n"


def test_diff_names_a_missing_tree(shared_cluster, directory):
    assert "missing" in shared_cluster.get_error("diff", directory, f"{directory}/missing")
