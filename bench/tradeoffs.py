#!/usr/bin/env python3
"""Measures one round of what chunk size, TLS, the command line and extreme file sizes cost, each on
a new local cluster of three racks. Every result is verified."""

import argparse
import contextlib
import filecmp
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from local_cluster import (BINARY, BLOCK_BYTES, KIB, MIB, LocalCluster,  # noqa: E402
                           generate_blocks)

SMALL_FILE_BYTES = 4 * KIB
FILES_PER_DIRECTORY = 1000


def run_program(*arguments: object) -> str:
    return subprocess.check_output(list(map(str, arguments)), text=True)


@contextlib.contextmanager
def run_cluster(parent_directory: str, variant: str = "default",
                settings: Mapping[str, object] | None = None) -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
        cluster = LocalCluster(Path(directory, "cluster"))
        try:
            cluster.start_nodes("--racks=3", *(["--chunk-size=1MiB"] if variant == "1MiB" else []),
                                settings=settings)
            if variant == "tls":
                cluster.stop_nodes()
                for path in cluster.directory.rglob("*.toml"):
                    path.write_text(
                        path.read_text().replace("encryption = false", "encryption = true"))
                cluster.start_nodes()
            yield cluster
        finally:
            cluster.stop_nodes()


def wait_for_process(process: subprocess.Popen[bytes]) -> int:
    """Asserts success, and returns the peak memory in MiB."""
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    assert process.returncode == 0, f"{process.args!r}: exit status {process.returncode}"
    return int(usage.ru_maxrss) // KIB


def measure_rate(cluster: LocalCluster, amount: float, *arguments: object) -> str:
    """Runs a program. Returns `amount` per second, and the peak memory."""
    start_time = time.monotonic()
    peak_mib = wait_for_process(subprocess.Popen(
        list(map(str, arguments)), env=cluster.environment, stdout=subprocess.DEVNULL))
    return f"{amount / (time.monotonic() - start_time):.0f} ({peak_mib} MiB)"


def measure_settings(arguments: argparse.Namespace) -> None:
    print("MB/s and CPU s/GiB of write_1 read_1 write_16 read_16; p50 and p99 ms of append")
    for variant in ("default", "1MiB", "tls"):
        figures = []
        for workload in ("single", "parallel", "append"):
            with run_cluster(arguments.directory, variant) as cluster:
                report = cluster.get_report("bench", "stream", f"--workload={workload}",
                                            f"--size={arguments.size_mib}MiB", "--duration=1s")
            figures += [
                f"{result['bytes_per_second'] / 1e6:.0f}/{result['machine_cpu_seconds_per_gib']}"
                if "bytes_per_second" in result else
                f"{result['latency']['p50_ms']:.2f}/{result['latency']['p99_ms']:.2f}"
                for result in report.values()]
        print(variant, *figures)


def measure_commands(arguments: argparse.Namespace) -> None:
    """The source is on tmpfs. dd shows what the destination takes from one writer."""
    size = arguments.size_mib * MIB
    with (run_cluster(arguments.directory) as cluster,
          tempfile.NamedTemporaryFile(dir="/dev/shm") as source):
        source.writelines(generate_blocks(size))
        source.flush()
        copy = cluster.directory.with_name("copy")
        figures = ["put", measure_rate(cluster, size / 1e6, BINARY, "put", source.name, "/file"),
                   "cat", measure_rate(cluster, size / 1e6, BINARY, "cat", "/file"),
                   "get", measure_rate(cluster, size / 1e6, BINARY, "get", "/file", copy)]
        assert filecmp.cmp(source.name, copy, shallow=False)
        copy.unlink()
        print("MB/s:", *figures, "dd", measure_rate(
            cluster, size / 1e6, "dd", f"if={source.name}", f"of={copy}", "bs=1M", "conv=fsync",
            "status=none"))


