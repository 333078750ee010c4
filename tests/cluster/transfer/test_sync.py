"""`rackfs sync` between two clusters without faults."""

import os
import re
import signal
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster_removal import remove_cluster
from local_cluster import (COMMAND_TIMEOUT_SECONDS, KIB, MIB, CommandLine, LocalCluster,
                           generate_bytes, wait_until)
from mirrors import SMALL_CLUSTER_OPTIONS, Mirror
from monitoring import ALERT_RULES, get_metrics
from mounts import run_mount
from s3_gateway import Gateway
from test_transfer_fidelity import append_crc32c
from test_tree_updates import write_tree


@pytest.fixture(scope="module")
def second_site(tmp_path_factory):
    new_cluster = LocalCluster(tmp_path_factory.mktemp("second_site"))
    try:
        new_cluster.start_nodes(*SMALL_CLUSTER_OPTIONS)
        yield new_cluster
    finally:
        remove_cluster(new_cluster)


@pytest.fixture
def mirror(shared_cluster, directory, second_site):
    return Mirror(shared_cluster, directory, second_site, directory)


def list_holes(cluster, path):
    return [(extent["offset"], extent["length"]) for extent in cluster.get_report("locate", path)
            if not extent["replicas"]]


def test_small_files_are_copied_through_several_clients(mirror, tmp_path):
    contents = {f"{index % 7}/{index}": os.urandom(index + 1) for index in range(3100)}
    mirror.change_source("put", "-r", f"{write_tree(tmp_path / 'tree', contents)}/.", "./")

    assert mirror.run_sync()["copied_bytes"] == sum(map(len, contents.values()))

    mirror.destination.run_command("get", "-r", mirror.destination_path, tmp_path / "copy")
    assert {name: (tmp_path / "copy" / name).read_bytes() for name in contents} == contents
    assert mirror.run_sync()["changes"] == {}


def test_first_run_copies_all_properties(mirror, tmp_path):
    tree = write_tree(tmp_path / "tree", {
        "empty": b"", "empty-directory": None, "inner/link": "../small", "small": b"content",
        "medium": generate_bytes(3 * MIB), "large": generate_bytes(70 * MIB), "locked": b"1"})
    (tree / "inner").chmod(0o700)
    (tree / "small").chmod(0o751)
    mirror.change_source("put", "-r", "--digest=sha256", f"{tree}/.", "./")
    mirror.change_source("lock", "--for=1h", "./locked")
    mirror.change_source("attributes", "./inner", "--set=project=x")
    mirror.write_source_files({"sparse": b"head"})
    mirror.change_source("write", "--offset=10MiB", "-", "./sparse", stdin=b"middle")
    mirror.change_source("truncate", "./sparse", "--size=20MiB")

    assert "create inner/link" in mirror.list_changes()
    assert mirror.destination.try_command("stat", mirror.destination_path).returncode == 1
    assert mirror.run_sync()["copied_bytes"] == 73 * MIB + len(b"content1headmiddle")

    mirror.check_equal_trees()
    assert list_holes(mirror.destination, f"{mirror.destination_path}/sparse") == [
        (4, 10 * MIB - 4), (10 * MIB + 6, 10 * MIB - 6)]
    assert "retention lock" in mirror.destination.get_error(
        "rm", f"{mirror.destination_path}/locked")
    assert mirror.run_sync()["changes"] == {}
    assert mirror.list_uploads() == []


def test_entries_at_the_limits_of_attributes_are_mirrored(mirror):
    mirror.write_source_files({"file": b"1"})
    for path in ("./", "./file"):
        mirror.change_source("attributes", path,
                             *(f"--set={index:03}={'x' * 29}" for index in range(256)))
    assert "the limit is 256" in mirror.source.get_error(
        "attributes", f"{mirror.source_path}/file", "--set=mirror.origin=" + "x" * 200)
    for _ in range(2):
        mirror.run_sync()
        mirror.check_equal_trees()
        mirror.change_source("append", "-", "./file", stdin=b"2")


