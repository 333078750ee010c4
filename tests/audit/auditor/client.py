"""A client that sends each operation through one of the interfaces and records the result."""

import dataclasses
import itertools
import random
import subprocess
import time
from pathlib import Path

from . import content, interfaces
from .history import HistoryWriter


@dataclasses.dataclass
class Environment:
    """The programs and cluster of a run. An unavailable interface has the value None."""

    binary: Path
    driver: Path | None
    administrator_config: Path
    output_directory: Path
    # Holds keys and the mount point, and is not part of the record.
    private_directory: Path
    team: str
    seed: int
    has_cold_class: bool = False
    s3_endpoint: str | None = None
    mount_point: Path | None = None
    # A second mount, which the fault injector pauses and partitions.
    faulty_mount_process: subprocess.Popen | None = None

    def get_config(self, identity):
        return self.private_directory / f"{identity}.toml"

    def run_as_administrator(self, *arguments, **options):
        return interfaces.run_command(self.binary, self.administrator_config, *arguments, **options)

    def create_interfaces(self, identity, timeout_ms):
        config = self.get_config(identity)
        available = [interfaces.CommandLine(self.binary, config, timeout_ms)]
        if self.driver:
            available.append(interfaces.Library(self.driver, config, timeout_ms))
        if self.s3_endpoint:
            available.append(interfaces.S3(self.s3_endpoint, config))
        if self.mount_point and identity == "owner":
            available.append(interfaces.Mount(self.mount_point, f"/{self.team}/temporary"))
        return available


class Client:
    """Not thread-safe. `name` is unique in the run."""

    def __init__(self, environment, name, timeout_ms=interfaces.CLIENT_TIMEOUT_SECONDS * 1000,
                 pause_probability=0):
        self.name = name
        self.root = f"/{environment.team}"
        self.random = random.Random(f"{environment.seed}/{name}")
        self.history = HistoryWriter(environment.output_directory, name)
        self._environment = environment
        self._timeout_ms = timeout_ms
        self._pause_probability = pause_probability
        self._interfaces = {}
        self._counter = itertools.count()

    def create_token(self):
        return f"{self.name}-{next(self._counter)}"

    def supports_kind(self, kind):
        return any(kind in interface.kinds for interface in self._get_interfaces("owner"))

    def execute(self, workload, kind, path, size=0, identity="owner", preferred=None, **fields):
        """Sends a new block of `size` bytes, if nonzero, and returns the recorded event."""
        candidates = [item for item in self._get_interfaces(identity) if kind in item.kinds]
        interface = self.random.choice(
            [item for item in candidates if item.name == preferred] or candidates)
        request = {"kind": kind, "path": path, **fields}
        if interface.name == "library" and self.random.random() < self._pause_probability:
            request["pause_after_seconds"] = self.random.uniform(0, 0.005)
        data = b""
        if size:
            request["token"] = self.create_token()
            data = content.encode_block(request["token"], size)
        start = time.monotonic()
        reply = interface.execute(request, data)
        end = time.monotonic()
        if "data" in reply:
            reply.update(content.decode_blocks(reply.pop("data")))
        return self.history.write_event(
            "operation", workload=workload, interface=interface.name, identity=identity, size=size,
            timeout_ms=self._timeout_ms, start=start, end=end, **request, **reply)

    def execute_until_answered(self, *arguments, attempt_count=6, **fields):
        for _ in range(attempt_count):
            event = self.execute(*arguments, preferred="library", **fields)
            if event["outcome"] in ("ok", "not_found", "exists"):
                break
            time.sleep(1)
        return event

    def close(self):
        for interface in itertools.chain(*self._interfaces.values()):
            if isinstance(interface, interfaces.Library):
                interface.close()

    def _get_interfaces(self, identity):
        if identity not in self._interfaces:
            self._interfaces[identity] = self._environment.create_interfaces(
                identity, self._timeout_ms)
        return self._interfaces[identity]
