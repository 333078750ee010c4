"""`undelete -r --oldest` after the changes of a --no-purge key."""

import itertools
import os
import random
import time
from datetime import datetime, timezone

import pytest

from local_cluster import CommandLine, wait_until

SEED_COUNT = int(os.environ.get("RACKFS_RECOVERY_SEED_COUNT", 4))


class Recovery:
    """Paths are relative to `root`."""

    def __init__(self, team_name, owner, tmp_path):
        self.team_name, self.owner = team_name, owner
        self.root = f"/{team_name}/tree"
        owner.run_command("team", "key", "create", team_name, "--client-config", tmp_path / "key",
                          "--no-purge")
        self.key = CommandLine(tmp_path / "key")
        self.start_time = None

    def write_files(self, client, contents):
        for name, content in contents.items():
            client.run_command("put", "-p", "--overwrite", "-", f"{self.root}/{name}",
                               stdin=content)

    def try_change(self, client, *arguments, stdin=b"garbage"):
        """An argument that begins with "./" is a relative path."""
        return client.try_command(*(self.root + argument[1:] if argument.startswith("./")
                                    else argument for argument in arguments), stdin=stdin)

    def run_change(self, client, *arguments):
        result = self.try_change(client, *arguments)
        assert result.returncode == 0, result.stderr

    def record_start_time(self):
        """Takes a time that the masters place after all earlier changes and before later ones."""
        def measure_cluster_time():
            path = f"/{self.team_name}/clock-{time.monotonic_ns()}"
            self.owner.run_command("mkdir", path)
            self.owner.run_command("rm", path)
            [entry] = self.owner.get_report("trash", "list", path)
            return datetime.fromisoformat(entry["deletion_time"]).timestamp()

        # The report omits the fraction of the second, and the masters' upper bounds can decrease.
        start_seconds = int(measure_cluster_time()) + 2
        wait_until(lambda: time.time() > start_seconds)
        self.start_time = datetime.fromtimestamp(start_seconds, timezone.utc).isoformat()

    def try_recovery(self, *options, path=None):
        return self.owner.try_command("undelete", "-r", "--oldest", "--deleted-after",
                                      self.start_time, *options, path or self.root)

    def run_recovery(self, *options, path=None):
        result = self.try_recovery(*options, path=path)
        assert result.returncode == 0, result.stderr
        return result.stderr.decode()

    def read_tree(self, root=None):
        """Returns the content of each file, and None for each directory."""
        root = root or self.root
        return {entry["path"][len(root) + 1:]:
                self.owner.read_file(entry["path"]) if entry["type"] == "file" else None
                for entry in self.owner.get_report("ls", "-r", root)}

    def read_files(self, root=None):
        return {name: content for name, content in self.read_tree(root).items()
                if content is not None}


@pytest.fixture
def recovery(add_team, tmp_path):
    return Recovery(*add_team(), tmp_path)


@pytest.mark.parametrize("removes_root", [False, True])
@pytest.mark.parametrize("removed_path", ["./", "./reels"])
def test_later_files_of_the_owner_stay(recovery, removed_path, removes_root):
    recovery.write_files(recovery.key, {"reels/old": b"original"})
    recovery.record_start_time()
    recovery.write_files(recovery.owner, {"report": b"draft"})
    recovery.write_files(recovery.owner, {"report": b"final", "attacked": b"owner"})
    recovery.write_files(recovery.key, {"attacked": b"garbage", "reels/new": b"garbage"})
    recovery.run_change(recovery.key, "rm", "-r", removed_path)
    recovery.write_files(recovery.owner, {"reels/new": b"owner"})
    if removes_root:
        recovery.run_change(recovery.owner, "rm", "-r", "./")

    for _ in range(2):
        assert f"path={recovery.root}/report\n" in recovery.run_recovery()
        assert recovery.read_files() == {"reels/old": b"original", "report": b"final",
                                         "attacked": b"owner", "reels/new": b"owner"}


