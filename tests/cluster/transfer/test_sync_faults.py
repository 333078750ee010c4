"""Random changes, kills of `rackfs sync`, and process faults on both clusters."""

import os
import random
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import KIB, MIB
from mirrors import Mirror, describe_tree
from test_histories import send_signal

SEEDS = [int(seed) for seed in os.environ.get("RACKFS_SYNC_SEEDS", "1,2").split(",")]


class RandomWriter:
    """Changes a tree whose few names collide, and records each content that a file has had."""

    def __init__(self, cluster, root, generator):
        self.cluster, self.root, self.generator = cluster, root, generator
        self.contents = {b""}

    def change_tree(self, change_count):
        for _ in range(change_count):
            self.apply_change()

    def apply_change(self):
        generator = self.generator
        entries = self.cluster.get_report("ls", "-r", self.root)
        directories = [self.root, *(entry["path"] for entry in entries
                                    if entry["type"] == "directory")]
        new_path = f"{generator.choice(directories)}/{generator.choice('abcd')}"
        path = generator.choice([entry["path"] for entry in entries] or [new_path])
        size = generator.choice([0, 1, 100, 70 * KIB, 70 * KIB, 2 * MIB])
        outside_path = f"{self.root}-outside"
        arguments = generator.choice([
            *[("put", "--overwrite", "-", new_path)] * 3, *[("mkdir", new_path)] * 2,
            *[("mv", "--overwrite", path, new_path)] * 3, *[("append", "-", path)] * 2,
            ("write", f"--offset={generator.choice([0, 10, 3 * MIB])}", "-", path),
            ("truncate", path, f"--size={size}"), ("rm", "-r", path),
            ("rm", "-r", "--purge", path), ("snapshot", path, new_path), ("undelete", new_path),
            ("attributes", path, f"--set=tag={size}"), ("attributes", path, "--remove=tag"),
            ("mv", path, outside_path), ("mv", outside_path, new_path)])
        # Many of these are refused, such as an append to a directory.
        result = self.cluster.try_command(*arguments, stdin=generator.randbytes(size))
        assert result.returncode != 2, result.stderr
        if arguments[0] in ("put", "append", "write", "truncate"):
            written_path = new_path if arguments[0] == "put" else path
            self.contents.add(self.cluster.try_command("cat", written_path).stdout)


def inject_fault(clusters, generator):
    cluster = generator.choice(clusters)
    node = generator.choice(cluster.get_nodes())
    fields = generator.choice([{"name": node.name}, {"rack": node.rack}, {"role": "master"}])
    pids = [node.pid for node in cluster.get_nodes(**fields) if node.pid]
    if generator.random() < 0.5:
        send_signal(pids, signal.SIGKILL)
        time.sleep(generator.uniform(0, 0.5))
        cluster.start_nodes()
    else:
        send_signal(pids, signal.SIGSTOP)
        time.sleep(generator.uniform(0, 2))
        send_signal(pids, signal.SIGCONT)


def run_killed_syncs(mirror, generator, stop_event):
    while not stop_event.is_set():
        with mirror.source.start_command(*mirror.arguments, "--delete", stdout=subprocess.DEVNULL,
                                         stderr=subprocess.PIPE) as process:
            try:
                process.wait(generator.choice([0.02, 0.05, 0.1, 3]) * generator.uniform(0.5, 1))
            except subprocess.TimeoutExpired:
                process.kill()
            assert b"someone else" not in process.stderr.read()
        assert process.returncode in (0, 1, 75, -signal.SIGKILL)


def check_whole_files(cluster, expected_contents):
    # The masters can still apply the last requests of a killed `sync`, so this reads one instant.
    cluster.run_command("snapshot", "/tree", "/instant")
    for path, (*_, content) in describe_tree(cluster, "/instant").items():
        assert content is None or content in expected_contents, f"{path} is partial"
    cluster.run_command("rm", "-r", "--purge", "/instant")


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("has_faults", [False, pytest.param(True, marks=pytest.mark.long)])
def test_trees_end_equal(cluster, second_cluster, seed, has_faults):
    """The seed determines the choices, but not their timing."""
    generator = random.Random(seed)
    clusters = [cluster, second_cluster]
    for site in clusters:
        site.start_nodes("--racks=4", "--chunkservers-per-rack=1", "--chunk-size=1MiB")
    cluster.run_command("mkdir", "/tree")
    mirror = Mirror(cluster, "/tree", second_cluster, "/tree")
    writer = RandomWriter(cluster, "/tree", random.Random(generator.random()))
    mirror.run_sync("--delete")
    for _ in range(8):
        # Several changes in one plan.
        writer.change_tree(15)
        stop_event = threading.Event()
        with ThreadPoolExecutor() as executor:
            syncs = executor.submit(run_killed_syncs, mirror, random.Random(generator.random()),
                                    stop_event)
            try:
                changes = executor.submit(writer.change_tree, 15)
                if has_faults:
                    inject_fault(clusters, generator)
                changes.result()
            finally:
                stop_event.set()
            syncs.result()
        check_whole_files(mirror.destination, writer.contents)
        writer.change_tree(15)
        expected_change_count = len(mirror.list_changes("--delete"))
        # A run that has to correct its plan counts further changes.
        assert sum(mirror.run_sync("--delete")["changes"].values()) == expected_change_count
        mirror.check_equal_trees()
        assert mirror.run_sync("--delete")["changes"] == {}
        if generator.random() < 0.3:
            mirror = mirror.get_reverse_mirror()
            writer.cluster = mirror.source