def test_s3_metadata_is_served_only_while_the_source_serves_it(mirror, s3, bucket):
    for key in ("intact", "rewritten"):
        s3.put_object(Bucket=bucket, Key=key, Body=b"content", ContentType="text/plain",
                      Metadata={"camera": "7"})
    mirror.change_source("put", "--digest=md5", "-", "./digest", stdin=b"content")
    for name in ("rewritten", "digest"):
        mirror.change_source("write", "--offset=0", "-", f"./{name}", stdin=b"C")
    mirror.run_sync()

    with Gateway(mirror.destination) as gateway:
        copies = {key: gateway.create_client().head_object(Bucket=bucket, Key=key)
                  for key in ("intact", "rewritten", "digest")}
    etag = s3.head_object(Bucket=bucket, Key="intact")["ETag"]
    assert [copy["ETag"] == etag for copy in copies.values()] == [True, False, False]
    assert [list(copy["Metadata"]) for copy in copies.values()] == [
        ["camera"], ["mtime"], ["mtime"]]
    assert copies["intact"]["ContentType"] == "text/plain"


def test_run_compares_only_the_changed_paths(mirror, tmp_path):
    tree = write_tree(tmp_path / "tree", {f"{index % 2}/{index}": b"1" for index in range(2400)})
    mirror.change_source("put", "-r", f"{tree}/.", "./")
    assert mirror.run_sync("--delete")["compared_entries"] == 2403
    mirror.write_source_files({"0/0": b"22", "0/new": b"333"})
    mirror.change_source("rm", "./1/1")
    mirror.change_source("attributes", "./1/3", "--set=posix.mode=600")

    assert mirror.list_changes("--delete") == [
        "replace 0/0", "create 0/new", "update 1/3", "delete 1/1"]
    report = mirror.run_sync("--delete")

    assert (report["compared_entries"], report["copied_bytes"]) == (7, 5)
    assert mirror.list_trashed_paths() == ["0/0", "1/1"]
    assert mirror.run_sync("--delete")["compared_entries"] == 1
    mirror.change_source("mv", "./0", "./moved")
    assert mirror.run_sync("--delete")["changes"] == {"rename": 1}
    assert len(mirror.destination.list_names(f"{mirror.destination_path}/moved")) == 1201


@pytest.mark.parametrize("options", [["--delete"], []])
def test_renames_move_no_data_and_appends_only_their_bytes(mirror, options):
    names = "a", "b", "log", "moved-log", "old/0", "old/1", "old/inner/2", "current/3", "file"
    mirror.write_source_files({name: generate_bytes(100 * KIB, name) for name in names})
    mirror.run_sync(*options)
    for old, new in (("a", "swap"), ("b", "a"), ("swap", "b"), ("moved-log", "log.1"),
                     ("old", "new"), ("new/inner", "new/outer"), ("current", "previous"),
                     ("file", "swap")):
        mirror.change_source("mv", f"./{old}", f"./{new}")
    for name in ("current", "file"):
        mirror.change_source("mkdir", f"./{name}")
    mirror.change_source("mv", "./swap", "./file/inner")
    for name in ("log", "log.1"):
        mirror.change_source("append", "-", f"./{name}", stdin=b"tail")

    assert mirror.run_sync(*options)["copied_bytes"] == 8

    if options:
        assert mirror.list_trashed_paths() == ["a", "b", "file", "moved-log", "old"]
        mirror.check_equal_trees()
    else:
        assert mirror.list_trashed_paths() == ["a", "b", "file"]
        destination = mirror.describe_destination()
        assert {"/old/inner/2", "/moved-log"} <= destination.keys()
        assert all(destination[path] == entry for path, entry in mirror.describe_source().items())


def test_snapshots_share_the_data_of_files_that_have_grown_since(mirror):
    paths = [f"logs/{index}" for index in range(12)]
    mirror.write_source_files({path: generate_bytes(10 * KIB, path) for path in paths})
    mirror.run_sync()
    mirror.change_source("snapshot", "./logs", "./snapshot")
    for path in paths:
        mirror.change_source("append", "-", f"./{path}", stdin=b"tail")

    assert mirror.run_sync()["copied_bytes"] == len(b"tail") * len(paths)

    mirror.check_equal_trees()


def test_equal_size_time_and_crc32c_do_not_hide_a_change(mirror, tmp_path):
    for content in (b"first", b"other"):
        tree = write_tree(tmp_path / "tree", {"file": append_crc32c(content)})
        mirror.change_source("put", "--overwrite", tree / "file", "./file")
        mirror.run_sync()
        mirror.check_equal_trees()


