"""`team key create` with --no-purge, --path, --expires and --label, and read-only snapshots."""

import errno
import os
import subprocess
import uuid

import pytest

from local_cluster import MIB, CommandLine, generate_bytes, wait_until
from mirrors import SMALL_CLUSTER_OPTIONS, Mirror, describe_tree
from mounts import get_errno, run_mount


class Team:
    def __init__(self, name, owner, directory):
        self.name, self.owner, self.directory = name, owner, directory
        self.root = f"/{name}"

    def create_key(self, *options):
        path = self.directory / uuid.uuid4().hex
        self.owner.run_command("team", "key", "create", self.name, "--client-config", path,
                               *options)
        return CommandLine(path)

    def expand_paths(self, arguments):
        """An argument that begins with "./" is a path in the team's directory."""
        return [self.root + argument[1:] if argument.startswith("./") else argument
                for argument in arguments]

    def read_trash(self):
        """Restores every entry, and returns its path and content in the order of deletion."""
        entries = []
        for entry in self.owner.get_report("trash", "list", self.root):
            path = f"{self.root}/restored-{entry['id']}"
            self.owner.run_command("undelete", entry["path"], "--id", entry["id"], "--to", path)
            entries.append((entry["path"][len(self.root) + 1:], self.owner.read_file(path)))
        return entries


@pytest.fixture
def team(add_team, tmp_path):
    return Team(*add_team(), tmp_path)


@pytest.mark.parametrize("change", [
    ("rm", "./file"), ("put", "--overwrite", "-", "./file"), ("append", "-", "./file"),
    ("write", "--offset=2", "-", "./file"), ("truncate", "--size=0", "./file"),
    ("truncate", "--size=1MiB", "./file"), ("mv", "./file", "./other"),
    ("attributes", "./file", "--set=posix.symlink=x")])
def test_each_change_leaves_the_earlier_file_in_the_trash(team, change):
    key = team.create_key("--no-purge")
    key.write_file(f"{team.root}/file", b"original")

    key.run_command(*team.expand_paths(change), stdin=b"garbage")

    assert team.read_trash() == [("file", b"original")]


def test_no_purge_key_cannot_empty_or_bypass_the_trash(team, add_team):
    other_name, other_owner = add_team()
    other_owner.run_command("team", "grant", other_name, team.name, "write")
    key = team.create_key("--no-purge")
    for name in ("deleted", "directory/file"):
        key.run_command("put", "--parents", "-", f"{team.root}/{name}", stdin=b"original")
    key.run_command("rm", f"{team.root}/deleted")

    for arguments in (("trash", "purge", "./"), ("rm", "--purge", "./directory/file"),
                      ("rm", "-r", "--purge", "./directory"),
                      ("mv", "./directory", f"/{other_name}/taken"),
                      ("undelete", "./deleted", "--to", "./elsewhere")):
        assert "--no-purge" in key.get_error(*team.expand_paths(arguments))
    assert key.try_command("write", "--offset=0", "-", f"{team.root}/directory",
                           stdin=b"1").returncode == 1
    assert key.try_command("mv", *team.expand_paths(["./directory/file", "./a/b"])).returncode == 1

    assert team.read_trash() == [("deleted", b"original")]
    assert key.read_file(f"{team.root}/directory/file") == b"original"


def test_change_is_refused_if_the_trash_has_no_room_for_the_earlier_file(shared_cluster, team):
    shared_cluster.run_command("team", "quota", team.name, "--bytes=10")
    key = team.create_key("--no-purge")
    key.write_file(f"{team.root}/file", b"0123456789")
    write = ("write", "--offset=0", "-", f"{team.root}/file")
    key.run_command(*write, stdin=b"a")

    assert "quota" in key.get_error(*write, stdin=b"b")
    assert key.read_file(f"{team.root}/file") == b"a123456789"


@pytest.mark.root
def test_mount_copies_a_new_file_only_before_it_is_overwritten(team, tmp_path):
    content = generate_bytes(5 * MIB)
    with run_mount(team.create_key("--no-purge", "--path", team.root), tmp_path / "mount", "--path",
                   team.root) as mount:
        with open(mount / "partial", "wb", buffering=0) as file:
            for offset in range(0, len(content), MIB):
                file.write(content[offset:offset + MIB])
                os.fsync(file.fileno())
        (mount / "partial").chmod(0o600)
        (mount / "partial").rename(mount / "file")
        assert team.owner.get_report("trash", "list", team.root) == []

        with open(mount / "file", "r+b", buffering=0) as file:
            file.write(b"encrypted")
            os.fsync(file.fileno())
            (mount / "file").unlink()
            assert get_errno(file.truncate, 0) in (errno.EACCES, errno.EPERM)

    assert team.read_trash() == [("file", content), ("file", b"encrypted" + content[9:])]


