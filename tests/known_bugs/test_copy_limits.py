"""Changes and damage that copies do not detect, and the limits of the trash and its recovery."""

import mmap
import os
import select
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import COMMAND_TIMEOUT_SECONDS, MIB
from mirrors import SMALL_CLUSTER_OPTIONS, Mirror
from mounts import open_descriptor
from s3_gateway import Gateway
from test_concurrent_writes import NO_RENAME_FLAGS
from test_partial_files import NO_LINKS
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


def test_tree_upload_does_not_recreate_a_purged_file(shared_cluster, directory, tmp_path):
    trees = TreePair("put", shared_cluster, directory, tmp_path)
    trees.write_source({"file": b"local"})

    with TracedCommands(shared_cluster, tmp_path / "trace") as commands:
        with commands.suspend_command("listxattr", 1, [],
                                      *trees.get_arguments("--overwrite")) as process:
            shared_cluster.write_file(f"{directory}/file", b"newer")
            shared_cluster.run_command("rm", "--purge", f"{directory}/file")
        process.wait(COMMAND_TIMEOUT_SECONDS)

    check_promise(shared_cluster.list_names(directory) == [], "the removed file has returned")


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


def test_sync_notices_a_move_inside_a_formerly_excluded_directory(shared_cluster, directory):
    mirror = Mirror(shared_cluster, f"{directory}/source", shared_cluster, f"{directory}/mirror")
    mirror.write_source_files({"archive/draft/file": b"only copy", "index": b"1"})
    mirror.run_sync("--delete")
    mirror.run_sync("--delete", "--exclude=archive")
    mirror.change_source("rm", "-r", "./archive/draft")
    mirror.change_destination("mv", "./archive/draft", "./archive/kept")
    mirror.run_sync("--delete", "--exclude=archive")

    changes = mirror.list_changes("--delete")

    check_promise("conflict archive/kept/file" in changes, f"the plan is {changes}")


def test_failback_passes_a_locked_file_that_the_second_site_has_changed(shared_cluster, directory):
    mirror = Mirror(shared_cluster, f"{directory}/first", shared_cluster, f"{directory}/second")
    failback = mirror.get_reverse_mirror()
    mirror.write_source_files({"file": b"first"})
    mirror.run_sync()
    mirror.change_source("lock", "--for=1h", "./file")
    failback.write_source_files({"file": b"second"})

    result = shared_cluster.try_command(*failback.arguments, "--overwrite")

    assert result.returncode == 0 or b"lock" in result.stderr, result.stderr
    check_promise(result.returncode == 0, result.stderr.decode())


# On a busy machine, the writer can be too slow.
@pytest.mark.xfail(raises=BrokenPromiseError, strict=False)
def test_distant_sync_succeeds_beside_a_busy_writer(cluster, tmp_path):
    cluster.start_nodes(*SMALL_CLUSTER_OPTIONS)
    mirror = Mirror(cluster, "/source", cluster, "/mirror")
    mirror.write_source_files({"scratch/file": b"1"})
    mirror.run_sync("--exclude=scratch")
    (tmp_path / "frames").mkdir()
    for index in range(3000):
        (tmp_path / "frames" / str(index)).touch()

    with TracedCommands(cluster, tmp_path / "trace") as commands:
        process = commands.start_command(["sendmsg,sendto:delay_enter=500ms"], *mirror.arguments,
                                         "--exclude=scratch", "--timeout=5s",
                                         stderr=subprocess.PIPE)
        deadline = time.monotonic() + 100
        while process.poll() is None and time.monotonic() < deadline:
            next_time = time.monotonic() + 1
            mirror.change_source("put", "-r", tmp_path / "frames", f"./scratch/{time.time_ns()}")
            time.sleep(max(0, next_time - time.monotonic()))
        error = process.stderr.read() if process.poll() is not None else b""
        exit_status = process.poll()

    check_promise(b"changes faster than it can be listed" not in error, error.decode())
    check_promise(exit_status is not None, "the run has not ended within 100 s")
    assert exit_status == 0, error


def test_download_without_links_keeps_a_file_that_appears_last(shared_cluster, directory,
                                                               tmp_path):
    shared_cluster.write_file(f"{directory}/file", b"stored")
    path = tmp_path / "file"

    with TracedCommands(shared_cluster, tmp_path / "trace") as commands:
        with commands.suspend_command("rename,renameat", 2, [NO_RENAME_FLAGS, NO_LINKS],
                                      "get", "--overwrite", f"{directory}/file", path) as process:
            path.write_bytes(b"local")
        process.wait(COMMAND_TIMEOUT_SECONDS)

    check_promise(path.read_bytes() == b"local", "get has replaced a file that it has not seen")


def test_recovery_undoes_the_rename_of_a_rewritten_directory(add_team, tmp_path):
    recovery = Recovery(*add_team(), tmp_path)
    recovery.write_files(recovery.owner, {"logs/current": b"first "})
    recovery.record_start_time()
    recovery.run_change(recovery.owner, "append", "-", "./logs/current")
    recovery.write_files(recovery.owner, {"logs/next": b"second"})
    recovery.run_change(recovery.key, "mv", "./logs", "./hidden")

    assert recovery.try_recovery().returncode in (0, 1)

    check_promise("logs/current" in recovery.read_files(), "the directory keeps the key's name")