def test_rotated_directories_return_to_their_paths(recovery):
    originals = {f"daily.{index}/archive": b"original %d" % index for index in range(3)}
    recovery.write_files(recovery.key, originals)
    recovery.run_change(recovery.owner, "attributes", "./daily.0", "--set=origin=first")
    recovery.record_start_time()
    for _ in range(2):
        recovery.run_change(recovery.key, "rm", "-r", "./daily.2")
        for index in 1, 0:
            recovery.run_change(recovery.key, "mv", "-T", f"./daily.{index}",
                                f"./daily.{index + 1}")
        recovery.write_files(recovery.key, {"daily.0/archive": b"garbage"})

    for _ in range(2):
        recovery.run_recovery()
        assert recovery.read_files() == originals
    assert [recovery.owner.get_report("stat", f"{recovery.root}/daily.{index}")["attributes"]
            for index in range(3)] == [{"origin": "first"}, {}, {}]


def test_recovery_to_an_earlier_time_undoes_the_earlier_rotation(recovery):
    recovery.write_files(recovery.key,
                         {f"daily.{index}/archive": b"%d" % index for index in (0, 1)})
    states = []
    for content in b"first", b"second":
        recovery.record_start_time()
        states.append((recovery.start_time, recovery.read_files()))
        recovery.run_change(recovery.key, "rm", "-r", "./daily.1")
        recovery.run_change(recovery.key, "mv", "-T", "./daily.0", "./daily.1")
        recovery.write_files(recovery.key, {"daily.0/archive": content})

    for recovery.start_time, expected_files in reversed(states):
        for _ in range(2):
            recovery.run_recovery()
            assert recovery.read_files() == expected_files


def test_only_renames_of_earlier_directories_are_undone(recovery):
    recovery.write_files(recovery.key, {"first/inner/file": b"original"})
    recovery.record_start_time()
    recovery.write_files(recovery.key, {"partial/file": b"later"})
    recovery.run_change(recovery.key, "mv", "./partial", "./complete")
    recovery.run_change(recovery.key, "mv", "./first", "./second")

    for _ in range(2):
        recovery.run_recovery(path="/")
        assert recovery.read_tree() == {"first": None, "first/inner": None, "complete": None,
                                        "first/inner/file": b"original", "complete/file": b"later"}


def test_directory_that_has_left_the_tree_returns(recovery, tmp_path):
    recovery.write_files(recovery.key, {"inner/file": b"original"})
    recovery.record_start_time()
    recovery.run_change(recovery.key, "mv", "./inner", f"/{recovery.team_name}/hidden")
    recovery.owner.run_command("team", "key", "create", recovery.team_name, "--client-config",
                               tmp_path / "limited", "--path", recovery.root)

    error = CommandLine(tmp_path / "limited").get_error("undelete", "-r", "--oldest", recovery.root)
    assert f"path={recovery.root}/inner\n" in error
    recovery.run_recovery()
    assert recovery.read_files() == {"inner/file": b"original"}


@pytest.mark.parametrize("change", [("rm", "-r", "./parent"), ("mv", "./parent", "./hidden")])
def test_tree_returns_from_its_removed_or_renamed_parent(recovery, change):
    originals = {"parent/inner/a": b"first", "parent/inner/b": b"second"}
    recovery.write_files(recovery.key, originals | {"parent/other": b"other"})
    recovery.record_start_time()
    recovery.write_files(recovery.key, {"parent/inner/a": b"garbage"})
    recovery.run_change(recovery.key, *change)
    recovery.write_files(recovery.key, {"parent": b"garbage"})

    for _ in range(2):
        recovery.run_recovery(path=f"{recovery.root}/parent/inner")
        assert recovery.read_files(f"{recovery.root}/parent") == {"inner/a": b"first",
                                                                  "inner/b": b"second"}
    assert recovery.try_recovery(path=f"{recovery.root}/parent/absent").returncode == 1