@pytest.mark.parametrize("option", ["--no-purge", "--expires=1h", "--path=./"])
def test_restricted_key_manages_no_keys_or_grants(team, add_team, option, tmp_path):
    key = team.create_key(option.replace("./", team.root))
    first_key_id = team.owner.get_report("team", "key", "list", team.name)[0]["id"]
    create = ("key", "create", team.name, "--client-config", tmp_path / "new")
    for arguments in (create, (*create, "--read-only"), (*create, "--label=x"),
                      ("key", "revoke", team.name, "--id", first_key_id),
                      ("grant", team.name, add_team()[0], "write")):
        assert "cannot manage keys or grants" in key.get_error("team", *arguments)


def test_key_expires_and_is_listed_until_then(shared_cluster, team, tmp_path):
    team.create_key("--label=nightly restic", "--no-purge", "--expires=30d", "--path",
                    f"{team.root}//repository/")
    team.create_key("--label=spare").run_command("team", "key", "create", team.name,
                                                 "--client-config", tmp_path / "new")
    key = team.create_key("--read-only", "--expires=300ms")
    wait_until(lambda: b"revoked" in key.try_command("ls", team.root).stderr)

    keys = team.owner.get_report("team", "key", "list", team.name)
    assert [(key["access"], key["path"], bool(key["expires"]), key["label"]) for key in keys] == [
        ("write", None, False, ""), ("no-purge", f"{team.root}/repository", True, "nightly restic"),
        ("write", None, False, "spare"), ("write", None, False, "")]
    create = ("team", "key", "create", "--client-config", tmp_path / "refused")
    for arguments in (("admin", "--no-purge"), (team.name, "--path="), (team.name, "--path=x"),
                      (team.name, "--path=/other"), (team.name, "--expires=0s"),
                      (team.name, "--label=" + "x" * 256)):
        assert shared_cluster.try_command(*create, *arguments).returncode in (1, 2)