def test_successive_snapshots_copy_only_their_differences(mirror):
    mirror.write_source_files({"live/same": b"1" * 1000, "live/changed": b"1"})
    for day, expected_bytes in (("monday", 1001), ("tuesday", 2)):
        mirror.change_source("snapshot", "./live", f"./{day}")
        daily = Mirror(mirror.source, f"{mirror.source_path}/{day}", mirror.destination,
                       mirror.destination_path)
        assert daily.run_sync("--delete")["copied_bytes"] == expected_bytes
        daily.check_equal_trees()
        mirror.write_source_files({"live/changed": b"22"})


def test_excluded_entries_are_neither_copied_nor_deleted(mirror):
    mirror.write_source_files({"cache/1": b"1", "a.tmp": b"1", "gone/1": b"1", "kept": b"1"})
    options = "--delete", "--exclude=*.tmp", "--exclude=/cache/"
    mirror.run_sync(*options)
    mirror.change_destination("put", "-", "./gone/own.tmp", stdin=b"1")
    mirror.change_source("rm", "-r", "./gone")
    mirror.write_source_files({"cache/2": b"1"})

    assert mirror.run_sync(*options)["changes"] == {"delete": 1, "update": 1}
    assert mirror.describe_destination().keys() == {"", "/gone", "/gone/own.tmp", "/kept"}
    mirror.write_source_files({"gone": b"1"})
    assert "has excluded entries" in mirror.get_error(*options)
    mirror.run_sync("--delete", "--overwrite")
    mirror.check_equal_trees()


@pytest.mark.parametrize("pattern", ["/project/notes.tmp", "*.tmp"])
def test_excluded_entry_stays_when_its_directory_is_renamed(mirror, pattern):
    mirror.write_source_files({f"project/{name}": b"1" for name in ("1", "2", "3", "notes.tmp")})
    mirror.run_sync("--delete")
    mirror.change_source("rm", "./project/notes.tmp")
    mirror.change_source("mv", "./project", "./archive")

    assert mirror.run_sync("--delete", f"--exclude={pattern}")["copied_bytes"] == 0
    assert mirror.destination.list_names(f"{mirror.destination_path}/project") == ["notes.tmp"]


def test_other_source_displaces_the_files_only_with_overwrite(mirror):
    mirror.write_source_files({"right/1": b"1", "right/2": b"2", "wrong/3": b"3"})
    right, wrong = (Mirror(mirror.source, f"{mirror.source_path}/{name}", mirror.destination,
                           mirror.destination_path) for name in ("right", "wrong"))
    right.run_sync("--delete")

    assert "mirror of another directory" in wrong.get_error("--delete")
    right.check_equal_trees()
    wrong.run_sync("--delete", "--overwrite")
    wrong.check_equal_trees()


@pytest.mark.parametrize("change", [
    ("mv", "./incoming/reel", "./reel"), ("undelete", "./reel"),
    ("snapshot", "./incoming/reel", "./reel")])
def test_failback_stops_at_a_directory_that_entered_after_the_last_run(mirror, change):
    options = "--delete", "--exclude=/incoming"
    mirror.write_source_files({"incoming/reel/take": b"only copy", "reel/take": b"only copy"})
    mirror.change_source("rm", "-r", "./reel")
    mirror.run_sync(*options)
    mirror.change_source(*change)

    assert "someone else has written" in mirror.get_reverse_mirror().get_error(*options)


def test_delete_also_applies_to_what_earlier_runs_have_kept(mirror):
    mirror.write_source_files({"a": b"1", "b": b"2"})
    mirror.run_sync()
    mirror.change_source("rm", "./a")
    assert mirror.run_sync()["changes"] == {"update": 1}
    assert mirror.run_sync("--delete")["changes"] == {"delete": 1}


@pytest.mark.parametrize("change", [
    ("put", "--overwrite", "-", "./file"), ("append", "-", "./file"), ("put", "-", "./foreign"),
    ("write", "--offset=0", "-", "./file"), ("attributes", "./file", "--set=reviewed=yes"),
    ("snapshot", "./file", "./foreign"), ("snapshot", "./inner", "./foreign"),
    ("mv", "./file", "./foreign")])
