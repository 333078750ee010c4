"""Changes and damage that copies do not detect, and the limits of the trash and its recovery."""

import mmap
import os
import select
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from botocore.exceptions import ClientError

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import COMMAND_TIMEOUT_SECONDS, MIB
from mirrors import Mirror
from mounts import open_descriptor
from s3_gateway import Gateway
from test_corruption import CONTENT, DAMAGED_OFFSET, flip_bit
from test_tree_recovery import Recovery
from test_tree_updates import TreePair
from test_upload_input import block_page_faults
from traced_commands import TracedCommands

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(raises=BrokenPromiseError, strict=True)]


@pytest.mark.root
@pytest.mark.skipif(not os.path.exists("/dev/userfaultfd"), reason="needs /dev/userfaultfd")
def test_upload_waits_for_a_direct_write(shared_cluster, directory, tmp_path):
    source = tmp_path / "file"
    source.write_bytes(b"1" * 8 * MIB)
    data = mmap.mmap(-1, 8 * MIB, mmap.MAP_PRIVATE)
    with (open_descriptor(source, os.O_WRONLY | os.O_DIRECT) as descriptor,
          ThreadPoolExecutor() as executor):
        os.fsync(descriptor)
        with block_page_faults(data, 4 * MIB) as faults:
            data[:4 * MIB] = b"2" * 4 * MIB
            write = executor.submit(os.write, descriptor, data)
            assert select.select([faults], [], [], COMMAND_TIMEOUT_SECONDS)[0]
            upload = shared_cluster.start_command("put", source, directory)
            with suppress(subprocess.TimeoutExpired):
                upload.wait(COMMAND_TIMEOUT_SECONDS)
        assert write.result() == len(data)

    check_promise(upload.wait() != 0 or shared_cluster.read_file(f"{directory}/file") == data[:],
                  "put overtook the direct write")


def test_tree_upload_does_not_recreate_a_removed_file(shared_cluster, directory, tmp_path):
    trees = TreePair("put", shared_cluster, directory, tmp_path)
    trees.write_source({"file": b"local"})

    with TracedCommands(shared_cluster, tmp_path / "trace") as commands:
        with commands.suspend_command("listxattr", 1, [],
                                      *trees.get_arguments("--overwrite")) as process:
            shared_cluster.write_file(f"{directory}/file", b"newer")
            shared_cluster.run_command("rm", f"{directory}/file")
        process.wait(COMMAND_TIMEOUT_SECONDS)

    check_promise(shared_cluster.list_names(directory) == [], "the removed file has returned")


def test_large_s3_copy_of_unnoticed_damage_replaces_nothing(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=1MiB")
    cluster.run_command("mkdir", "/bucket")
    cluster.write_file("/bucket/source", CONTENT)
    cluster.write_file("/bucket/destination", b"readable")
    for replica_file in cluster.wait_for_sealed_replicas("/bucket/source", DAMAGED_OFFSET):
        flip_bit(replica_file, DAMAGED_OFFSET)
    cluster.run_command("truncate", "/bucket/source", "--size=6GiB")

    with Gateway(cluster) as gateway, suppress(ClientError):
        gateway.create_client().copy_object(Bucket="bucket", Key="destination",
                                            CopySource="bucket/source")

    check_promise(cluster.get_report("stat", "/bucket/destination")["size"] == len(b"readable"),
                  "the copy has replaced a readable object with an unreadable one")


# Under load, the appends can pause for the time of a whole read.
@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_s3_copy_computes_the_checksum_of_a_growing_file(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.run_command("mkdir", "/bucket")
    cluster.write_file("/bucket/part", bytes(range(256)) * (MIB // 16))
    cluster.run_command("concat", *["/bucket/part"] * 32, "/bucket/log")

    with Gateway(cluster) as gateway, ThreadPoolExecutor() as executor:
        request = executor.submit(gateway.send_request, "PUT", "/bucket/copy", b"", {
            "x-amz-copy-source": "/bucket/log", "x-amz-checksum-algorithm": "SHA256"})
        while not request.done():
            cluster.run_command("append", "-", "/bucket/log", stdin=b"line")
        status, _ = request.result()

    assert status in (200, 503)
    check_promise(status == 200, "the gateway has read the source again after each append")


def test_wrong_source_deletes_no_small_directory(shared_cluster, directory, tmp_path):
    trees = TreePair("get", shared_cluster, directory, tmp_path)
    trees.write_source({"photo": b"1"})
    trees.write_destination({"reel": b"2"})

    shared_cluster.try_command(*trees.get_arguments("--delete"))

    check_promise("reel" in trees.read_destination(), "the only copy of a file was deleted")


def test_sync_with_a_failed_file_keeps_the_previous_instant(shared_cluster, directory, add_team):
    team_name, _ = add_team()
    shared_cluster.run_command("team", "quota", team_name, "--bytes=1MiB")
    mirror = Mirror(shared_cluster, directory, shared_cluster, f"/{team_name}")
    mirror.write_source_files({"index": b"first"})
    mirror.run_sync()
    mirror.write_source_files({"pack": bytes(2 * MIB), "index": b"second"})

    assert "quota" in mirror.get_error()

    check_promise(shared_cluster.read_file(f"/{team_name}/index") == b"first",
                  "the destination has the new index without its pack")


def test_finish_sync_needs_no_base_from_the_trash(shared_cluster, directory, add_team):
    team_name, _ = add_team()
    shared_cluster.run_command("team", "quota", team_name, "--bytes=5MiB")
    mirror = Mirror(shared_cluster, directory, shared_cluster, f"/{team_name}")
    mirror.write_source_files({"log": b"1" * (3 * MIB)})
    mirror.run_sync()
    mirror.change_source("mv", "./log", "./log.1")
    mirror.write_source_files({"log": b"2" * (3 * MIB - 1)})
    assert "log.1: quota" in mirror.get_error()
    shared_cluster.run_command("team", "quota", team_name, "--bytes=1GiB")

    # This stands for the end of trash.lifetime.
    shared_cluster.run_command("trash", "purge", f"/{team_name}")

    result = shared_cluster.try_command("finish-sync", f"/{team_name}")
    check_promise(result.returncode == 0, result.stderr.decode())


def test_download_notices_a_mapped_store_on_tmpfs(shared_cluster, directory, tmp_path,
                                                  memory_directory):
    trees = TreePair("get", shared_cluster, directory, memory_directory)
    trees.write_source({"file": b"stored"})
    trees.write_destination({"extra": b"old"})
    path = trees.local_directory / "extra"

    with (path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping,
          TracedCommands(shared_cluster, tmp_path / "trace") as commands):
        mapping[:1] = b"1"
        with commands.suspend_command("flock", 1, [],
                                      *trees.get_arguments("--overwrite", "--delete")) as process:
            mapping[:1] = b"2"
        process.wait(COMMAND_TIMEOUT_SECONDS)

    check_promise(path.exists(), "get deleted a file that was written since its listing")


def test_recovery_undoes_the_rename_of_a_rewritten_directory(add_team, tmp_path):
    recovery = Recovery(*add_team(), tmp_path)
    recovery.write_files(recovery.owner, {"logs/current": b"first "})
    recovery.record_start_time()
    recovery.run_change(recovery.owner, "append", "-", "./logs/current")
    recovery.write_files(recovery.owner, {"logs/next": b"second"})
    recovery.run_change(recovery.key, "mv", "./logs", "./hidden")

    recovery.try_recovery()

    check_promise("logs/current" in recovery.read_files(), "the directory keeps the key's name")