def test_files_of_another_directory_stay_in_the_trash_for_its_recovery(recovery):
    originals = {"restic/a": b"first", "photos/b": b"second", "photos/raw/c": b"third"}
    recovery.write_files(recovery.key, originals)
    recovery.record_start_time()
    recovery.run_change(recovery.key, "mv", "./photos/raw", "./restic/hidden")
    recovery.run_change(recovery.key, "rm", "-r", "./restic")

    result = recovery.try_recovery(path=f"{recovery.root}/restic")
    assert result.returncode == 1
    assert f"path={recovery.root}/restic/hidden/c\n" in result.stderr.decode()
    assert recovery.read_files() == {"restic/a": b"first", "photos/b": b"second"}
    for name in "photos", "restic":
        recovery.run_recovery(path=f"{recovery.root}/{name}")
        assert recovery.read_files() == originals


def test_recovery_without_a_time_ignores_earlier_trash_of_other_directories(recovery):
    recovery.record_start_time()  # Leaves a trash entry outside the tree.
    originals = {"data/file": b"first", "index/file": b"second"}
    recovery.write_files(recovery.key, originals)
    recovery.record_start_time()
    recovery.run_change(recovery.key, "mv", "./data", "./renamed")
    recovery.run_change(recovery.key, "mv", "./index", f"/{recovery.team_name}/hidden")

    recovery.run_change(recovery.owner, "undelete", "-r", "--oldest", recovery.root)

    assert recovery.read_files() == originals


def test_later_files_return_with_their_renamed_directory(recovery):
    recovery.write_files(recovery.owner, {"logs/old": b"old", "logs/current": b"first "})
    recovery.record_start_time()
    recovery.run_change(recovery.owner, "append", "-", "./logs/current")
    recovery.write_files(recovery.owner, {"logs/inner/new": b"new"})
    expected_tree = recovery.read_tree()
    recovery.write_files(recovery.key, {"logs/old": b"garbage"})
    recovery.run_change(recovery.key, "mv", "./logs", "./hidden")
    recovery.run_change(recovery.key, "mv", "./hidden", "./other")

    for _ in range(2):
        recovery.run_recovery()
        assert recovery.read_tree() == expected_tree


def test_repetition_keeps_what_the_owner_has_replaced_since(recovery):
    recovery.write_files(recovery.key, {"file": b"original"})
    recovery.run_change(recovery.key, "mkdir", "./empty")
    recovery.record_start_time()
    recovery.run_change(recovery.key, "rm", "./empty")
    recovery.write_files(recovery.key, {"file": b"garbage", "empty": b"garbage"})
    recovery.run_recovery()
    recovery.write_files(recovery.owner, {"file": b"later"})

    recovery.run_recovery()

    assert recovery.read_tree() == {"file": b"later", "empty": None}


def test_snapshot_of_the_key_does_not_count_as_an_original(recovery):
    recovery.write_files(recovery.owner, {"monday/file": b"monday"})
    recovery.record_start_time()
    recovery.write_files(recovery.owner, {"tuesday/file": b"tuesday"})
    recovery.run_change(recovery.key, "rm", "-r", "./tuesday")
    recovery.run_change(recovery.key, "snapshot", "./monday", "./tuesday")

    for _ in range(2):
        recovery.run_recovery()
        assert recovery.read_files() == {"monday/file": b"monday", "tuesday/file": b"tuesday"}


@pytest.mark.parametrize("creator", ["key", "owner"])
def test_later_snapshot_does_not_replace_what_the_owner_has_written_to_it(recovery, creator):
    names = "file", "inner/file", "appended"
    recovery.write_files(recovery.owner, {f"monday/{name}": b"monday" for name in names})
    recovery.record_start_time()
    recovery.run_change(getattr(recovery, creator), "snapshot", "./monday", "./tuesday")
    recovery.run_change(recovery.key, "append", "-", "./tuesday/appended")
    recovery.write_files(recovery.owner, {f"tuesday/{name}": b"tuesday" for name in names})
    expected_files = recovery.read_files()

    for _ in range(2):
        recovery.run_recovery()
        assert recovery.read_files() == expected_files


def test_earlier_snapshot_of_the_key_is_an_original(recovery):
    recovery.write_files(recovery.owner, {"monday/inner/file": b"monday"})
    recovery.run_change(recovery.key, "snapshot", "./monday", "./tuesday")
    expected_files = recovery.read_files()
    recovery.record_start_time()
    recovery.write_files(recovery.owner, {"tuesday/inner/file": b"later"})

    recovery.run_recovery()

    assert recovery.read_files() == expected_files


