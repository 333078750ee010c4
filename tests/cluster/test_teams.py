"""Keys, private directories, grants and quotas."""

import stat

from local_cluster import MIB, CommandLine, generate_bytes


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