def test_foreign_change_stops_the_run_before_its_first_change(mirror, change):
    mirror.write_source_files({"file": b"1", "inner/file": b"1"})
    mirror.run_sync("--delete")
    mirror.change_destination(*change, stdin=b"2")
    mirror.write_source_files({"added": b"1"})
    destination = mirror.describe_destination()

    assert "someone else has written" in mirror.get_error("--delete")
    assert mirror.list_changes("--delete")[0].startswith(("conflict file", "conflict foreign"))
    assert mirror.describe_destination() == destination
    mirror.run_sync("--delete", "--overwrite")
    mirror.check_equal_trees()


@pytest.mark.parametrize("change", [("mv", "--overwrite", "./y", "./z"), ("rm", "./z"),
                                    ("put", "--overwrite", "-", "./z")])
def test_file_that_someone_else_writes_during_the_run_stays(mirror, change):
    mirror.write_source_files({"y": b"new", "z": b"old"})
    mirror.run_sync("--delete")
    # These delay the publication.
    mirror.write_source_files({name: generate_bytes(3 * MIB, name) for name in "ab"})
    mirror.change_source(*change, stdin=b"new")
    with mirror.source.start_command(*mirror.arguments, "--delete", "--jobs=1",
                                     "--bwlimit=1MB/s") as process:
        try:
            wait_until(mirror.list_uploads)
            mirror.change_destination("append", "-", "./z", stdin=b" foreign")
            assert process.wait(COMMAND_TIMEOUT_SECONDS) == 1
        finally:
            process.kill()
    assert mirror.destination.read_file(f"{mirror.destination_path}/z") == b"old foreign"


def test_entries_that_the_destination_has_lost_are_restored(mirror):
    mirror.write_source_files({"deleted/inner/1": b"1", "moved/2": b"22", "purged": b"333"})
    mirror.run_sync("--delete")
    mirror.change_destination("rm", "-r", "./deleted")
    mirror.change_destination("rm", "--purge", "./purged")

    assert mirror.run_sync("--delete")["copied_bytes"] == 4
    mirror.check_equal_trees()
    mirror.change_destination("mv", "./moved", "./elsewhere")
    assert "someone else has written" in mirror.get_error("--delete")
    assert mirror.run_sync("--delete", "--overwrite")["copied_bytes"] == 0
    mirror.check_equal_trees()


def test_origin_that_was_attached_to_other_content_is_not_trusted(mirror):
    mirror.write_source_files({"file": b"original"})
    mirror.run_sync()
    origin = mirror.destination.get_report(
        "stat", f"{mirror.destination_path}/file")["attributes"]["mirror.origin"]
    mirror.change_destination("put", "--overwrite", "-", "./file", stdin=b"REPLACED")
    mirror.change_destination("attributes", "./file", f"--set=mirror.origin={origin}")
    mirror.change_source("append", "-", "./file", stdin=b"tail")

    mirror.run_sync("--overwrite")
    mirror.check_equal_trees()


def test_destination_has_one_instant_of_files_that_are_rewritten_in_place(mirror):
    """The writer keeps the counter of `a` equal to that of `z`, or one above it."""
    mirror.write_source_files({name: bytes(2 * MIB) for name in ("a", "z")})
    stop_event = threading.Event()

    def write_counters():
        counter = 0
        while not stop_event.is_set():
            counter += 1
            for name in ("a", "z"):
                mirror.change_source("write", "--offset=2000000", "-", f"./{name}",
                                     stdin=counter.to_bytes(8, "big"))

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_counters)
        try:
            for _ in range(3):
                report = mirror.run_sync("--jobs=1", "--bwlimit=8MB/s")
                contents = [mirror.destination.read_file(f"{mirror.destination_path}/{name}")
                            for name in ("a", "z")]
                first, last = (int.from_bytes(content[2000000:][:8], "big") for content in contents)
                assert first - last in (0, 1)
                assert report["copied_bytes"] <= 4 * MIB
        finally:
            stop_event.set()
        writer.result()
    assert last > 0
    assert not [upload for upload in mirror.source.get_report("uploads", "list")
                if upload["path"].startswith("held/")]