def test_recovery_into_another_directory_leaves_the_trash_as_it_is(recovery):
    originals = {"file": b"original", "empty": b""}
    recovery.write_files(recovery.key, originals)
    recovery.record_start_time()
    for _ in range(2):
        recovery.write_files(recovery.key, dict.fromkeys(originals, b"garbage"))
    destination = f"/{recovery.team_name}/trial"

    for _ in range(2):
        recovery.run_recovery("--to", destination)
        assert recovery.read_files(destination) == originals
    recovery.run_recovery()
    assert recovery.read_files() == originals


def test_empty_directory_does_not_block_the_recovery(recovery):
    recovery.write_files(recovery.key, {"data/file": b"original"})
    recovery.record_start_time()
    recovery.run_change(recovery.key, "rm", "-r", "./data")
    recovery.run_change(recovery.key, "mkdir", "./data")
    recovery.run_change(recovery.owner, "rm", "-r", "./")

    recovery.run_recovery()

    assert recovery.read_files() == {"data/file": b"original"}


def test_originals_take_precedence_for_the_quota(shared_cluster, recovery):
    originals = {name: name.encode() * 100 for name in "abc"}
    later_files = {f"{name}.locked": bytes(100) for name in originals}
    shared_cluster.run_command("team", "quota", recovery.team_name, "--bytes=500")
    recovery.write_files(recovery.key, originals)
    recovery.record_start_time()
    for name in originals:
        recovery.write_files(recovery.key, {f"{name}.locked": bytes(100), name: b"note"})
    recovery.run_change(recovery.owner, "rm", "-r", "./")

    assert b"quota" in recovery.try_recovery().stderr
    assert originals.items() <= recovery.read_files().items()
    shared_cluster.run_command("team", "quota", recovery.team_name, "--bytes=0")
    recovery.run_recovery()
    assert recovery.read_files() == originals | later_files


def test_retention_lock_blocks_only_its_path(recovery):
    originals = {"locked": b"first", "other": b"second"}
    recovery.write_files(recovery.key, originals)
    recovery.record_start_time()
    recovery.write_files(recovery.key, dict.fromkeys(originals, b"garbage"))
    recovery.run_change(recovery.key, "lock", "--for=1h", "./locked")

    result = recovery.try_recovery()
    assert result.returncode == 1 and b"not restored" in result.stderr
    assert recovery.read_files() == {"locked": b"garbage", "other": b"second"}
    destination = f"/{recovery.team_name}/restored"
    recovery.run_recovery("--to", destination)
    assert recovery.read_files(destination)["locked"] == b"first"


def test_recovery_returns_to_a_time_that_was_tried_before(recovery):
    times = {}
    for content in b"monday", b"tuesday":
        recovery.write_files(recovery.owner, {"file": content})
        recovery.record_start_time()
        times[content] = recovery.start_time
    recovery.write_files(recovery.key, {"file": b"garbage"})

    for expected in b"monday", b"tuesday", b"monday", b"tuesday":
        recovery.start_time = times[expected]
        recovery.run_recovery()
        assert recovery.read_files() == {"file": expected}


def test_restored_version_is_an_original_only_for_the_time_in_which_it_existed(recovery):
    states = []
    for content in b"monday", b"tuesday":
        recovery.write_files(recovery.owner, {"file": content})
        for _ in range(2):
            recovery.record_start_time()
            states.append((recovery.start_time, content))
    recovery.write_files(recovery.key, {"file": b"garbage"})

    for index in 0, 2, 1, 3:
        recovery.start_time, expected_content = states[index]
        recovery.run_recovery()
        assert recovery.read_files() == {"file": expected_content}


def test_recovery_can_be_repeated_with_an_earlier_time(recovery):
    recovery.write_files(recovery.key, {"first": b"original", "second": b"original"})
    recovery.record_start_time()
    earlier_time = recovery.start_time
    recovery.write_files(recovery.key, {"first": b"early garbage"})
    recovery.record_start_time()
    for _ in range(2):
        recovery.write_files(recovery.key, {"first": b"garbage", "second": b"garbage"})

    recovery.run_recovery()
    assert recovery.read_files() == {"first": b"early garbage", "second": b"original"}
    recovery.start_time = earlier_time
    recovery.run_recovery()
    assert recovery.read_files() == {"first": b"original", "second": b"original"}


