"""The operator's commands around a restore, when a key or a mount is missing."""

import json
import re
import shutil
from pathlib import Path

import pytest

from local_cluster import MIB, wait_until


def test_master_configuration_accepts_a_restore_and_issues_a_key(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    masters = cluster.get_nodes(role="master")
    master_config = ("--config", masters[0].config_file)
    cluster.write_file("/file", b"content")
    cluster.run_command("master-state", "backup", tmp_path / "backup", *master_config)
    cluster.stop_nodes()
    for master in masters:
        shutil.rmtree(master.data_directory)
        Path(master.data_directory).mkdir()
    cluster.run_command("master-state", "restore", tmp_path / "backup", *master_config)
    assert "accept-restore" in cluster.get_error("cluster", "up", cluster.directory)

    assert cluster.get_report("status", *master_config)["freeze_reason"]
    wait_until(lambda: b"Checked 1 file" in cluster.try_command("fsck", *master_config).stdout)
    cluster.run_command("accept-restore", *master_config)
    cluster.run_command("team", "key", "create", "admin", "--client-config", tmp_path / "new.toml",
                        *master_config)

    cluster.run_command("stat", "/file", "--config", tmp_path / "new.toml")

    def parse_like_javascript(*arguments):
        return json.loads(cluster.run_command(*arguments, "--json"),
                          parse_int=lambda digits: int(float(digits)))

    # Of two consecutive ids above 2^53, a double can hold at most one.
    for index in range(2):
        cluster.run_command("team", "key", "create", "admin", "--client-config",
                            tmp_path / f"{index}.toml")
        cluster.write_file(f"/{index}", b"")
    assert parse_like_javascript("team", "list") == cluster.get_report("team", "list")
    for path in "/0", "/1":
        assert (parse_like_javascript("stat", path)["version"]
                == cluster.get_report("stat", path)["version"])
    key_ids = parse_like_javascript("team", "list", "admin")[0]["key_ids"]
    cluster.run_command("team", "key", "revoke", "admin", "--id", key_ids[-1])
    assert parse_like_javascript("team", "list", "admin")[0]["key_ids"] == key_ids[:-1]


def test_failed_recovery_formats_no_directory(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    master = cluster.get_nodes(role="master")[0]
    cluster.stop_nodes()
    shutil.rmtree(master.data_directory)
    Path(master.data_directory).mkdir()
    (tmp_path / "damaged").write_bytes(b"no backup")

    for action in (["recover"], ["restore", tmp_path / "absent"],
                   ["restore", tmp_path / "damaged"]):
        cluster.get_error("master-state", *action, "--config", master.config_file)
        assert not (Path(master.data_directory) / "paxos").exists()


def test_restore_after_one_with_a_later_epoch_needs_the_named_option(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    masters = cluster.get_nodes(role="master")
    master_config = ("--config", masters[0].config_file)
    cluster.write_file("/file", b"content")
    cluster.run_command("master-state", "backup", tmp_path / "backup", *master_config)

    def restore_backup(*options):
        cluster.stop_nodes()
        for master in masters:
            shutil.rmtree(master.data_directory)
            Path(master.data_directory).mkdir()
        cluster.run_command("master-state", "restore", tmp_path / "backup", *options,
                            *master_config)
        assert "accept-restore" in cluster.get_error("cluster", "up", cluster.directory)

    restore_backup("--min-restore-epoch", 3_900_000_000)
    cluster.run_command("accept-restore")
    cluster.write_file("/given-up", b"content")
    restore_backup()
    min_epoch = int(re.search(r"--min-restore-epoch (\d+)", cluster.get_error("accept-restore"))[1])
    assert 3_900_000_000 < min_epoch <= 3_900_000_000 + 7 * 86400
    restore_backup("--min-restore-epoch", min_epoch)
    cluster.run_command("accept-restore")

    assert cluster.list_names("/") == ["file"]
    cluster.stop_nodes()
    assert "too large" in cluster.get_error("master-state", "recover", "--min-restore-epoch",
                                            2**32, *master_config)


@pytest.mark.root
def test_recovery_on_a_full_disk_names_the_data_directory(cluster, create_file_system, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    survivor = cluster.get_leader()
    data_directory = Path(survivor.data_directory)
    cluster.stop_nodes()
    shutil.move(data_directory, tmp_path / "state")
    create_file_system(data_directory, 200 * MIB)
    shutil.copytree(tmp_path / "state", data_directory, dirs_exist_ok=True)
    filler = data_directory / "filler"
    with filler.open("wb", buffering=0) as file, pytest.raises(OSError, match="No space"):
        while True:
            file.write(bytes(1024))
    command = ("master-state", "recover", "--uncommitted=keep", "--config", survivor.config_file)

    error = cluster.get_error(*command)

    assert "No space" in error and str(data_directory) in error
    assert "trash purge" not in error
    filler.unlink()
    cluster.run_command(*command)