@pytest.mark.root
def test_destination_has_one_instant_of_a_tree_whose_entries_keep_moving(mirror, mount, tmp_path):
    tree = write_tree(tmp_path / "tree", {f"{index % 3}/{index}": b"" for index in range(3600)})
    mirror.change_source("put", "-r", f"{tree}/.", "./")
    mirror.write_source_files({"0/file0": b"1", "0/directory0/inner": b"2"})
    stop_event = threading.Event()

    def move_entry(name):
        number = 0
        while not stop_event.is_set():
            os.rename(mount / f"{number % 3}/{name}{number}",
                      mount / f"{(number + 1) % 3}/{name}{number + 1}")
            number += 1

    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(move_entry, name) for name in ("file", "directory")]
        try:
            for number in range(12):
                # Other options make every second run list the whole tree.
                mirror.run_sync("--delete", f"--exclude=none{number // 2}")
                paths = mirror.destination.run_command("ls", "-r", mirror.destination_path).split()
                assert len(paths) == 3606
                assert [sum(word in path for path in paths)
                        for word in (b"file", b"directory")] == [1, 2]
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()


def test_killed_run_shows_no_partial_file_and_is_resumed(mirror):
    mirror.write_source_files({"large": generate_bytes(200 * MIB)})

    def get_staged_bytes():
        return sum(upload["size"] for upload in mirror.list_uploads())

    with mirror.source.start_command(*mirror.arguments, "--bwlimit=100MB/s") as process:
        wait_until(get_staged_bytes)
        process.kill()
    assert mirror.destination.list_names(mirror.destination_path) == []
    mirror.change_source("append", "-", "./large", stdin=b"tail")

    assert 0 < mirror.run_sync()["copied_bytes"] < 200 * MIB
    mirror.check_equal_trees()
    assert get_staged_bytes() == 0


def test_killed_run_resumes_a_rotated_file(mirror):
    mirror.write_source_files({"log": generate_bytes(MIB)})
    mirror.run_sync()
    for seed in range(3):
        mirror.change_source("append", "-", "./log", stdin=generate_bytes(60 * MIB, seed))
    mirror.change_source("mv", "./log", "./log.1")
    mirror.write_source_files({"log": b"new"})

    with mirror.source.start_command(*mirror.arguments, "--bwlimit=30MB/s") as process:
        wait_until(lambda: any(upload["size"] > MIB for upload in mirror.list_uploads()))
        process.kill()

    assert mirror.run_sync()["copied_bytes"] < 180 * MIB
    mirror.check_equal_trees()


def test_concurrent_runs_end_with_equal_trees(mirror):
    for number in range(5):
        mirror.write_source_files({f"{index}/{number % 2}": generate_bytes(200 * KIB, number)
                                   for index in range(5)})
        mirror.change_source("append", "-", "./log", stdin=b"line")
        mirror.change_source("mv", "./0", f"./moved{number}")
        with ThreadPoolExecutor() as executor:
            results = list(executor.map(
                lambda _: mirror.source.try_command(*mirror.arguments, "--delete"), range(3)))
        assert not [result for result in results if b"someone else" in result.stderr]
        mirror.run_sync("--delete")
        mirror.check_equal_trees()


@pytest.mark.root
def test_open_file_on_a_mount_of_the_destination_sees_an_append(mirror, tmp_path):
    mirror.write_source_files({"log": b"head"})
    mirror.run_sync()
    with (run_mount(mirror.destination, tmp_path / "mount", "--path", mirror.destination_path)
          as mount, open(mount / "log", "rb", buffering=0) as file):
        assert file.read() == b"head"
        mirror.change_source("append", "-", "./log", stdin=b"tail")
        mirror.run_sync()
        assert file.read() == b"tail"


@pytest.mark.root
def test_failback_notices_times_that_were_set_just_after_the_instant(mirror, tmp_path):
    def get_times(cluster, path):
        return {entry["path"].rpartition("/")[2]: entry["modification_time"]
                for entry in cluster.get_report("ls", path)}

    names = [str(index) for index in range(1000)]
    (tmp_path / "files").mkdir()
    for name in names:
        (tmp_path / "files" / name).touch()
    mirror.change_source("put", "-r", f"{tmp_path}/files/.", mirror.source_path)
    mirror.run_sync()
    with (run_mount(mirror.source, tmp_path / "mount", "--path", mirror.source_path) as mount,
          ThreadPoolExecutor(8) as executor):
        for seconds in range(1, 4):
            updates = executor.map(lambda name: os.utime(mount / name, (seconds, seconds)), names)
            next(updates)
            mirror.run_sync()
            list(updates)
            times = get_times(mirror.source, mirror.source_path)
            copied_times = get_times(mirror.destination, mirror.destination_path)

            changes = mirror.get_reverse_mirror().list_changes()

            assert {f"conflict {name}" for name in names
                    if times[name] != copied_times[name]} <= set(changes)