def test_recovery_to_a_later_time_repeats_a_rename(recovery):
    recovery.write_files(recovery.key, {"first/file": b"original"})
    start_times = []
    for change in ("mv", "./first", "./second"), ("rm", "-r", "./second"):
        recovery.record_start_time()
        start_times.append(recovery.start_time)
        recovery.run_change(recovery.key, *change)

    for recovery.start_time in start_times:
        recovery.run_recovery()

    assert recovery.read_files() == {"second/file": b"original"}
    recovery.start_time = start_times[0]
    recovery.run_recovery()
    assert recovery.read_files() == {"first/file": b"original"}


def test_rename_that_was_undone_before_the_time_is_not_repeated(recovery):
    recovery.write_files(recovery.owner, {"first/file": b"original"})
    recovery.record_start_time()
    earlier_time = recovery.start_time
    recovery.run_change(recovery.key, "mv", "./first", "./second")
    recovery.write_files(recovery.key, {"second/file": b"garbage"})
    recovery.run_recovery()
    recovery.record_start_time()
    recovery.write_files(recovery.key, {"first/file": b"garbage"})

    for recovery.start_time in earlier_time, recovery.start_time:
        recovery.run_recovery()
        assert recovery.read_files()["first/file"] == b"original"


def test_file_that_was_absent_does_not_replace_one_of_the_owner(recovery):
    recovery.write_files(recovery.owner, {"file": b"old"})
    recovery.record_start_time()
    earlier_time = recovery.start_time
    recovery.run_change(recovery.key, "rm", "./file")
    recovery.record_start_time()
    absent_time, recovery.start_time = recovery.start_time, earlier_time
    recovery.run_recovery()
    recovery.run_change(recovery.key, "rm", "./file")
    recovery.run_recovery()
    recovery.write_files(recovery.owner, {"file": b"new"})

    recovery.start_time = absent_time
    recovery.run_recovery()

    assert recovery.read_files() == {"file": b"new"}


def test_third_recovery_restores_the_state_of_the_first(recovery):
    recovery.write_files(recovery.owner, {"first/file": b"original"})
    recovery.record_start_time()
    original_time = recovery.start_time
    recovery.write_files(recovery.key, {"first/file": b"garbage"})
    recovery.record_start_time()
    garbage_time, recovery.start_time = recovery.start_time, original_time
    recovery.run_recovery()
    recovery.run_change(recovery.key, "mv", "./first", "./second")
    recovery.record_start_time()
    recovery.run_change(recovery.key, "rm", "./second/file")
    recovery.run_recovery()
    assert recovery.read_files() == {"second/file": b"original"}

    recovery.start_time = original_time
    recovery.run_recovery()
    assert recovery.read_files() == {"first/file": b"original"}
    recovery.start_time = garbage_time
    recovery.run_recovery()
    assert recovery.read_files() == {"first/file": b"garbage"}


def test_recovery_returns_to_a_time_between_alternating_recoveries(recovery):
    start_times = []
    for content in b"first", b"second":
        recovery.write_files(recovery.owner, {"file": content})
        recovery.record_start_time()
        start_times.append(recovery.start_time)
    recovery.start_time = start_times[0]
    recovery.run_recovery()
    recovery.record_start_time()

    for recovery.start_time in start_times[1], *start_times, recovery.start_time:
        recovery.run_recovery()

    assert recovery.read_files() == {"file": b"first"}


def test_restored_file_does_not_return_to_the_path_of_a_purged_rename(recovery):
    recovery.write_files(recovery.owner, {"data/file": b"original"})
    recovery.record_start_time()
    earlier_time = recovery.start_time
    recovery.record_start_time()
    recovery.run_change(recovery.key, "mv", "./data", "./hidden")
    recovery.run_recovery()
    recovery.run_change(recovery.owner, "trash", "purge", "./")
    recovery.write_files(recovery.key, {"data/file": b"garbage"})

    recovery.start_time = earlier_time
    recovery.run_recovery()

    assert recovery.read_files() == {"data/file": b"original"}


