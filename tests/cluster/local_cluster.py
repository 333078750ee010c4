"""Runs the rackfs binary, and local clusters of real processes."""

import contextlib
import json
import os
import random
import signal
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any, TypeVar

T = TypeVar("T")

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = os.environ.get("RACKFS_BINARY", str(REPOSITORY / "build/release/rackfs"))
COMMAND_TIMEOUT_SECONDS = 300

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30
BLOCK_BYTES = 64 * KIB
RETRYABLE_EXIT_STATUS = 75


def generate_bytes(size: int, seed: int | str = 0) -> bytes:
    """Returns `size` incompressible bytes that depend only on `seed`."""
    generator = random.Random(seed)
    return b"".join(generator.randbytes(min(MIB, size - offset)) for offset in range(0, size, MIB))


def generate_blocks(size: int) -> Iterator[memoryview]:
    """Yields `size` bytes in blocks of 1 MiB that all differ, much faster than generate_bytes()."""
    pool = memoryview(generate_bytes(2 * MIB))
    for index, offset in enumerate(range(0, size, MIB)):
        yield pool[index * 97 % MIB:][:min(MIB, size - offset)]


def is_process_stopped(pid: int) -> bool:
    """On a loaded machine, threads can run long after kill() has sent SIGSTOP."""
    return ") T " in Path(f"/proc/{pid}/stat").read_text()