def test_failed_file_is_named_and_postpones_only_the_deletions(mirror, tmp_path):
    name = f"team-{mirror.source_path[1:9]}"
    mirror.destination.run_command("team", "add", name, "--client-config", tmp_path / "team")
    mirror.destination.run_command("team", "quota", name, "--bytes=1MiB")
    mirror = Mirror(mirror.source, mirror.source_path, mirror.destination, f"/{name}")
    mirror.write_source_files({"deleted": b"1"})
    mirror.run_sync("--delete")
    mirror.change_source("rm", "./deleted")
    mirror.write_source_files({"large": bytes(2 * MIB), "small": b"1"})

    assert re.search(f"/{name}/large: .*quota", mirror.get_error("--delete"))
    assert mirror.destination.list_names(f"/{name}") == ["deleted", "small"]
    mirror.destination.run_command("team", "quota", name, "--bytes=1GiB")
    mirror.run_sync("--delete")
    mirror.check_equal_trees()


def test_read_only_key_mirrors_the_directory_of_a_team(shared_cluster, second_site, add_team,
                                                       tmp_path):
    name, team = add_team()
    team.write_file(f"/{name}/file", b"content")
    team.run_command("team", "key", "create", name, "--read-only", "--client-config",
                     tmp_path / "reader")
    second_site.run_command("team", "add", name, "--client-config", tmp_path / "writer")
    reader, writer = CommandLine(tmp_path / "reader"), CommandLine(tmp_path / "writer")
    mirror = Mirror(reader, f"/{name}", writer, f"/{name}")

    mirror.run_sync()

    mirror.check_equal_trees()
    assert "no write access" in mirror.get_reverse_mirror().get_error()


def test_invalid_arguments_change_nothing(mirror):
    mirror.write_source_files({"inner/file": b"1"})
    source, path = mirror.source, mirror.source_path
    for arguments, message in (
            ((source, "/", mirror.destination, path), "cannot be mirrored"),
            ((source, path, mirror.destination, "/"), "cannot be mirrored"),
            ((source, f"{path}/inner/file", mirror.destination, path), "not a directory"),
            ((source, f"{path}/absent", mirror.destination, path), "no such file"),
            ((source, path, source, path), "one contains the other"),
            ((source, path, source, f"{path}/new/inner"), "one contains the other"),
            ((source, f"{path}/inner", source, path), "one contains the other")):
        assert message in source.try_command(*Mirror(*arguments).arguments,
                                             "--delete").stderr.decode()
    for options in (["--interval=0s"], ["--interval=1s", "--dry-run"], ["--exclude=**"],
                    ["--metrics-listen=127.0.0.1:0"], ["--bwlimit=0B/s"]):
        assert source.try_command(*mirror.arguments, *options).returncode in (1, 2)
    assert mirror.destination.try_command("stat", path).returncode == 1
    assert mirror.describe_source().keys() == {"", "/inner", "/inner/file"}


def test_service_follows_changes_and_reports_its_lag(mirror):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    mirror.write_source_files({"file": b"1"})

    def get_metric(name):
        return get_metrics(address)[f"rackfs_sync_{name}"]

    with mirror.source.start_command(*mirror.arguments, "--interval=50ms", "--delete",
                                     f"--metrics-listen={address}", stdout=subprocess.PIPE,
                                     stderr=subprocess.DEVNULL) as service:
        try:
            assert b"create 1" in service.stdout.readline()
            mirror.change_destination("put", "-", "./foreign", stdin=b"1")
            wait_until(lambda: get_metric("failures_total") > 0)
            stalled_time = get_metric("source_time_seconds")
            mirror.write_source_files({"second": b"22"})
            assert 0 < stalled_time == get_metric("source_time_seconds")
            mirror.change_destination("rm", "./foreign")
            wait_until(lambda: get_metric("source_time_seconds") > stalled_time)
            mirror.check_equal_trees()
            assert get_metric("copied_bytes_total") == 3
            rule_names = re.findall(r"rackfs_sync_(\w+)", ALERT_RULES.read_text())
            assert rule_names and all(map(get_metric, rule_names))
        finally:
            os.kill(service.pid, signal.SIGTERM)
    assert service.returncode in (0, -signal.SIGTERM)