def test_plain_undeletion_keeps_the_records_of_a_directory(recovery):
    originals = {"data/file": b"first", "other/file": b"second"}
    recovery.write_files(recovery.owner, originals)
    recovery.record_start_time()
    recovery.run_change(recovery.key, "rm", "-r", "./other")
    recovery.run_change(recovery.key, "mv", "./data", "./other")
    recovery.run_change(recovery.key, "attributes", "./other", "--set=origin=attacker")
    recovery.run_change(recovery.key, "mv", "./other", "./hidden")

    assert b"was not deleted" in recovery.try_change(recovery.owner, "undelete", "./data").stderr
    recovery.run_change(recovery.owner, "undelete", "./other")
    recovery.run_recovery()

    assert recovery.read_files() == originals


def test_recovery_follows_a_plain_undeletion(recovery):
    recovery.write_files(recovery.owner, {"data/file": b"original"})
    recovery.record_start_time()
    recovery.write_files(recovery.owner, {"data/later": b"owner"})
    recovery.run_change(recovery.key, "mv", "./data", "./hidden")
    recovery.write_files(recovery.key, {"hidden/later": b"garbage"})
    for name in "file", "later":
        recovery.run_change(recovery.key, "rm", f"./hidden/{name}")
    recovery.run_change(recovery.owner, "undelete", "-r", "./")

    recovery.run_recovery()

    assert {"data/file": b"original", "data/later": b"owner"}.items() <= (
        recovery.read_files().items())


def test_undeleted_version_of_a_key_stays(recovery):
    recovery.write_files(recovery.owner, {"old": b"original"})
    recovery.record_start_time()
    for content in b"draft", b"good", b"garbage":
        recovery.write_files(recovery.key, {"new": content})
    _, good_entry = recovery.owner.get_report("trash", "list", recovery.root)
    recovery.run_change(recovery.owner, "rm", "./new")
    recovery.run_change(recovery.owner, "undelete", f"--id={good_entry['id']}", "./new")

    for _ in range(2):
        recovery.run_recovery()
        assert recovery.read_files() == {"old": b"original", "new": b"good"}


def test_undeletion_of_the_newest_version_of_a_key_does_not_select_it(recovery):
    recovery.write_files(recovery.owner, {"old": b"original"})
    recovery.record_start_time()
    for content in b"good", b"garbage":
        recovery.write_files(recovery.key, {"new": content})
    recovery.run_change(recovery.key, "rm", "./new")
    recovery.run_change(recovery.owner, "undelete", "-r", "./")

    for _ in range(2):
        recovery.run_recovery()
        assert recovery.read_files() == {"old": b"original", "new": b"good"}


def test_repetition_undoes_no_rename_of_a_later_directory(recovery):
    recovery.write_files(recovery.owner, {"current/old": b"old"})
    recovery.record_start_time()
    recovery.run_change(recovery.key, "rm", "-r", "./current")
    recovery.write_files(recovery.owner, {"next/new": b"new"})
    recovery.run_change(recovery.key, "mv", "./next", "./current")

    for _ in range(2):
        recovery.run_recovery()
        assert recovery.read_tree() == {"current": None, "current/old": b"old",
                                        "current/new": b"new"}


def test_time_before_the_recorded_recoveries_is_refused(recovery):
    recovery.write_files(recovery.owner, {"file": b"original"})
    recovery.record_start_time()
    earlier_time = recovery.start_time
    recovery.record_start_time()
    for _ in range(33):
        recovery.run_change(recovery.key, "rm", "./file")
        recovery.run_recovery()

    recovery.start_time = earlier_time
    result = recovery.try_recovery()

    assert result.returncode == 1 and b"restored too often" in result.stderr
    assert recovery.read_files() == {"file": b"original"}


