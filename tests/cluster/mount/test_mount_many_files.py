"""Writes to hundreds of open files."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from local_cluster import MIB, CommandLine, generate_bytes, wait_until
from mounts import open_descriptor, run_mount
from test_mount_expiry import CLUSTER_OPTIONS
from test_mount_races import repeat_call
from test_mount_write_offsets import pause_processes


def create_files(stack, directory, file_count):
    return [stack.enter_context(open_descriptor(directory / str(index), os.O_CREAT | os.O_WRONLY))
            for index in range(file_count)]


def test_writes_wait_for_memory(memory_cluster, tmp_path):
    memory_mib, file_count = 128, 200
    memory_cluster.start_nodes(*CLUSTER_OPTIONS)
    config_file = tmp_path / "client.toml"
    config_file.write_text(f'memory = "{memory_mib}MiB"\n{memory_cluster.config_file.read_text()}')
    chunkservers = memory_cluster.get_nodes(role="chunkserver")
    content = generate_bytes(MIB)
    with (run_mount(CommandLine(config_file), tmp_path / "mount", "--timeout=1h") as mount,
          ThreadPoolExecutor(1) as executor):
        with contextlib.ExitStack() as stack:
            descriptors = create_files(stack, mount, file_count)
            with pause_processes(chunkservers):
                writes = [executor.submit(os.write, descriptor, content)
                          for descriptor in descriptors]
                completed_writes, _ = wait(writes, timeout=2)
            assert [write.result() for write in writes] == file_count * [MIB]
        assert len(completed_writes) < memory_mib
        assert all(path.read_bytes() == content for path in mount.iterdir())


def test_small_writes_do_not_keep_a_chunk_for_each_file(memory_cluster, tmp_path):
    """The allowance covers 384 open chunks. The pauses let each file be written back repeatedly."""
    file_count, round_count = 500, 12
    memory_cluster.start_nodes(*CLUSTER_OPTIONS, settings={"quota.overhead_allowance": "96GiB"})
    memory_cluster.run_command("team", "add", "lab", "--client-config", tmp_path / "lab.toml")
    memory_cluster.run_command("team", "quota", "lab", "--bytes", "1GiB")
    with run_mount(CommandLine(tmp_path / "lab.toml"), tmp_path / "mount", "--path=/lab") as mount:
        with contextlib.ExitStack() as stack:
            descriptors = create_files(stack, mount, file_count)
            for _ in range(round_count):
                for descriptor in descriptors:
                    os.write(descriptor, b"line\n")
                time.sleep(0.25)
        assert all(path.read_bytes() == round_count * b"line\n" for path in mount.iterdir())


def test_mounts_of_a_team_share_its_open_chunks(memory_cluster, tmp_path):
    """The first mount alone could keep all 72 open chunks of the team, for as long as it writes."""
    file_count = 72
    memory_cluster.start_nodes(*CLUSTER_OPTIONS, settings={"quota.overhead_allowance": "16GiB"})
    memory_cluster.run_command("team", "add", "lab", "--client-config", tmp_path / "lab.toml")
    memory_cluster.run_command("team", "quota", "lab", "--bytes", "1GiB")
    client = CommandLine(tmp_path / "lab.toml")

    def write_lines():
        for descriptor in descriptors:
            os.write(descriptor, b"line\n")
        time.sleep(0.25)

    def count_stored_files():
        return sum(path.stat().st_size > 0 for path in second.iterdir())

    with (run_mount(client, tmp_path / "first", "--path=/lab") as first,
          run_mount(client, tmp_path / "second", "--path=/lab", "--timeout=50s") as second,
          contextlib.ExitStack() as stack):
        descriptors = create_files(stack, first, file_count)
        with repeat_call(write_lines):
            wait_until(lambda: count_stored_files() == file_count)
            (second / "other").write_bytes(b"content")
    assert memory_cluster.read_file("/lab/other") == b"content"