def wait_until(predicate: Callable[[], T], timeout_seconds: float = 60) -> T:
    """Returns the first true result of `predicate`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"condition is false after {timeout_seconds} s"
        time.sleep(0.05)
    return result


class CommandLine:
    """Runs rackfs commands with RACKFS_CONFIG set to `config_file`, or unset."""

    def __init__(self, config_file: Path | None = None) -> None:
        self.config_file = config_file
        self.environment = {**os.environ, "RACKFS_CONFIG": str(config_file or "")}
        # The arguments that precede those of each command.
        self.program = [BINARY]

    def start_command(self, *arguments: object, **options: Any) -> subprocess.Popen[Any]:
        return subprocess.Popen([*self.program, *map(str, arguments)], env=self.environment,
                                **options)

    def try_command(self, *arguments: object, stdin: bytes = b"",
                    stdout: int | IO[bytes] = subprocess.PIPE
                    ) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(
            [*self.program, *map(str, arguments)], env=self.environment, input=stdin, stdout=stdout,
            stderr=subprocess.PIPE, timeout=COMMAND_TIMEOUT_SECONDS, check=False)

    def run_command(self, *arguments: object, stdin: bytes = b"") -> bytes:
        """Asserts success and returns standard output."""
        result = self.try_command(*arguments, stdin=stdin)
        assert result.returncode == 0, f"{arguments}: {result.returncode} {result.stderr.decode()}"
        return result.stdout

    def get_report(self, *arguments: object) -> Any:
        return json.loads(self.run_command(*arguments, "--json"))

    def get_error(self, *arguments: object, stdin: bytes = b"", exit_status: int = 1) -> str:
        """Asserts `exit_status` and returns standard error."""
        result = self.try_command(*arguments, stdin=stdin)
        assert result.returncode == exit_status, f"{arguments}: {result.stderr.decode()}"
        return result.stderr.decode()

    def write_file(self, path: str, content: bytes) -> None:
        self.run_command("put", "-", path, stdin=content)

    def read_file(self, path: str) -> bytes:
        return self.run_command("cat", path)

    def list_names(self, path: str) -> list[str]:
        return [entry["name"] for entry in self.get_report("ls", path)]

    def get_config(self) -> dict[str, Any]:
        assert self.config_file is not None
        return tomllib.loads(self.config_file.read_text())


@dataclass
class Node:
    """One element of `rackfs cluster ps --json`."""

    name: str
    role: str
    rack: str
    pid: int | None
    data_directory: str
    address: str
    http_address: str
    config_file: str
    log_file: str
    zone: str | None = None


class LocalCluster(CommandLine):
    """A cluster in `directory`, whose commands run with the administrator's key."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory / "client.toml")
        self.directory = directory

    def start_nodes(self, *options: object, settings: Mapping[str, object] | None = None) -> None:
        """To save processes, `--racks=3` implies three masters unless `--masters` is given."""
        arguments = "=".join(map(str, options)) + "="
        if "--racks=3=" in arguments and "--masters" not in arguments and BINARY in self.program:
            options += ("--masters=3",)
        assignments = [f"--set={key}={value}" for key, value in (settings or {}).items()]
        self.run_command("cluster", "up", self.directory, *options, *assignments)

    def stop_nodes(self) -> None:
        if (self.directory / "config").exists():
            self.run_command("cluster", "down", self.directory)

    def get_nodes(self, **fields: object) -> list[Node]:
        """Returns the nodes that have the given field values."""
        return [Node(**node) for node in self.get_report("cluster", "ps", self.directory)
                if fields.items() <= node.items()]

    def get_leader(self) -> Node:
        return self.get_nodes(name=self.get_report("status")["leader"])[0]

    def signal_nodes(self, signal_number: int = signal.SIGKILL, **fields: object) -> None:
        for node in self.get_nodes(**fields):
            if node.pid is not None:
                os.kill(node.pid, signal_number)

    @contextlib.contextmanager
    def pause_nodes(self, **fields: object) -> Iterator[None]:
        pids = [node.pid for node in self.get_nodes(**fields) if node.pid is not None]
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            wait_until(lambda: all(map(is_process_stopped, pids)))
            yield
        finally:
            self.signal_nodes(signal.SIGCONT, **fields)

    def audit_disks(self) -> list[tuple[Node, dict[str, Any]]]:
        """Returns (node, replica) for every replica on the disks of the running chunkservers."""
        nodes = [node for node in self.get_nodes(role="chunkserver") if node.pid]
        result = self.try_command("audit", "--json", *(node.data_directory for node in nodes))
        return [(node, replica) for node, disk in zip(nodes, json.loads(result.stdout), strict=True)
                for replica in disk["replicas"]]

    def wait_for_sealed_replicas(self, path: str, offset: int) -> list[Path]:
        """Returns the three files that hold byte `offset` of `path`, after their last rename."""
        [chunk_id] = [extent["chunk_id"] for extent in self.get_report("locate", path)
                      if 0 <= offset - extent["offset"] < extent["length"]]

        def find_sealed_files() -> list[Path]:
            files = [Path(node.data_directory, replica["path"])
                     for node, replica in self.audit_disks()
                     if replica["chunk_id"] == chunk_id and replica["is_sealed"]]
            return files if len(files) == 3 else []

        return wait_until(find_sealed_files)

    def find_underreplicated_chunks(self, paths: Iterable[str]) -> list[str]:
        """Returns the chunks of `paths` that the disks do not hold intact in three racks."""
        required_lengths: dict[str, int] = {}
        for path in paths:
            for extent in self.get_report("locate", path):
                end = extent["chunk_offset"] + extent["length"]
                chunk_id = extent["chunk_id"]
                required_lengths[chunk_id] = max(end, required_lengths.get(chunk_id, 0))
        racks: dict[str, set[str]] = {chunk_id: set() for chunk_id in required_lengths}
        for node, replica in self.audit_disks():
            chunk_id = replica["chunk_id"]
            if (chunk_id in racks and not replica["damaged_ranges"]
                    and replica["length"] >= required_lengths[chunk_id]):
                racks[chunk_id].add(node.rack)
        return [chunk_id for chunk_id in racks if len(racks[chunk_id]) < 3]

    def format_logs(self, line_count: int = 15) -> str:
        """Returns the last lines of each node's log."""
        return "\n".join(
            f"{path.stem}: {line}" for path in sorted(self.directory.glob("logs/*.log"))
            for line in path.read_text(errors="replace").splitlines()[-line_count:])