@pytest.mark.parametrize("renames", [False, True])
def test_properties_of_a_directory_are_restored(recovery, renames):
    def get_properties():
        path = f"{recovery.root}/data"
        return (recovery.owner.get_report("stat", path)["attributes"],
                recovery.owner.get_report("storage-class", path))

    recovery.write_files(recovery.key, {"data/file": b"original"})
    recovery.run_change(recovery.owner, "attributes", "./data", "--set=origin=owner")
    states = []
    for value in "first", "second":
        recovery.record_start_time()
        states.append((recovery.start_time, get_properties()))
        recovery.write_files(recovery.key, {"data/file": b"garbage"})
        recovery.run_change(recovery.key, "attributes", "./data", f"--set=origin={value}",
                            f"--set={value}=1")
        recovery.run_change(recovery.key, "storage-class", "./data", "standard")
    if renames:
        recovery.run_change(recovery.key, "mv", "./data", "./hidden")

    for recovery.start_time, expected_properties in states[0], *states, states[0]:
        recovery.run_recovery()
        assert get_properties() == expected_properties


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_recoveries_restore_the_files_of_their_times(recovery, seed):
    generator = random.Random(seed)
    contents = (b"%d" % index for index in itertools.count())

    def choose_path():
        return "./" + "/".join(generator.choices("abc", k=generator.choice([1, 1, 2, 2, 3])))

    def change_tree():
        for _ in range(6):
            path = choose_path()
            rename = "mv", "--overwrite", "-T", path, choose_path()
            write = "put", "-p", "--overwrite", "-", path
            recovery.try_change(recovery.key, *generator.choice([
                ("rm", "-r", path), write, write, ("append", "-", path), rename, rename, rename]),
                stdin=next(contents))

    for _ in range(10):
        recovery.try_change(recovery.owner, "put", "-p", "-", f"{choose_path()}/b",
                            stdin=next(contents))
    states = {}
    for index in range(12):
        if index in (0, 1, 2, 5, 8):
            recovery.record_start_time()
            states[recovery.start_time] = recovery.read_files()
        if index < 3 or generator.random() < 0.5:
            change_tree()
        if index < 2:
            continue
        recovery.start_time = generator.choice(sorted(states))
        prefix = generator.choice(["", "", "", "a/", "b/"])
        result = recovery.try_recovery(path=f"{recovery.root}/{prefix}")
        if prefix and b"not restored" in result.stderr:
            continue
        assert result.returncode == 0 or b"the trash has no entry" in result.stderr
        expected_files = {name: content for name, content in states[recovery.start_time].items()
                          if name.startswith(prefix)}
        assert expected_files.items() <= recovery.read_files().items(), f"index={index}"


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_changes_are_undone(recovery, seed):
    generator = random.Random(seed)

    def choose_path():
        return "./" + "/".join(generator.choices("abc", k=generator.choice([1, 1, 2, 2, 3])))

    for index in range(12):
        recovery.try_change(recovery.key, "put", "-p", "-", f"{choose_path()}/{index % 2 * 'a'}b",
                            stdin=b"original %d" % index)
    expected_files = recovery.read_files()
    recovery.record_start_time()
    recovery.run_change(recovery.key, "append", "-", f"./{min(expected_files)}")
    for index in range(60):
        path, other_path = choose_path(), choose_path()
        rename = "mv", "--overwrite", "-T", path, other_path
        recovery.try_change(recovery.key, *generator.choice([
            ("rm", path), ("rm", "-r", path), ("rm", "--purge", path), ("mkdir", "-p", path),
            ("put", "-p", "--overwrite", "-", path), ("append", "-", path), rename, rename, rename,
            ("truncate", "--size=1", path), ("snapshot", path, other_path)]))
        if index % 20 == 0:
            expected_files[f"owner/{index}"] = b"final"
            for content in b"draft", b"final":
                recovery.write_files(recovery.owner, {f"owner/{index}": content})

    trees = []
    for _ in range(3):
        if generator.random() < 0.5:
            recovery.run_change(recovery.owner, "rm", "-r", "./")
        recovery.run_recovery()
        trees.append(recovery.read_files())
        assert expected_files.items() <= trees[-1].items()
    assert trees[0] == trees[1] == trees[2]
