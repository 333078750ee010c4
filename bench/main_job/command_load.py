"""Concurrent `rackfs put` and `rackfs cat` processes, whose every byte is verified."""

import itertools
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from client_load import Operation, summarize_operations
from local_cluster import KIB, MIB
from rackfs_system import RackfsSystem
from topology import Host

PAGE_BYTES = 4 * KIB
POOL_PAGE_COUNT = 4096


class CommandLoad:
    """Until stop_load(), each worker stores a new file, reads it, and reads the oldest file."""

    def __init__(self, system: RackfsSystem, file_bytes: int, hosts: list[Host],
                 worker_count: int) -> None:
        pages = [random.randbytes(PAGE_BYTES) for _ in range(POOL_PAGE_COUNT)]
        self.content = b"".join(random.choices(pages, k=file_bytes // PAGE_BYTES))
        self.source_path = system.network.directory / "source"
        self.source_path.write_bytes(self.content)
        self.operations: list[Operation] = []
        self.stop_event = threading.Event()
        clients = [([*system.network.get_command_prefix(host.get_name()), system.cluster.binary,
                     f"--config={config}"], f"/team{team}")
                   for host in hosts
                   for team, config in enumerate(system.list_client_configs(host))]
        random.shuffle(clients)
        executor = ThreadPoolExecutor(worker_count)
        self.workers = [
            executor.submit(self.run_worker, program, f"{directory}/worker{index}")
            for index, (program, directory) in zip(range(worker_count), itertools.cycle(clients))]

    def run_worker(self, program: list[str], path_prefix: str) -> None:
        for index in itertools.count():
            self.put_file(program, f"{path_prefix}-{index}")
            self.cat_file(program, f"{path_prefix}-{index}")
            if self.stop_event.is_set() or not threading.main_thread().is_alive():
                return
            self.cat_file(program, f"{path_prefix}-0")

    def put_file(self, program: list[str], path: str) -> None:
        start_time = time.time()
        self.record_operation("put", start_time,
                              subprocess.call([*program, "put", self.source_path, path]))

    def cat_file(self, program: list[str], path: str) -> None:
        start_time = time.time()
        offset = 0
        with subprocess.Popen([*program, "cat", path], stdout=subprocess.PIPE,
                              pipesize=MIB) as process:
            assert process.stdout is not None
            while block := process.stdout.read(MIB):
                assert self.content.startswith(block, offset), f"wrong data: {path=} {offset=}"
                offset += len(block)
        assert process.returncode != 0 or offset == len(self.content), f"short read: {path=}"
        self.record_operation("cat", start_time, process.returncode)

    def record_operation(self, kind: str, start_time: float, exit_status: int) -> None:
        self.operations.append(Operation(kind, start_time, time.time() - start_time,
                                         len(self.content) if exit_status == 0 else 0))

    def stop_load(self) -> dict[str, Any]:
        """Waits until every stored file has been read, and returns the summary."""
        self.stop_event.set()
        for worker in self.workers:
            worker.result()
        return summarize_operations(self.operations)
