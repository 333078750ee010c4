#!/usr/bin/python3
"""Measures the disk time of a durable 4 MiB append for several replica layouts, and the latency of
its sync beside reads. Arguments select the file systems. Needs root. See journal/few-seeks.md."""

import json
import mmap
import os
import random
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DISK_SCRIPT = Path(__file__).with_name("spinning_disk.sh")
APPEND_BYTES = 4 << 20
APPEND_COUNT = 48
REPLICA_COUNT = 4
LAYOUTS = ("growing", "fully sized", "zero-filled", "recycled", "container")
BUFFER = mmap.mmap(-1, APPEND_BYTES)


def read_busy_seconds(directory: Path) -> float:
    return float(json.loads((directory / "fuse/statistics").read_text())["busy_seconds"])


def create_file(directory: Path, layout: str, size: int) -> int:
    descriptor = os.open(directory / f"data/{random.getrandbits(64)}",
                         os.O_CREAT | os.O_RDWR | os.O_DIRECT)
    if layout != "growing":
        os.posix_fallocate(descriptor, 0, size)
    if layout in ("zero-filled", "recycled"):
        for offset in range(0, size, APPEND_BYTES):
            os.pwrite(descriptor, BUFFER, offset)
    os.fsync(descriptor)
    return descriptor


def append_in_groups(descriptors: list[int], group_size: int) -> float:
    """Syncs after every `group_size` appends, and returns the median seconds of such a group."""
    durations = []
    with ThreadPoolExecutor(group_size) as executor:
        for first_index in range(0, APPEND_COUNT, group_size):
            start_time = time.monotonic()
            written_descriptors = set()
            for index in range(first_index, first_index + group_size):
                record_index, file_index = divmod(index, len(descriptors))
                os.pwrite(descriptors[file_index], BUFFER, record_index * APPEND_BYTES)
                written_descriptors.add(descriptors[file_index])
            list(executor.map(os.fdatasync, written_descriptors))
            durations.append(time.monotonic() - start_time)
    return statistics.median(durations)


def measure_append_cost_ms(directory: Path, layout: str, group_size: int) -> int:
    file_count = 1 if layout == "container" else REPLICA_COUNT
    start_seconds = read_busy_seconds(directory)
    descriptors = [create_file(directory, layout, APPEND_COUNT * APPEND_BYTES // file_count)
                   for _ in range(file_count)]
    if layout == "recycled":
        start_seconds = read_busy_seconds(directory)
    append_in_groups(descriptors, group_size)
    for descriptor in descriptors:
        os.close(descriptor)
    return round((read_busy_seconds(directory) - start_seconds) / APPEND_COUNT * 1000)


def measure_append_latency_ms(directory: Path, reader_count: int) -> int:
    source, destination = (create_file(directory, layout, APPEND_COUNT * APPEND_BYTES)
                           for layout in ("recycled", "fully sized"))
    stop_event = threading.Event()

    def read_until_stopped() -> None:
        buffer = mmap.mmap(-1, APPEND_BYTES)
        while not stop_event.is_set():
            os.preadv(source, [buffer], random.randrange(APPEND_COUNT) * APPEND_BYTES)

    with ThreadPoolExecutor() as executor:
        readers = [executor.submit(read_until_stopped) for _ in range(reader_count)]
        try:
            seconds = append_in_groups([destination], group_size=1)
        finally:
            stop_event.set()
    for reader in readers:
        reader.result()
    os.close(source)
    os.close(destination)
    return round(seconds * 1000)


def main() -> None:
    for file_system in sys.argv[1:] or ("ext4", "xfs"):
        directory = Path(tempfile.mkdtemp(prefix="rackfs-layouts-"))
        try:
            subprocess.run([DISK_SCRIPT, "create", directory, file_system], check=True)
            for layout in LAYOUTS:
                costs = {size: measure_append_cost_ms(directory, layout, size)
                         for size in (1, 2, 4)}
                print(f"{file_system}, {layout}: disk ms by appends per sync {costs}", flush=True)
            latencies = {count: measure_append_latency_ms(directory, count) for count in (0, 1, 2)}
            print(f"{file_system}: median append ms by concurrent reads {latencies}", flush=True)
        finally:
            subprocess.run([DISK_SCRIPT, "remove", directory], check=True)


if __name__ == "__main__":
    main()
