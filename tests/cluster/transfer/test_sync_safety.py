"""`rackfs sync` beside other writers of the destination, and its interruption at each stage."""

import contextlib
import itertools
import os
import re
import signal
import subprocess
import time
import uuid
from pathlib import Path

import pytest

from cluster_removal import remove_cluster
from local_cluster import (COMMAND_TIMEOUT_SECONDS, MIB, CommandLine, LocalCluster, generate_bytes,
                           wait_until)
from mirrors import SMALL_CLUSTER_OPTIONS, Mirror
from test_corruption import CONTENT, DAMAGED_OFFSET, flip_bit
from traced_commands import TracedCommands


@pytest.fixture(scope="module")
def sites(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        clusters = [LocalCluster(tmp_path_factory.mktemp("site")) for _ in range(2)]
        for site in clusters:
            stack.callback(remove_cluster, site)
            site.start_nodes(*SMALL_CLUSTER_OPTIONS)
        yield clusters


@pytest.fixture
def mirror(sites):
    path = f"/trees/{uuid.uuid4().hex}"
    sites[0].run_command("mkdir", "-p", path)
    return Mirror(sites[0], path, sites[1], path)


def read_destination(mirror):
    return {path[1:]: entry[-1] for path, entry in mirror.describe_destination().items()
            if entry[0] == "file"}


def finish_sync(mirror):
    return mirror.destination.try_command("finish-sync", mirror.destination_path)


@contextlib.contextmanager
def block_run(mirror, *options):
    """Yields a run that has its plan, and cannot read the source's data until the context ends."""
    with mirror.source.pause_nodes(role="chunkserver"):
        process = mirror.source.start_command(*mirror.arguments, "--timeout=10m", *options,
                                              stderr=subprocess.PIPE)
        try:
            wait_until(lambda: mirror.list_uploads())
            yield process
        except BaseException:
            process.kill()
            process.communicate()
            raise


def has_connection_to(process, cluster):
    ports = {int(node.address.rpartition(":")[2]) for node in cluster.get_nodes(role="master")}
    sockets = set()
    for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            sockets.add(os.readlink(descriptor))
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return any(int(row[2].partition(":")[2], 16) in ports and f"socket:[{row[9]}]" in sockets
               for row in rows)


def wait_for_error(process):
    error = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[1].decode()
    return process.returncode, error


@pytest.mark.parametrize("runs_without_delete", [False, True])
@pytest.mark.parametrize("changes", [
    [("mv", "./project", "./kept")],
    [("mv", "./project", "./parked"), ("mv", "./parked", "./project")],
    [("rm", "./project/master"), ("undelete", "./project/master")],
    [("rm", "-r", "./project"), ("undelete", "./project")]])
def test_moved_or_undeleted_copy_is_a_conflict(mirror, changes, runs_without_delete):
    mirror.write_source_files({"index": b"1", "project/master": b"only copy"})
    mirror.run_sync("--delete")
    mirror.change_source("rm", "-r", "--purge", "./project")
    for change in changes:
        mirror.change_destination(*change)
    for _ in range(2 * runs_without_delete):
        mirror.run_sync()

    assert "someone else has written" in mirror.get_error("--delete")
    assert b"only copy" in read_destination(mirror).values()


def test_copy_that_was_renamed_deleted_and_undeleted_is_a_conflict(mirror):
    mirror.write_source_files({"index": b"1", "draft": b"only copy"})
    for change in (("stat", "./"), ("mv", "./draft", "./final"), ("rm", "--purge", "./final")):
        mirror.change_source(*change)
        mirror.run_sync("--delete")
    mirror.change_destination("undelete", "./final")

    assert "someone else has written" in mirror.get_error("--delete")


def test_undeleted_version_is_a_conflict_without_delete(mirror):
    for content in (b"recovered", b"damaged"):
        mirror.write_source_files({"file": content})
        mirror.run_sync()
    mirror.change_destination("rm", "--purge", "./file")
    mirror.change_destination("undelete", "./file")

    assert "someone else has written" in mirror.get_error()


def test_files_of_another_mirror_are_a_conflict(mirror):
    mirror.write_source_files({"live/index": b"1", "finished/master": b"only copy"})
    live = Mirror(mirror.source, f"{mirror.source_path}/live", mirror.destination,
                  mirror.destination_path)
    live.run_sync("--delete")
    Mirror(mirror.source, f"{mirror.source_path}/finished", mirror.destination,
           f"{mirror.destination_path}/archive").run_sync()

    assert live.list_changes("--delete")[0] == "conflict archive/master"


def test_mirror_of_a_subdirectory_shares_the_files_of_its_parent(mirror):
    inner = Mirror(mirror.source, f"{mirror.source_path}/inner", mirror.destination,
                   f"{mirror.destination_path}/inner")
    mirror.write_source_files({"inner/1": b"1", "inner/2": b"2"})
    for number, current in enumerate((mirror, inner, mirror, inner)):
        mirror.write_source_files({"inner/file": bytes([number])})
        current.run_sync("--delete")
        inner.check_equal_trees()


def test_renames_of_a_failed_run_are_no_conflict(mirror):
    mirror.write_source_files({"directory/1": b"1", "file": b"2", "locked": b"3"})
    mirror.run_sync("--delete")
    mirror.change_destination("lock", "--for=1h", "./locked")
    for change in (("./directory", "./renamed"), ("./file", "./moved"), ("./locked", "./stuck")):
        mirror.change_source("mv", *change)
    assert "retention lock" in mirror.get_error("--delete")
    assert read_destination(mirror).keys() == {"renamed/1", "moved", "locked", "stuck"}
    for path in ("./renamed", "./moved"):
        mirror.change_source("rm", "-r", path)

    assert not [line for line in mirror.list_changes("--delete") if line.startswith("conflict")]


@pytest.mark.parametrize("wrong_file_count", [0, 3])
def test_run_without_delete_does_not_confirm_a_mistyped_source(mirror, wrong_file_count):
    mirror.write_source_files({"right/1": b"1", "right/2": b"2"})
    mirror.change_source("mkdir", "./wrong")
    mirror.write_source_files({f"wrong/other{index}": b"3" for index in range(wrong_file_count)})
    right, wrong = (Mirror(mirror.source, f"{mirror.source_path}/{name}", mirror.destination,
                           mirror.destination_path) for name in ("right", "wrong"))
    right.run_sync("--delete")
    for _ in range(2):
        wrong.run_sync()

    assert "mirror of another directory" in wrong.get_error("--delete")


def test_source_is_known_beside_the_own_files_of_the_destination(mirror):
    mirror.get_reverse_mirror().write_source_files({"README": b"1"})
    for content in (b"1", b"2"):
        mirror.write_source_files({name: content for name in "abc"})
        mirror.run_sync()


def mirror_to_new_team(mirror, config_file):
    name = f"team-{uuid.uuid4().hex[:8]}"
    mirror.destination.run_command("team", "add", name, "--client-config", config_file)
    return name, Mirror(mirror.source, mirror.source_path, mirror.destination, f"/{name}")


@pytest.mark.parametrize("changes", [
    [("append", "-", "./x/file"), ("mv", "./x/file", "./moved")],
    [("rm", "-r", "./x"), ("put", "-", "./x")]])
def test_quota_that_fits_both_instants_suffices(mirror, tmp_path, changes):
    name, mirror = mirror_to_new_team(mirror, tmp_path / "team")
    mirror.destination.run_command("team", "quota", name, "--bytes=5MiB")
    mirror.write_source_files({"x/file": generate_bytes(3 * MIB)})
    mirror.run_sync("--delete")
    for change in changes:
        mirror.change_source(*change, stdin=bytes(3 * MIB if change[0] == "put" else 1))

    mirror.run_sync("--delete")
    mirror.check_equal_trees()


def test_files_shrink_before_others_grow(mirror, tmp_path):
    name, mirror = mirror_to_new_team(mirror, tmp_path / "team")
    mirror.destination.run_command("team", "quota", name, "--bytes=5MiB")
    for large_prefix, small_prefix in "ba", "ab":
        for index in range(4):
            mirror.write_source_files({f"{large_prefix}{index}": generate_bytes(MIB),
                                       f"{small_prefix}{index}": b"small"})
        mirror.run_sync()
        mirror.check_equal_trees()


def test_publication_that_exceeds_the_quota_can_be_finished(mirror, tmp_path):
    name, mirror = mirror_to_new_team(mirror, tmp_path / "team")
    mirror.destination.run_command("team", "quota", name, "--bytes=5MiB")
    mirror.write_source_files({"index": b"1", "pack": b"1"})
    mirror.run_sync()
    mirror.write_source_files({"index": b"2", "pack": generate_bytes(6 * MIB)})
    assert "quota" in mirror.get_error()
    assert b"quota" in finish_sync(mirror).stderr

    mirror.destination.run_command("team", "quota", name, "--bytes=7MiB")

    assert finish_sync(mirror).returncode == 0
    mirror.check_equal_trees()


@pytest.mark.parametrize("tail", [b"", b"tail"])
def test_finish_sync_needs_no_base_from_the_trash(mirror, tmp_path, tail):
    name, mirror = mirror_to_new_team(mirror, tmp_path / "team")
    mirror.destination.run_command("team", "quota", name, "--bytes=5MiB")
    mirror.write_source_files({"log": generate_bytes(3 * MIB)})
    mirror.run_sync()
    mirror.change_source("append", "-", "./log", stdin=tail)
    mirror.change_source("mv", "./log", "./log.1")
    mirror.write_source_files({"log": b"2" * (3 * MIB - 1)})
    assert "log.1: quota" in mirror.get_error()
    mirror.destination.run_command("team", "quota", name, "--bytes=1GiB")
    # This stands for the end of trash.lifetime.
    mirror.destination.run_command("trash", "purge", f"/{name}")

    assert finish_sync(mirror).returncode == 0
    mirror.check_equal_trees()


def test_rotation_sends_only_new_bytes_within_a_tight_quota(mirror, tmp_path):
    name, mirror = mirror_to_new_team(mirror, tmp_path / "team")
    mirror.destination.run_command("team", "quota", name, "--bytes=5MiB")
    mirror.write_source_files({"log": generate_bytes(2 * MIB), "log.1": b"1" * (2 * MIB)})
    mirror.run_sync("--delete")
    mirror.change_source("append", "-", "./log", stdin=b"tail")
    mirror.change_source("mv", "./log.1", "./log.2")
    mirror.change_source("mv", "./log", "./log.1")
    mirror.write_source_files({"log": b"new"})

    assert mirror.run_sync("--delete")["copied_bytes"] == len(b"tail" + b"new")
    mirror.check_equal_trees()


def test_content_of_a_stopped_publication_does_not_fail_the_next_run(mirror, tmp_path):
    name, mirror = mirror_to_new_team(mirror, tmp_path / "team")
    mirror.destination.run_command("team", "quota", name, "--bytes=5MiB")
    mirror.write_source_files({"pack": b"1"})
    mirror.run_sync()
    mirror.write_source_files({"pack": generate_bytes(9 * MIB)})
    assert "quota" in mirror.get_error()
    mirror.write_source_files({"pack": generate_bytes(2 * MIB)})

    mirror.run_sync()

    mirror.check_equal_trees()


def test_moved_and_grown_file_is_mirrored_beside_a_full_trash(mirror, tmp_path):
    name, mirror = mirror_to_new_team(mirror, tmp_path / "team")
    mirror.destination.run_command("team", "quota", name, "--bytes=5MiB")
    mirror.destination.run_command("put", "-", f"/{name}/old", stdin=generate_bytes(5 * MIB))
    mirror.destination.run_command("rm", f"/{name}/old")
    mirror.write_source_files({"partial": generate_bytes(3 * MIB)})
    mirror.run_sync("--delete")
    mirror.change_source("append", "-", "./partial", stdin=b"end")
    mirror.change_source("mv", "./partial", "./complete")

    for _ in range(2):
        mirror.run_sync("--delete")
        mirror.check_equal_trees()


def test_run_continues_after_the_rotation_of_a_no_purge_key(mirror, tmp_path):
    name, mirror = mirror_to_new_team(mirror, tmp_path / "team")
    for key in ("old", "new"):
        mirror.destination.run_command("team", "key", "create", name, "--no-purge",
                                       "--client-config", tmp_path / key)
    old, new = (Mirror(mirror.source, mirror.source_path, CommandLine(tmp_path / key), f"/{name}")
                for key in ("old", "new"))
    mirror.write_source_files({"index": b"1"})
    old.run_sync()
    mirror.write_source_files({"kept": b"2", "obsolete": b"3"})
    with block_run(old) as process:
        wait_until(lambda: len(old.list_uploads()) == 2)
        process.kill()
    process.communicate()
    mirror.change_source("rm", "./obsolete")

    new.run_sync()
    new.check_equal_trees()


def test_source_that_is_replaced_during_the_run_is_resolved_again(mirror):
    current = Mirror(mirror.source, f"{mirror.source_path}/current", mirror.destination,
                     mirror.destination_path)
    mirror.write_source_files({"current/file": b"1"})
    current.run_sync("--delete")
    mirror.change_source("snapshot", "./current", "./next")
    with mirror.destination.pause_nodes(role="master"):
        process = mirror.source.start_command(*current.arguments, "--delete", "--timeout=10m",
                                              stderr=subprocess.PIPE)
        # The run turns to the destination after the lookup of its source.
        wait_until(lambda: has_connection_to(process, mirror.destination))
        mirror.change_source("mv", "./current", "./old")
        mirror.change_source("mv", "./next", "./current")
        mirror.change_source("rm", "./old/file")

    assert wait_for_error(process) == (0, "")
    current.check_equal_trees()


def test_destination_that_is_renamed_during_the_run_is_created_again(mirror):
    mirror.write_source_files({"file": b"old"})
    mirror.run_sync()
    mirror.write_source_files({"file": b"new"})
    with block_run(mirror) as process:
        mirror.change_destination("mv", "./", f"{mirror.destination_path}-kept")

    assert wait_for_error(process) == (0, "")
    mirror.check_equal_trees()
    assert mirror.destination.read_file(f"{mirror.destination_path}-kept/file") == b"old"


def test_foreign_change_of_another_path_during_the_run_is_noticed(mirror):
    mirror.write_source_files({"deep/inner/file": b"1"})
    for _ in range(2):
        mirror.run_sync("--delete")
    mirror.write_source_files({"new": b"2"})
    with block_run(mirror, "--delete") as process:
        mirror.change_destination("rm", "./deep/inner/file")

    assert wait_for_error(process) == (0, "")
    mirror.check_equal_trees()


def test_superseded_run_does_not_undo_a_later_one(mirror):
    mirror.write_source_files({"index": b"1"})
    mirror.run_sync("--delete")
    mirror.write_source_files({"temporary": b"1"})
    with block_run(mirror, "--delete") as process:
        process.send_signal(signal.SIGSTOP)
    try:
        mirror.change_source("rm", "./temporary")
        mirror.write_source_files({"index": b"2"})
        mirror.run_sync("--delete")
    finally:
        process.send_signal(signal.SIGCONT)

    assert wait_for_error(process) == (0, "")
    mirror.check_equal_trees()
    assert mirror.list_trashed_paths() == ["index"]


@pytest.mark.long
def test_run_that_is_suspended_before_any_request_does_not_undo_a_later_one(mirror, tmp_path):
    """Covers the requests between the instant of the source and the first change of the state."""
    def get_state():
        return mirror.destination.get_report("stat", mirror.destination_path)["attributes"]

    mirror.write_source_files({"ledger": b"0"})
    mirror.run_sync("--delete")
    for request_count in itertools.count(1):
        mirror.write_source_files({"ledger": b"earlier"})
        state = get_state()
        trace_file = tmp_path / f"trace-{request_count}"
        trace_file.touch()
        with TracedCommands(mirror.source, trace_file) as commands:
            process = commands.start_command(["sendmsg,sendto:delay_enter=20ms"], *mirror.arguments,
                                             "--delete", "--timeout=10m")
            deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
            while (len(re.findall(r"\bsend\w+\(", trace_file.read_text())) < request_count
                   and process.poll() is None and time.monotonic() < deadline):
                time.sleep(0.002)
            process.send_signal(signal.SIGSTOP)
            has_started = get_state() != state
            mirror.write_source_files({"ledger": b"later %d" % request_count})
            mirror.run_sync("--delete")
            process.send_signal(signal.SIGCONT)
            assert process.wait(COMMAND_TIMEOUT_SECONDS) == 0
        assert read_destination(mirror) == {"ledger": b"later %d" % request_count}
        if has_started:
            break


def test_destination_keeps_its_instant_until_all_content_has_arrived(mirror):
    mirror.write_source_files({"draft/report": b"old", "draft/1": b"1", "draft/2": b"2"})
    mirror.run_sync("--delete")
    instant = mirror.describe_destination()
    mirror.write_source_files({"draft/report": b"new", "empty-index": b""})
    mirror.change_source("mv", "./draft", "./final")
    with block_run(mirror, "--delete") as process:
        process.kill()
    process.communicate()

    assert mirror.describe_destination() == instant
    assert finish_sync(mirror).returncode == 0
    mirror.run_sync("--delete")
    mirror.check_equal_trees()


def test_failed_run_leaves_no_content_at_a_path_that_never_had_it(mirror):
    mirror.write_source_files({f"draft/{name}": b"old" for name in ("1", "2", "3", "log", "gone")})
    mirror.run_sync("--delete")
    mirror.change_source("rm", "./draft/gone")
    mirror.change_source("mv", "./draft", "./final")
    mirror.change_source("append", "-", "./final/log", stdin=b" new")
    mirror.write_source_files({"blocked": b"1"})
    with block_run(mirror, "--delete") as process:
        mirror.change_destination("put", "-", "./blocked", stdin=b"foreign")

    assert wait_for_error(process)[0] == 1
    assert read_destination(mirror) == {
        "blocked": b"foreign", "draft/gone": b"old", "draft/log": b"old", "final/1": b"old",
        "final/2": b"old", "final/3": b"old", "final/log": b"old new"}


def test_interrupted_publication_is_finished_without_the_source(mirror):
    mirror.write_source_files({"a": b"first", "b": b"second", "deleted": b"1", "log": b"head"})
    mirror.run_sync("--delete")
    # The content of `copy` is then only in the trash of the destination.
    mirror.change_source("mv", "./a", "./copy")
    mirror.write_source_files({"a": b"third", "sparse": b"head"})
    mirror.change_source("truncate", "./sparse", "--size=5MiB")
    mirror.change_source("append", "-", "./log", stdin=b"tail")
    mirror.change_source("rm", "./deleted")
    with block_run(mirror, "--delete") as process:
        for name in ("copy", "sparse"):
            mirror.change_destination("put", "-", f"./{name}", stdin=b"foreign")
    assert wait_for_error(process)[0] == 1
    expected_tree = mirror.describe_source()

    with mirror.source.pause_nodes():
        assert b"someone else has written" in finish_sync(mirror).stderr
        for name in ("copy", "sparse"):
            mirror.change_destination("rm", f"./{name}")
        assert finish_sync(mirror).returncode == 0
    assert mirror.describe_destination() == expected_tree
    assert mirror.list_uploads() == []
    assert mirror.run_sync("--delete")["changes"] == {}


def test_interrupted_first_copy_is_reported_as_incomplete(mirror):
    mirror.write_source_files({"sparse": b"head"})
    mirror.change_source("truncate", "./sparse", "--size=5MiB")
    with block_run(mirror) as process:
        process.kill()
    process.communicate()

    assert b"is not one instant" in finish_sync(mirror).stderr


def test_obsolete_partial_copy_is_discarded_before_the_copies(mirror):
    mirror.write_source_files({"index": b"1"})
    mirror.run_sync()
    mirror.write_source_files({"obsolete": generate_bytes(MIB)})
    with block_run(mirror) as process:
        process.kill()
    process.communicate()
    mirror.change_source("rm", "./obsolete")
    mirror.write_source_files({"new": b"1"})

    with block_run(mirror) as process:
        wait_until(lambda: [upload["path"] for upload in mirror.list_uploads()] == [
            f"{mirror.destination_path}/new"])
    assert wait_for_error(process) == (0, "")


def test_held_copies_are_listed_as_uploads(mirror):
    def list_held_paths():
        return [upload["path"] for upload in mirror.source.get_report("uploads", "list")
                if upload["path"].startswith("held/")]

    mirror.write_source_files({"database": b"old"})
    mirror.run_sync()
    mirror.write_source_files({"database": b"new"})
    with block_run(mirror) as process:
        mirror.change_source("truncate", "./database", "--size=1")
        assert len(list_held_paths()) == 1
    assert wait_for_error(process) == (0, "")
    assert read_destination(mirror) == {"database": b"new"}
    assert list_held_paths() == []


@pytest.mark.parametrize("change", [
    ("lock", "--for=1h", "./masters/late"),
    ("snapshot", "--read-only", "--expires=1h", "./masters", "./nightly")])
def test_failback_keeps_an_unmirrored_lock_or_snapshot(mirror, change):
    failback = mirror.get_reverse_mirror()
    mirror.write_source_files({"masters/1": b"1", "old/2": b"2"})
    mirror.run_sync("--delete")
    mirror.write_source_files({"masters/late": b"3"})
    mirror.change_source(*change)
    failback.write_source_files({"catalog": b"4"})
    failback.change_source("rm", "-r", "./old")

    assert "kept " in failback.source.get_error(*failback.arguments, "--delete", "--overwrite",
                                                exit_status=0)
    failback.run_sync("--delete")
    mirror.write_source_files({"catalog": b"5"})
    mirror.run_sync("--delete")
    assert "old" not in mirror.destination.list_names(mirror.destination_path)


@pytest.mark.parametrize("options", [[], ["--exclude=*.tmp"]])
def test_file_of_a_failover_stays_replaceable(mirror, options):
    failback = mirror.get_reverse_mirror()
    mirror.write_source_files({"index": b"1"})
    mirror.run_sync("--delete")
    failback.write_source_files({"master": b"2"})
    failback.run_sync("--delete")
    mirror.change_source("lock", "--for=1s", "./master")
    mirror.run_sync("--delete", *options)
    path = f"{mirror.source_path}/master"
    wait_until(lambda: mirror.source.try_command("rm", path).returncode == 0)

    assert mirror.list_changes("--delete", *options) == ["delete master"]


@pytest.mark.parametrize("rename, name", [(("./a", "./b"), "b/file"), (("./a/file", "./c"), "c")])
def test_equal_rename_at_both_sites_is_no_conflict_after_an_overwrite(mirror, rename, name):
    failback = mirror.get_reverse_mirror()
    mirror.write_source_files({"a/file": b"1"})
    mirror.run_sync("--delete")
    for site in mirror, failback:
        site.change_source("mv", *rename)
    assert failback.run_sync("--delete", "--overwrite")["copied_bytes"] == 0
    failback.write_source_files({name: b"2"})

    failback.run_sync("--delete")

    failback.check_equal_trees()


def test_unreachable_destination_ends_the_run_instead_of_one_file(mirror):
    mirror.write_source_files({"index": b"1"})
    mirror.run_sync()
    mirror.write_source_files({"reel": generate_bytes(100 * MIB)})
    process = mirror.source.start_command(*mirror.arguments, "--bwlimit=2MB/s", "--timeout=8s",
                                          stderr=subprocess.PIPE)
    wait_until(lambda: any(upload["size"] > 0 for upload in mirror.list_uploads()))
    # Each segment has committed a part by then.
    time.sleep(3)

    with mirror.destination.pause_nodes():
        exit_status, error = wait_for_error(process)

    assert exit_status != 0 and error.count("no progress") == 1, error


def test_copy_of_a_snapshot_shares_no_unnoticed_damage(cluster, sites):
    cluster.start_nodes(*SMALL_CLUSTER_OPTIONS, "--chunk-size=1MiB")
    mirror = Mirror(sites[0], f"/{uuid.uuid4().hex}", cluster, "/mirror")
    mirror.write_source_files({"live/reel": CONTENT})
    mirror.run_sync()
    for replica_file in cluster.wait_for_sealed_replicas("/mirror/live/reel", DAMAGED_OFFSET):
        flip_bit(replica_file, DAMAGED_OFFSET)
    mirror.change_source("snapshot", "./live", "./monday")

    mirror.run_sync()

    assert cluster.read_file("/mirror/monday/reel") == CONTENT


@pytest.mark.parametrize("command", ["snapshot", "mv"])
def test_copy_is_sent_if_the_destination_has_lost_its_base(cluster, sites, command):
    cluster.start_nodes(*SMALL_CLUSTER_OPTIONS, "--chunk-size=1MiB")
    mirror = Mirror(sites[0], f"/{uuid.uuid4().hex}", cluster, "/mirror")
    mirror.write_source_files({"live/reel": CONTENT})
    mirror.run_sync()
    for replica_file in cluster.wait_for_sealed_replicas("/mirror/live/reel", DAMAGED_OFFSET):
        flip_bit(replica_file, DAMAGED_OFFSET)
    assert cluster.try_command("fsck", "--deep", "/mirror").returncode == 1
    wait_until(lambda: cluster.try_command("fsck", "/mirror").returncode == 1)
    mirror.change_source(command, "./live", "./monday")

    mirror.run_sync()

    assert cluster.read_file("/mirror/monday/reel") == CONTENT


def test_read_only_snapshot_of_a_file_is_mirrored_without_a_lock(mirror):
    mirror.write_source_files({"database": b"1"})
    mirror.change_source("snapshot", "--read-only", "--expires=1h", "./database", "./monday")
    mirror.run_sync("--delete")
    mirror.change_source("rm", "./monday")

    mirror.run_sync("--delete")
    mirror.check_equal_trees()


def test_missing_team_is_created_with_its_directory(sites, tmp_path):
    sites[0].run_command("team", "add", "video", "--client-config", tmp_path / "first")
    Mirror(sites[0], "/video", sites[1], "/video").run_sync()

    sites[1].run_command("team", "key", "create", "video", "--client-config", tmp_path / "second")
