"""Writes one file through the command line, the mount or the S3 gateway, and reads it back."""

import contextlib
import ctypes
import http.client
import io
import os
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3  # type: ignore[import]
import botocore.config  # type: ignore[import]

from command_load import SourceFile, TeamCommands
from local_cluster import KIB, MIB, wait_until
from operations import Operation, Report, summarize_operations
from rackfs_system import RackfsSystem
from shaped_cluster import raise_priority
from topology import Host

# On the loopback interface of the client's network namespace, which is not shaped.
GATEWAY_ADDRESS = "127.0.0.1:9000"
BUCKET = "team0"
CLONE_NEWNET = 0x40000000


def enter_network_namespace(path: Path) -> None:
    """Moves only the calling thread."""
    with path.open() as file:
        if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "setns failed", path)


def make_report(phase: str, operation: Operation, peak_memory_kib: int) -> Report:
    return {"phase": phase, **summarize_operations([operation]),
            "peak_memory_mib": peak_memory_kib * KIB // MIB}


def get_peak_memory_kib(process: subprocess.Popen[bytes]) -> int:
    return int(Path(f"/proc/{process.pid}/status").read_text().partition("VmHWM:")[2].split()[0])


class InterfaceTransfers:
    """Runs one transfer at a time on `host`, and reports its rate and the client's peak memory.

    Every file that it writes has the prefix `name`, and is read back and verified."""

    def __init__(self, system: RackfsSystem, host: Host, name: str, file_bytes: int,
                 s3_parts: list[str]) -> None:
        # The servers and the library's client have a raised priority. This process and its commands
        # get it only under `setsid --wait`, because it applies to a whole session.
        if os.getsid(0) == os.getpid():
            raise_priority(os.getpid())
        self.directory = system.network.directory
        self.name = name
        self.s3_parts = s3_parts
        self.client_prefix = system.get_client_prefix(host)
        self.source = SourceFile(system, file_bytes)
        self.commands = TeamCommands(system, self.source, host, team=0)
        self.program = list(self.commands.program)
        self.memory_path = self.directory / "peak_memory_kib"
        self.commands.program[:0] = ["/usr/bin/time", "--quiet", "--format=%M",
                                     f"--output={self.memory_path}"]

    def report_command(self, phase: str, operation: Operation) -> Report:
        return make_report(phase, operation, int(self.memory_path.read_text()))

    def measure_put(self) -> Iterator[Report]:
        name = f"{self.name}-file"
        yield self.report_command("put from a file", self.commands.put_file(name))
        yield self.report_command("get", self.commands.get_file(name))
        yield self.report_command("cat", self.commands.cat_file(name))

    def measure_pipe(self) -> Iterator[Report]:
        name = f"{self.name}-pipe"
        yield self.report_command("put from a pipe", self.commands.put_pipe(name))
        yield self.report_command("cat of the piped file", self.commands.cat_file(name))

    @contextlib.contextmanager
    def run_service(self, *arguments: str | Path) -> Iterator[subprocess.Popen[bytes]]:
        with (self.directory / "logs" / f"{arguments[0]}.log").open("ab") as log:
            with subprocess.Popen([*self.program, *arguments], stdout=log, stderr=log,
                                  start_new_session=True) as process:
                try:
                    raise_priority(process.pid)
                    yield process
                finally:
                    process.terminate()

    def measure_mount(self) -> Iterator[Report]:
        """Each direction has a new mount, so that the page cache serves no read."""
        mount_point = self.directory / "mount"
        mount_point.mkdir(exist_ok=True)
        path = mount_point / f"{self.name}-mount"
        with self.run_service("mount", "--path", f"/{BUCKET}", mount_point) as process:
            wait_until(mount_point.is_mount)
            operation = self.commands.end_operation("put", time.time(), subprocess.call(
                ["cp", self.source.path, path]) or subprocess.call(["sync", path]))
            yield make_report("cp to the mount", operation, get_peak_memory_kib(process))
        with self.run_service("mount", "--path", f"/{BUCKET}", mount_point) as process:
            wait_until(path.exists)
            start_time = time.time()
            with path.open("rb", buffering=0) as file:
                operation = self.verify_stream(file, start_time)
            yield make_report("read on the mount", operation, get_peak_memory_kib(process))

    def measure_s3(self) -> Iterator[Report]:
        config = tomllib.loads(self.commands.config_path.read_text())
        client = boto3.client(
            "s3", endpoint_url=f"http://{GATEWAY_ADDRESS}", region_name="us-east-1",
            aws_access_key_id=config["access_key"], aws_secret_access_key=config["secret_key"],
            config=botocore.config.Config(signature_version="s3v4", proxies={}))
        curl = [*self.client_prefix, "curl", "--silent", "--noproxy", "*"]
        with self.run_service("s3", "--listen", GATEWAY_ADDRESS) as process:
            wait_until(lambda: subprocess.call([*curl, "--output", os.devnull,
                                                GATEWAY_ADDRESS]) == 0)
            for specification in self.s3_parts:
                concurrency, part_mib = map(int, specification.split(":"))
                location = {"Bucket": BUCKET, "Key": f"{self.name}-s3-{concurrency}-{part_mib}"}
                with ThreadPoolExecutor(concurrency, initializer=enter_network_namespace,
                                        initargs=(Path(f"/proc/{process.pid}/ns/net"),)) as pool:
                    operation = self.upload_parts(client, pool, location, part_mib * MIB)
                    yield make_report(f"S3 upload {concurrency}x{part_mib}MiB", operation,
                                      get_peak_memory_kib(process))
                    url = client.generate_presigned_url("get_object", location)
                    yield make_report("S3 GET", pool.submit(self.download_object, url).result(),
                                      get_peak_memory_kib(process))

    def download_object(self, url: str) -> Operation:
        start_time = time.time()
        with contextlib.closing(http.client.HTTPConnection(GATEWAY_ADDRESS)) as connection:
            connection.request("GET", url.partition(GATEWAY_ADDRESS)[2])
            response = connection.getresponse()
            assert response.status == 200, f"GetObject failed: {url=} {response.read()!r}"
            return self.verify_stream(response, start_time)

    def verify_stream(self, stream: io.RawIOBase | io.BufferedIOBase,
                      start_time: float) -> Operation:
        """Reads `stream` in this process, because `curl` and a pipe barely exceed 10 Gbit/s."""
        content = memoryview(self.source.content)
        block = bytearray(MIB)
        offset = 0
        while byte_count := stream.readinto(block):
            data = block if byte_count == len(block) else block[:byte_count]
            assert data.startswith(content[offset:offset + byte_count]), f"wrong data: {offset=}"
            offset += byte_count
        assert offset == len(content), f"expected {len(content)} bytes, got {offset}"
        return self.commands.end_operation("cat", start_time, exit_status=0)

    def upload_parts(self, client: boto3.client, pool: ThreadPoolExecutor,
                     location: dict[str, str], part_bytes: int) -> Operation:
        """Uses presigned URLs, because hashing and copying the parts in boto3 limits the rate."""
        start_time = time.time()
        content = memoryview(self.source.content)
        upload = {**location, "UploadId": pool.submit(
            client.create_multipart_upload, **location).result()["UploadId"]}

        def upload_part(offset: int) -> dict[str, object]:
            part = {"PartNumber": offset // part_bytes + 1}
            with contextlib.closing(http.client.HTTPConnection(GATEWAY_ADDRESS)) as connection:
                url = client.generate_presigned_url("upload_part", upload | part)
                connection.request("PUT", url.partition(GATEWAY_ADDRESS)[2],
                                   content[offset:offset + part_bytes])
                response = connection.getresponse()
                assert response.status == 200, f"UploadPart failed: {part} {response.read()!r}"
                return {**part, "ETag": response.headers["ETag"]}

        parts = list(pool.map(upload_part, range(0, len(content), part_bytes)))
        pool.submit(client.complete_multipart_upload, **upload,
                    MultipartUpload={"Parts": parts}).result()
        return self.commands.end_operation("put", start_time, exit_status=0)


INTERFACES: dict[str, Callable[[InterfaceTransfers], Iterator[Report]]] = {
    "put": InterfaceTransfers.measure_put, "pipe": InterfaceTransfers.measure_pipe,
    "mount": InterfaceTransfers.measure_mount, "s3": InterfaceTransfers.measure_s3}