def test_key_with_a_path_reaches_nothing_else(team, gateway):
    for name in ("in/file", "in2/file", "deleted"):
        team.owner.run_command("put", "--parents", "-", f"{team.root}/{name}", stdin=b"1")
    team.owner.run_command("rm", f"{team.root}/deleted")
    [trash_entry] = team.owner.get_report("trash", "list", team.root)
    outside_id = team.owner.get_report("stat", f"{team.root}/in2")["file_id"]
    gateway.create_client(team.owner).create_multipart_upload(Bucket=team.name, Key="in2/upload")
    outside = describe_tree(team.owner, f"{team.root}/in2")
    key = team.create_key("--path", f"{team.root}/in")

    for arguments in (
            ("cat", "./in2/file"), ("cat", f"@{outside_id}/file"), ("stat", "./in2"), ("ls", "./"),
            ("put", "-", "./new"), ("append", "-", "./in2/file"), ("mkdir", "./in2/new"),
            ("write", "--offset=0", "-", "./in2/file"), ("truncate", "--size=0", "./in2/file"),
            ("rm", "./in2/file"), ("mv", "./in2/file", "./in/new"), ("mv", "./in/file", "./new"),
            ("snapshot", "./in2", "./in/new"), ("snapshot", "./in", "./new"),
            ("concat", "./in2/file", "./in/new"), ("attributes", "./", "--set=a=b"),
            ("trash", "list", "./"), ("trash", "purge", "./"), ("undelete", "./deleted"),
            ("undelete", "./in", "--id", trash_entry["id"], "--to", "./in/new")):
        result = key.try_command(*team.expand_paths(arguments), stdin=b"2")
        assert result.returncode == 1, arguments
        assert b"limited to" in result.stderr or "--id" in arguments, arguments
    assert key.get_report("uploads", "list") == []
    assert describe_tree(team.owner, f"{team.root}/in2") == outside

    s3 = gateway.create_client(key)
    # rclone begins each upload with this request.
    s3.create_bucket(Bucket=team.name)
    upload = {"Bucket": team.name, "Key": "in/parts"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etag = s3.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]
    s3.complete_multipart_upload(**upload,
                                 MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    assert [entry["Key"] for entry in s3.list_objects_v2(Bucket=team.name, Prefix="in/")[
        "Contents"]] == ["in/file", "in/parts"]
    s3.delete_object(Bucket=team.name, Key="in/file")
    key.run_command("undelete", f"{team.root}/in/file")
    mirror = Mirror(key, f"{team.root}/in", team.create_key("--no-purge", "--path",
                                                            f"{team.root}/copy"),
                    f"{team.root}/copy")
    mirror.run_sync()
    mirror.check_equal_trees()


@pytest.mark.parametrize("later_changes", [
    [], [("put", "-", "./tree/data")], [("put", "-", "./tree/data"), ("rm", "./tree/data")],
    [("put", "--parents", "-", "./tree/data/a/inner")]])
def test_oldest_versions_displace_what_has_taken_their_paths(team, later_changes):
    paths = [f"{team.root}/tree/data/{name}" for name in "ab"]
    for path in paths:
        team.owner.run_command("put", "--parents", "-", path, stdin=b"original")
    key = team.create_key("--no-purge")
    for change in (*(("rm", path) for path in paths), ("rm", "-r", "./tree/data"), *later_changes,
                   ("rm", "-r", "./tree")):
        key.run_command(*team.expand_paths(change), stdin=b"garbage")

    team.owner.run_command("undelete", "-r", "--oldest", f"{team.root}/tree")

    assert [team.owner.read_file(path) for path in paths] == [b"original"] * 2


@pytest.mark.programs
def test_restic_repository_survives_its_own_key(team, gateway, tmp_path):
    repository = f"{team.root}/repository"
    key = team.create_key("--no-purge", "--path", repository)
    environment = {"PATH": "/usr/bin:/bin", "HOME": str(tmp_path), "RESTIC_PASSWORD": "password",
                   "RESTIC_REPOSITORY": f"s3:{gateway.url}{repository}",
                   "AWS_ACCESS_KEY_ID": key.get_config()["access_key"],
                   "AWS_SECRET_ACCESS_KEY": key.get_config()["secret_key"]}

    def run_restic(*arguments):
        subprocess.run(["restic", *arguments], env=environment, cwd=tmp_path, check=True)

    run_restic("init")
    for seed in (1, 2):
        (tmp_path / "data").write_bytes(generate_bytes(3 * MIB, seed))
        run_restic("backup", "data")
    run_restic("forget", "--keep-last=1", "--prune")
    team.owner.run_command("trash", "purge", repository)

    for entry in key.get_report("ls", "-r", repository):
        for _ in range(2 if entry["type"] == "file" else 0):
            key.run_command("write", "--offset=0", "-", entry["path"], stdin=os.urandom(16))
    key.run_command("rm", "-r", repository)
    assert key.try_command("trash", "purge", repository).returncode == 1

    team.owner.run_command("undelete", "-r", "--oldest", repository)
    run_restic("check", "--read-data")
    run_restic("restore", "latest", "--target=restored")
    assert (tmp_path / "restored/data").read_bytes() == generate_bytes(3 * MIB, 2)


def test_team_cannot_change_or_remove_a_read_only_snapshot(shared_cluster, team):
    owner = team.owner
    for name in ("live/inner/file", "deleted", "other"):
        owner.run_command("put", "--parents", "-", f"{team.root}/{name}", stdin=b"1")
    for arguments in (("rm", "./deleted"), ("mkdir", "./all"),
                      ("snapshot", "--read-only", "--expires=1h", "./live", "./all/monday"),
                      ("snapshot", "--read-only", "--expires=1h", "./other", "./locked"),
                      ("rm", "-r", "--purge", "./live")):
        owner.run_command(*team.expand_paths(arguments))
    snapshot, file = f"{team.root}/all/monday", "./all/monday/inner/file"
    original = describe_tree(owner, snapshot)

    for arguments in (
            ("put", "--overwrite", "-", file), ("put", "-", f"{file}2"), ("append", "-", file),
            ("append", "-", f"{file}2"), ("write", "--offset=0", "-", file), ("rm", file),
            ("truncate", "--size=0", file), ("mv", file, "./moved"), ("mkdir", f"{file}2"),
            ("mv", "--overwrite", "./other", file), ("attributes", file, "--set=a=b"),
            ("attributes", snapshot, "--set=a=b"), ("lock", "--for=2h", file),
            ("undelete", "./deleted", "--to", f"{file}2"), ("snapshot", "./other", f"{file}2"),
            ("concat", "./other", f"{file}2"), ("rm", "-r", snapshot), ("mv", snapshot, "./moved"),
            ("rm", "./locked")):
        assert "read-only snapshot" in owner.get_error(*team.expand_paths(arguments), stdin=b"2")
    for arguments in (("rm", "-r", "--purge", "./all"), ("mv", "./all", "./moved")):
        assert "retention lock" in owner.get_error(*team.expand_paths(arguments))

    assert describe_tree(owner, snapshot) == original
    assert owner.get_report("stat", snapshot)["read_only_until"]
    owner.run_command("snapshot", snapshot, f"{team.root}/live")
    owner.run_command("rm", f"{team.root}/live/inner/file")
    shared_cluster.run_command("rm", "-r", snapshot)


def test_directory_is_removable_once_its_read_only_snapshots_are_removed(shared_cluster, team):
    live, parent = team.expand_paths(["./live", "./all"])
    team.owner.run_command("mkdir", "-p", f"{parent}/inner")
    team.owner.write_file(live, b"1")
    snapshots = [f"{parent}/first", f"{parent}/inner/second"]
    for path in snapshots:
        team.owner.run_command("snapshot", "--read-only", "--expires=1h", live, path)

    for path in snapshots:
        assert "retention lock" in team.owner.get_error("rm", "-r", parent)
        shared_cluster.run_command("rm", path)

    team.owner.run_command("rm", "-r", parent)


def test_s3_delete_keeps_a_directory_that_has_a_storage_class(team, gateway):
    outer = f"{team.root}/outer"
    team.owner.run_command("put", "--parents", "-", f"{outer}/inner/file", stdin=b"1")
    team.owner.run_command("storage-class", outer, "standard")
    s3 = gateway.create_client(team.create_key("--no-purge", "--path", f"{outer}/inner"))

    s3.delete_object(Bucket=team.name, Key="outer/inner/file")

    assert f"set on {outer}".encode() in team.owner.run_command("storage-class", outer)
    assert team.owner.list_names(outer) == []


def test_long_scan_of_one_team_does_not_delay_the_charge_of_another(cluster):
    cluster.start_nodes(*SMALL_CLUSTER_OPTIONS)
    for name in ("first", "second"):
        cluster.run_command("team", "add", name, "--client-config", cluster.directory / name)
        cluster.write_file(f"/{name}/0", b"1")
    # The scan of these 2^25 extents takes over 250 s.
    cluster.run_command("mkdir", "/first/tree")
    for index in range(5):
        cluster.run_command("concat", *[f"/first/{index}"] * 8, f"/first/{index + 1}")
    cluster.run_command("mv", "/first/5", "/first/tree")
    for index in range(10):
        cluster.run_command("snapshot", "/first/tree", "/first/copy")
        cluster.run_command("mv", "/first/copy", f"/first/tree/copy{index}")
    for name in ("first", "second"):
        cluster.run_command("snapshot", "--read-only", "--expires=1h", f"/{name}/0",
                            f"/{name}/kept")

    cluster.run_command("rm", "--purge", "/second/0")

    wait_until(lambda: cluster.get_report("team", "list", "second")[0]["used_bytes"] == 1)


def test_read_only_snapshots_are_charged_for_the_bytes_that_they_alone_keep(shared_cluster, team):
    def get_used_bytes():
        return team.owner.get_report("team", "list", team.name)[0]["used_bytes"]

    shared_cluster.run_command("team", "quota", team.name, "--bytes=4MiB")
    file = f"{team.root}/live/file"
    team.owner.run_command("put", "--parents", "-", file, stdin=generate_bytes(3 * MIB))
    for name in ("monday", "tuesday"):
        team.owner.run_command("snapshot", "--read-only", "--expires=1h", f"{team.root}/live",
                               f"{team.root}/{name}")
    assert get_used_bytes() == 3 * MIB

    team.owner.run_command("write", "--offset=1000", "-", file, stdin=generate_bytes(MIB))

    wait_until(lambda: get_used_bytes() == 4 * MIB)
    assert "quota" in team.owner.get_error("put", "-", f"{team.root}/new", stdin=b"1")


def test_read_only_snapshots_stay_within_the_quota(shared_cluster, team):
    shared_cluster.run_command("team", "quota", team.name, "--bytes=1MiB")
    path = f"{team.root}/file"
    for index in range(5):
        result = team.owner.try_command("put", "-", path, stdin=generate_bytes(MIB, index))
        if result.returncode != 0:
            break
        team.owner.run_command("snapshot", "--read-only", "--expires=1h", path, f"{path}{index}")
        team.owner.run_command("rm", "--purge", path)

    assert b"quota" in result.stderr
    # A scan can find one snapshot still shared with the file, and another one can be unscanned.
    assert team.owner.get_report("stat", team.root)["size"] <= 3 * MIB


def test_read_only_snapshot_becomes_an_ordinary_one(team):
    paths = team.expand_paths(["./live", "./copy"])
    team.owner.run_command("put", "--parents", "-", f"{paths[0]}/file", stdin=b"1")
    for options in (["--read-only"], ["--expires=1h"], ["--read-only", "--expires=0s"]):
        assert team.owner.try_command("snapshot", *options, *paths).returncode in (1, 2)
    team.owner.run_command("snapshot", "--read-only", "--expires=300ms", *paths)
    wait_until(lambda: team.owner.try_command("rm", f"{paths[1]}/file").returncode == 0)
    team.owner.run_command("rm", "-r", paths[1])
