"""Keys, private directories, grants and quotas."""

import os
import stat

import pytest

from local_cluster import MIB, CommandLine, generate_bytes
from mounts import run_mount


def test_secrets_are_in_private_files_and_not_in_logs(shared_cluster, add_team):
    _, client = add_team()

    for file in [client.config_file, shared_cluster.config_file,
                 shared_cluster.directory / "cluster.key"]:
        assert stat.S_IMODE(file.stat().st_mode) == 0o600
    for log_file in shared_cluster.directory.rglob("*.log"):
        assert client.get_config()["secret_key"].encode() not in log_file.read_bytes()


def test_team_add_keeps_existing_configuration_file(shared_cluster):
    config = shared_cluster.get_config()

    shared_cluster.get_error("team", "add", "unused", "--client-config", shared_cluster.config_file)

    assert shared_cluster.get_config() == config
    assert "unused" not in shared_cluster.list_names("/")


def test_access_to_another_team_follows_grants(add_team):
    (owner_name, owner), (other_name, other) = add_team(), add_team()
    path = f"/{owner_name}/file"
    owner.write_file(path, b"content")

    for arguments in [("cat", path), ("ls", f"/{owner_name}"), ("rm", path), ("locate", path),
                      ("snapshot", path, f"/{other_name}/copy"),
                      ("concat", path, f"/{other_name}/copy"),
                      ("team", "grant", owner_name, other_name, "read")]:
        assert "permission denied" in other.get_error(*arguments), arguments

    owner.run_command("team", "grant", owner_name, other_name, "read")
    assert other.read_file(path) == b"content"
    other.get_error("append", "-", path, stdin=b"!")
    owner.run_command("team", "grant", owner_name, other_name, "write")
    other.run_command("append", "-", path, stdin=b"!")
    owner.run_command("team", "grant", owner_name, other_name, "none")
    other.get_error("cat", path)
    assert owner.read_file(path) == b"content!"


def test_administration_needs_administrator_key(add_team, tmp_path):
    name, client = add_team()
    for arguments in [("status",), ("drain", "rack1"), ("team", "quota", name, "--bytes=0"),
                      ("team", "add", "other", "--client-config", tmp_path / "other"),
                      ("maintenance", "rack1", "--for=1m"), ("background", "--set=repair=0")]:
        assert "administrator" in client.get_error(*arguments), arguments


def test_wrong_secret_is_refused(add_team):
    name, client = add_team()
    secret = client.get_config()["secret_key"]
    client.config_file.write_text(client.config_file.read_text().replace(secret, secret[::-1]))

    error = client.get_error("ls", f"/{name}")

    assert "secret_key" in error and secret[::-1] not in error


def test_rotated_key_works_and_revoked_key_is_refused(add_team, tmp_path):
    name, old_client = add_team()
    [old_key_id] = old_client.get_report("team", "list")[0]["key_ids"]
    old_client.run_command("team", "key", "create", name, "--client-config", tmp_path / "new.toml")
    new_client = CommandLine(tmp_path / "new.toml")

    new_client.run_command("team", "key", "revoke", name, "--id", old_key_id)

    new_client.write_file(f"/{name}/file", b"content")
    assert "revoked" in old_client.get_error("cat", f"/{name}/file")


def test_full_quota_refuses_writes_and_damages_nothing(shared_cluster, add_team):
    name, client = add_team()
    path, content = f"/{name}/file", generate_bytes(2 * MIB)
    shared_cluster.run_command("team", "quota", name, "--bytes=3MiB", "--files=2")
    client.write_file(path, content)

    assert "quota" in client.get_error("put", "-", f"/{name}/large", stdin=content)
    assert "quota" in client.get_error("append", "--record", "-", path, stdin=content)
    client.write_file(f"/{name}/small", b"x")
    assert "quota" in client.get_error("put", "-", f"/{name}/third", stdin=b"x")

    assert client.list_names(f"/{name}") == ["file", "small"]
    assert client.read_file(path) == content
    [team] = client.get_report("team", "list", name)
    assert (team["used_bytes"], team["used_files"]) == (2 * MIB + 1, 2)
    client.run_command("rm", path)
    [team] = client.get_report("team", "list", name)
    assert (team["used_bytes"], team["trash_bytes"], team["trash_files"]) == (1, 2 * MIB, 1)


def test_mount_reports_the_quota_as_its_capacity(shared_cluster, add_team, tmp_path):
    name, client = add_team()
    shared_cluster.run_command("team", "quota", name, "--bytes=8MiB", "--files=5")
    client.write_file(f"/{name}/file", generate_bytes(2 * MIB))

    with (run_mount(client, tmp_path / "team") as team_mount,
          run_mount(shared_cluster, tmp_path / "root") as root_mount):
        for usage in os.statvfs(team_mount), os.statvfs(root_mount / name):
            assert usage.f_blocks * usage.f_frsize == 8 * MIB
            assert usage.f_bavail * usage.f_frsize == 6 * MIB
            assert (usage.f_files, usage.f_ffree) == (5, 4)
        assert os.statvfs(root_mount).f_blocks > usage.f_blocks


def test_read_only_key_changes_nothing_through_any_interface(add_team, gateway, expect_error,
                                                             tmp_path):
    name, owner = add_team()
    path = f"/{name}/file"
    owner.write_file(path, b"content")
    reader = CommandLine(tmp_path / "reader.toml")
    owner.run_command("team", "key", "create", name, "--read-only",
                      "--client-config", reader.config_file)

    assert reader.read_file(path) == b"content"
    assert "read-only" in reader.get_error("append", "-", path, stdin=b"!")
    s3 = gateway.create_client(reader)
    assert s3.get_object(Bucket=name, Key="file")["Body"].read() == b"content"
    with expect_error("AccessDenied"):
        s3.put_object(Bucket=name, Key="file", Body=b"!")
    with expect_error("AccessDenied"):
        s3.delete_object(Bucket=name, Key="file")
    with run_mount(reader, tmp_path / "mount", "--path", f"/{name}") as mount:
        assert (mount / "file").read_bytes() == b"content"
        with pytest.raises(PermissionError):
            (mount / "file").write_bytes(b"!")
    assert owner.read_file(path) == b"content"

    [key_id] = owner.get_report("team", "list")[0]["read_only_key_ids"]
    owner.run_command("team", "key", "revoke", name, "--id", key_id)
    assert "revoked" in reader.get_error("cat", path)


def test_removed_team_loses_its_key_and_frees_its_name(shared_cluster, add_team, tmp_path):
    name, client = add_team()
    client.write_file(f"/{name}/file", b"content")
    assert "not empty" in shared_cluster.get_error("team", "remove", name)
    client.run_command("rm", "--purge", f"/{name}/file")

    shared_cluster.run_command("team", "remove", name)

    assert name not in shared_cluster.list_names("/")
    shared_cluster.run_command("team", "add", name, "--client-config", tmp_path / "new.toml")
    CommandLine(tmp_path / "new.toml").write_file(f"/{name}/file", b"new")
    assert "revoked" in client.get_error("cat", f"/{name}/file")
