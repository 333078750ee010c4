"""Runs `rackfs put`, `get` and `cat` processes, and verifies every byte that they return."""

import filecmp
import itertools
import mmap
import random
import subprocess
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import KIB, MIB
from operations import Operation, Report, summarize_operations
from rackfs_system import RackfsSystem
from topology import Host

PAGE_BYTES = 4 * KIB
POOL_PAGE_COUNT = 4096


class SourceFile:
    """The local file that every command stores or expects."""

    def __init__(self, system: RackfsSystem, file_bytes: int) -> None:
        pages = [random.randbytes(PAGE_BYTES) for _ in range(POOL_PAGE_COUNT)]
        self.path = system.network.directory / "source"
        with self.path.open("w+b") as file:
            file.writelines(random.choices(pages, k=file_bytes // PAGE_BYTES))
            file.flush()
            self.content = mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE)


class TeamCommands:
    """Transfers `source` to and from files in the directory of `team`."""

    def __init__(self, system: RackfsSystem, source: SourceFile, host: Host, team: int) -> None:
        self.source = source
        self.team = team
        self.config_path = system.list_client_configs(host)[team]
        self.program = [*system.get_client_prefix(host), system.cluster.binary,
                        f"--config={self.config_path}"]

    def get_path(self, name: str) -> str:
        return f"/team{self.team}/{name}"

    def end_operation(self, kind: str, start_time: float, exit_status: int) -> Operation:
        return Operation(kind, self.team, start_time, time.time() - start_time,
                         len(self.source.content) if exit_status == 0 else 0)

    def put_file(self, name: str) -> Operation:
        return self.end_operation("put", time.time(), subprocess.call(
            [*self.program, "put", self.source.path, self.get_path(name)]))

    def put_pipe(self, name: str) -> Operation:
        with subprocess.Popen(["cat", self.source.path], stdout=subprocess.PIPE) as producer:
            return self.end_operation("put", time.time(), subprocess.call(
                [*self.program, "put", "-", self.get_path(name)], stdin=producer.stdout))

    def get_file(self, name: str) -> Operation:
        destination = self.source.path.with_name(name)
        operation = self.end_operation("get", time.time(), subprocess.call(
            [*self.program, "get", self.get_path(name), destination]))
        if operation.byte_count:
            assert filecmp.cmp(self.source.path, destination, shallow=False), f"wrong data: {name=}"
            destination.unlink()
        return operation

    def cat_file(self, name: str) -> Operation:
        return self.verify_output([*self.program, "cat", self.get_path(name)])

    def verify_output(self, command: Sequence[str | Path]) -> Operation:
        """Runs `command`, which must write the content of `source` to standard output."""
        content = self.source.content
        start_time = time.time()
        offset = 0
        with subprocess.Popen(command, stdout=subprocess.PIPE, pipesize=MIB) as process:
            assert process.stdout is not None
            while block := process.stdout.read(64 * KIB):
                assert block == content[offset:offset + len(block)], (
                    f"wrong data: {command=} {offset=}")
                offset += len(block)
        assert process.returncode != 0 or offset == len(content), f"short read: {command=}"
        return self.end_operation("cat", start_time, process.returncode)


class CommandLoad:
    """Until stop_load(), each worker stores a new file, reads it, and reads its oldest file."""

    def __init__(self, system: RackfsSystem, file_bytes: int, hosts: list[Host],
                 worker_count: int) -> None:
        source = SourceFile(system, file_bytes)
        self.operations: list[Operation] = []
        self.stop_event = threading.Event()
        clients = [TeamCommands(system, source, host, team)
                   for host in hosts for team in range(len(system.team_configs))]
        random.shuffle(clients)
        executor = ThreadPoolExecutor(worker_count)
        self.workers = [executor.submit(self.run_worker, commands, f"worker{index}")
                        for index, commands in zip(range(worker_count), itertools.cycle(clients))]

    def run_worker(self, commands: TeamCommands, prefix: str) -> None:
        for index in itertools.count():
            self.operations.append(commands.put_file(f"{prefix}-{index}"))
            self.operations.append(commands.cat_file(f"{prefix}-{index}"))
            if self.stop_event.is_set() or not threading.main_thread().is_alive():
                return
            self.operations.append(commands.cat_file(f"{prefix}-0"))

    def stop_load(self) -> Report:
        """Waits until every stored file has been read, and returns the summary."""
        self.stop_event.set()
        for worker in self.workers:
            worker.result()
        return summarize_operations(self.operations)