def measure_tree(arguments: argparse.Namespace) -> None:
    """The source is on tmpfs. cp and one sync show what the destination takes from one writer."""
    count = arguments.file_count
    with (run_cluster(arguments.directory) as cluster,
          tempfile.TemporaryDirectory(dir="/dev/shm") as source):
        for index in range(count):
            path = Path(source, str(index // FILES_PER_DIRECTORY), str(index))
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(os.urandom(SMALL_FILE_BYTES))
        copy = cluster.directory.with_name("copy")
        print(f"{count} files per s:",
              "put -r", measure_rate(cluster, count, BINARY, "put", "-r", source, "/tree"),
              "get -r", measure_rate(cluster, count, BINARY, "get", "-r", "/tree", copy),
              "cp -r", measure_rate(cluster, count, "sh", "-ec", 'cp -r "$0" "$1"; sync -f "$1"',
                                    source, copy.with_name("reference")))
        run_program("diff", "--recursive", "--brief", source, copy)


@contextlib.contextmanager
def mount_compressed_memory(size: int) -> Iterator[str]:
    """Yields an ext4 file system on a new zram device. Needs root."""
    with contextlib.ExitStack() as stack:
        device = run_program("zramctl", "--find", f"--size={size // MIB}MiB").strip()
        stack.callback(run_program, "zramctl", "--reset", device)
        run_program("mkfs.ext4", "-q", "-m0", "-Tlargefile", device)
        mount_point = stack.enter_context(tempfile.TemporaryDirectory())
        run_program("mount", device, mount_point)
        stack.callback(run_program, "umount", mount_point)
        yield mount_point


def generate_compressible_blocks(size: int) -> Iterator[bytes]:
    """Yields `size` bytes, rounded up to 1 MiB. Each 64 KiB repeats its offset."""
    for start in range(0, size, MIB):
        yield b"".join(offset.to_bytes(8, "little") * (BLOCK_BYTES // 8)
                       for offset in range(start, start + MIB, BLOCK_BYTES))


def measure_large_file(arguments: argparse.Namespace) -> None:
    """Pipes one file through put and get. Its replicas fit because they compress, so this checks
    correctness and memory, and its rates are those of zram and of the pipe."""
    size = arguments.large_gb * 10**9
    with mount_compressed_memory(4 * size + 10**10) as directory, run_cluster(directory) as cluster:
        start_time = time.monotonic()
        put = cluster.start_command("put", "-", "/file", stdin=subprocess.PIPE)
        assert put.stdin is not None
        with put.stdin:
            put.stdin.writelines(generate_compressible_blocks(size))
        put_mib = wait_for_process(put)
        put_end_time = time.monotonic()
        get = cluster.start_command("get", "/file", "-", stdout=subprocess.PIPE)
        assert get.stdout is not None
        with get.stdout:
            assert all(get.stdout.read(MIB) == block
                       for block in generate_compressible_blocks(size)), "content mismatch"
            assert not get.stdout.read(1), "the file is too long"
        get_mib = wait_for_process(get)
        print(f"{arguments.large_gb} GB verified, MB/s:",
              f"put {size / 1e6 / (put_end_time - start_time):.0f} ({put_mib} MiB)",
              f"get {size / 1e6 / (time.monotonic() - put_end_time):.0f} ({get_mib} MiB)")


MEASUREMENTS = {"settings": measure_settings, "commands": measure_commands, "tree": measure_tree,
                "large": measure_large_file}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurements", nargs="+", choices=MEASUREMENTS)
    parser.add_argument("--directory", default="/var/tmp", help="of clusters and downloads")
    parser.add_argument("--size-mib", type=int, default=2048, help="for settings and commands")
    parser.add_argument("--file-count", type=int, default=100_000, help="for tree")
    parser.add_argument("--large-gb", type=int, default=100, help="for large, which needs root")
    arguments = parser.parse_args()
    for name in arguments.measurements:
        MEASUREMENTS[name](arguments)


if __name__ == "__main__":
    main()
