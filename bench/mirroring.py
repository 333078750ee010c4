#!/usr/bin/python3
"""Measures `rackfs sync` and `put -r --update` between two new local clusters, each against its
peer in the same run. It alternates the two, and compares the resulting trees."""

import argparse
import contextlib
import io
import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from tradeoffs import FILES_PER_DIRECTORY, run_cluster, run_program

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from local_cluster import MIB, LocalCluster, wait_until  # noqa: E402
from s3_gateway import Gateway  # noqa: E402

CHANGED_FILE_COUNT = 100
SMALL_FILE_BYTES = 20_000
LARGE_FILE_COUNT = 4
# Otherwise each copy would stay in memory, and the next one would be written to untouched pages.
DESTINATION_SETTINGS = {"gc.deletion_delay": "100ms"}


def get_file_name(index: int) -> str:
    return f"{index // FILES_PER_DIRECTORY}/{index}"


def write_files(root: Path, indexes: range, file_bytes: int) -> None:
    for index in indexes:
        path = root / get_file_name(index)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(file_bytes))


def create_tree(root: Path, file_count: int, file_bytes: int) -> Path:
    process_count = 8
    with ProcessPoolExecutor(process_count) as executor:
        batches = [range(file_count * index // process_count,
                         file_count * (index + 1) // process_count)
                   for index in range(process_count)]
        for job in [executor.submit(write_files, root, batch, file_bytes) for batch in batches]:
            job.result()
    return root


def measure_seconds(function: Callable[..., object], *arguments: object) -> float:
    start_time = time.monotonic()
    function(*arguments)
    return time.monotonic() - start_time


def run_long_command(cluster: LocalCluster, *arguments: object) -> str:
    return run_program(*cluster.program, "--config", cluster.config_file, *arguments)


def compute_manifest(cluster: LocalCluster, path: str) -> str:
    return run_long_command(cluster, "checksum", "-r", "--algorithm=sha1", path)


def count_stored_bytes(cluster: LocalCluster) -> int:
    # du fails if a replica is deleted during its traversal, but still prints the total.
    output = subprocess.run(
        ["du", "--summarize", "--total", "--block-size=1",
         *(node.data_directory for node in cluster.get_nodes(role="chunkserver"))],
        capture_output=True, text=True, check=False).stdout
    return int(output.split()[-2])


@dataclass
class Benchmark:
    source: LocalCluster
    destination: LocalCluster
    directory: Path
    round_count: int

    def __post_init__(self) -> None:
        self.seconds: dict[str, list[float]] = {}

    def record_time(self, name: str, function: Callable[..., object], *arguments: object) -> None:
        self.seconds.setdefault(name, []).append(measure_seconds(function, *arguments))

    def run_sync(self, source_path: str, destination_path: str, expected_bytes: int) -> None:
        report = json.loads(run_long_command(
            self.source, "sync", source_path, destination_path, "--delete", "--json",
            "--destination-config", self.destination.config_file))
        assert report["copied_bytes"] == expected_bytes, report

    def check_and_remove_copy(self, expected_manifest: str) -> None:
        assert compute_manifest(self.destination, "/copy") == expected_manifest
        self.destination.run_command("rm", "-r", "--purge", "/copy")

    def measure_large_files(self, file_bytes: int, disk_directory: str) -> None:
        with tempfile.TemporaryDirectory(dir=disk_directory) as directory:
            tree = create_tree(Path(directory, "large"), LARGE_FILE_COUNT, file_bytes)
            self.source.run_command("put", "-r", tree, "/large")
            manifest = compute_manifest(self.source, "/large")
            max_idle_bytes = count_stored_bytes(self.destination) + file_bytes // 8

            def measure_copy(command: str) -> float:
                if command == "sync":
                    seconds = measure_seconds(self.run_sync, "/large", "/copy",
                                              LARGE_FILE_COUNT * file_bytes)
                else:
                    seconds = measure_seconds(self.destination.run_command, "put", "-r", tree,
                                              "/copy")
                self.check_and_remove_copy(manifest)
                wait_until(lambda: count_stored_bytes(self.destination) <= max_idle_bytes)
                return seconds

            # The first access to a page of a virtual machine is slow, so this copy is not counted.
            measure_copy("sync")
            for round_index in range(self.round_count):
                for command in ("put -r", "sync")[::-1 if round_index % 2 else 1]:
                    self.seconds.setdefault(f"large files: {command}", []).append(
                        measure_copy(command))

    def measure_small_files(self, file_count: int, transfer_count: int) -> None:
        tree = create_tree(self.directory / "small", file_count, SMALL_FILE_BYTES)
        self.source.run_command("put", "-r", "--digest=md5", tree, "/small")
        manifest = compute_manifest(self.source, "/small")
        config_file = self.directory / "rclone.conf"
        with (contextlib.redirect_stdout(io.StringIO()), Gateway(self.source) as source,
              Gateway(self.destination) as destination):
            config_file.write_text("".join(
                "[{name}]\ntype = s3\nprovider = Other\nendpoint = {url}\naccess_key_id = "
                "{access_key}\nsecret_access_key = {secret_key}\n".format(
                    name=name, url=gateway.url, **gateway.owner.get_config())
                for name, gateway in (("source", source), ("destination", destination))))
            for _ in range(self.round_count):
                self.destination.run_command("mkdir", "/copy")
                self.record_time(
                    "20 KB files: rclone", run_program, "env", "-i", shutil.which("rclone"), "sync",
                    "--config", config_file, f"--transfers={transfer_count}",
                    f"--checkers={transfer_count}", "--s3-no-check-bucket", "--s3-no-head",
                    "source:small", "destination:copy")
                self.check_and_remove_copy(manifest)
                self.record_time("20 KB files: sync", self.run_sync, "/small", "/copy",
                                 file_count * SMALL_FILE_BYTES)
                self.check_and_remove_copy(manifest)
        shutil.rmtree(tree)

    def measure_repetitions(self, file_count: int) -> None:
        path, label = f"/tree{file_count}", f"{file_count} files"
        tree = create_tree(self.directory / "tree", file_count, 16)
        run_long_command(self.source, "put", "-r", tree, path)
        rsync_arguments = "rsync", "-a", f"{tree}/", self.directory / "rsync"
        with subprocess.Popen(list(map(str, rsync_arguments))):
            self.record_time(f"{label}: first sync", self.run_sync, path, path, 16 * file_count)
        for _ in range(self.round_count):
            self.record_time(f"{label}, unchanged: rsync -a", run_program, *rsync_arguments)
            self.record_time(f"{label}, unchanged: put -r --update", self.source.run_command,
                             "put", "-r", "--update", f"{tree}/.", path)
        self.run_sync(path, path, 0)
        for _ in range(self.round_count):
            contents = {f"{path}/{get_file_name(index)}": os.urandom(SMALL_FILE_BYTES)
                        for index in random.sample(range(file_count), CHANGED_FILE_COUNT)}
            for name, content in contents.items():
                self.source.run_command("put", "--overwrite", "-", name, stdin=content)
            self.record_time(f"{label}, {CHANGED_FILE_COUNT} changed: sync", self.run_sync, path,
                             path, CHANGED_FILE_COUNT * SMALL_FILE_BYTES)
            assert all(self.destination.read_file(name) == contents[name] for name in contents)
        assert self.source.get_report("du", path) == self.destination.get_report("du", path)
        for name in ("tree", "rsync"):
            shutil.rmtree(self.directory / name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", default="/dev/shm", help="for the clusters and local trees")
    parser.add_argument("--disk-directory", default="/var/tmp",
                        help="for the large local files, which put reads twice from tmpfs")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--large-file-mib", type=int, default=512, help="0 skips these")
    parser.add_argument("--small-file-count", type=int, default=20_000, help="0 skips these")
    parser.add_argument("--rclone-transfers", type=int, default=64)
    parser.add_argument("--tree-file-counts", type=int, nargs="*", default=[100_000, 1_000_000])
    options = parser.parse_args()
    with (run_cluster(options.directory, "tls") as source,
          run_cluster(options.directory, "tls", DESTINATION_SETTINGS) as destination,
          tempfile.TemporaryDirectory(dir=options.directory) as directory):
        benchmark = Benchmark(source, destination, Path(directory), options.rounds)
        if options.large_file_mib:
            benchmark.measure_large_files(options.large_file_mib * MIB, options.disk_directory)
        if options.small_file_count:
            benchmark.measure_small_files(options.small_file_count, options.rclone_transfers)
        for file_count in options.tree_file_counts:
            benchmark.measure_repetitions(file_count)
    for name, seconds in benchmark.seconds.items():
        print(f"{name:<45}", *(f"{value:7.3f}" for value in seconds), "s")
    if options.large_file_mib:
        ratio = (statistics.median(benchmark.seconds["large files: put -r"])
                 / statistics.median(benchmark.seconds["large files: sync"]))
        print(f"large files: sync has {100 * ratio:.1f}% of the median rate of put -r")


if __name__ == "__main__":
    main()
