"""Tree copies across a restore of the masters."""

from local_cluster import COMMAND_TIMEOUT_SECONDS, RETRYABLE_EXIT_STATUS, wait_until
from test_master_recovery import empty_data_directories, start_restored_cluster
from traced_commands import TracedCommands


def test_tree_upload_fails_if_a_restore_undoes_its_files(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    masters = cluster.get_nodes(role="master")
    backup_arguments = (tmp_path / "backup", "--config", masters[0].config_file)
    tree = tmp_path / "tree"
    tree.mkdir()
    for name in ("held", "stored"):
        (tree / name).write_bytes(b"content")
    cluster.run_command("mkdir", "/tree")
    cluster.run_command("master-state", "backup", *backup_arguments)

    with TracedCommands(cluster, tmp_path / "trace") as commands:
        with commands.suspend_command("pread64", 1, [], "put", "-r", tree, "/",
                                      traced_path=tree / "held") as upload:
            wait_until(lambda: cluster.list_names("/tree") == ["stored"])
            cluster.stop_nodes()
            empty_data_directories(masters)
            cluster.run_command("master-state", "restore", *backup_arguments)
            start_restored_cluster(cluster)

        assert upload.wait(COMMAND_TIMEOUT_SECONDS) == 1


def test_download_from_a_frozen_cluster_deletes_no_local_file(cluster, tmp_path):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    masters = cluster.get_nodes(role="master")
    backup_arguments = (tmp_path / "backup", "--config", masters[0].config_file)
    cluster.run_command("put", "--parents", "-", "/tree/old", stdin=b"old")
    cluster.run_command("master-state", "backup", *backup_arguments)
    cluster.write_file("/tree/new", b"new")
    download = ("get", "-r", "--update", "/tree/.", tmp_path / "copy")
    cluster.run_command(*download)
    cluster.stop_nodes()
    empty_data_directories(masters)
    cluster.run_command("master-state", "restore", *backup_arguments)
    assert "accept-restore" in cluster.get_error("cluster", "up", cluster.directory)

    cluster.run_command(*download)
    assert "frozen" in cluster.get_error(*download, "--delete", "--timeout=3s",
                                         exit_status=RETRYABLE_EXIT_STATUS)
    assert (tmp_path / "copy/new").read_bytes() == b"new"
