"""Runs `rackfs s3`, and sends it requests."""

import http.client
import re
import subprocess
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import boto3
import botocore.auth
import botocore.awsrequest
import botocore.config
import botocore.credentials

from local_cluster import KIB, CommandLine, wait_until


class Gateway:
    """A gateway process with the configuration of `owner`. Use it as a context manager."""

    def __init__(self, owner: CommandLine, *options: object) -> None:
        self.owner = owner
        self.log_file = tempfile.NamedTemporaryFile()
        self.process = owner.start_command(
            "s3", "--listen=127.0.0.1:0", *options, stdout=subprocess.DEVNULL, stderr=self.log_file)
        match = wait_until(lambda: re.search(r"serving S3 on (\S+:(\d+))\n", self.read_log()))
        assert match is not None
        self.url, self.port = match[1], int(match[2])

    def __enter__(self) -> "Gateway":
        return self

    def __exit__(self, *_: object) -> None:
        was_running = self.process.poll() is None
        self.process.terminate()
        self.process.wait()
        log = self.read_log()
        print(log)
        self.log_file.close()
        assert was_running and "Sanitizer" not in log

    def read_log(self) -> str:
        return Path(self.log_file.name).read_text()

    def get_peak_memory_bytes(self) -> int:
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) * KIB

    def create_client(self, caller: CommandLine | None = None, **options: Any) -> Any:
        """Returns a boto3 client that has the key of `caller` and does not retry."""
        config = (caller or self.owner).get_config()
        return boto3.client("s3", **{
            "endpoint_url": self.url, "region_name": "us-east-1",
            "aws_access_key_id": config["access_key"],
            "aws_secret_access_key": config["secret_key"],
            "config": botocore.config.Config(signature_version="s3v4", proxies={},
                                             retries={"total_max_attempts": 1}), **options})

    def sign_headers(self, method: str, target: str,
                     headers: Mapping[str, str] | None = None) -> dict[str, str]:
        """Returns `headers` with a signature. By default the payload is unsigned."""
        config = self.owner.get_config()
        signer = botocore.auth.S3SigV4Auth(
            botocore.credentials.Credentials(config["access_key"], config["secret_key"]),
            "s3", "us-east-1")
        headers = {"Host": f"127.0.0.1:{self.port}", **(headers or {})}
        signer.payload = lambda _: headers.get("x-amz-content-sha256", "UNSIGNED-PAYLOAD")
        request = botocore.awsrequest.AWSRequest(method, self.url + target, headers)
        signer.add_auth(request)
        return dict(request.headers)

    def start_request(self, method: str, target: str, body: Any = None,
                      headers: Mapping[str, str] | None = None,
                      is_signed: bool = True) -> http.client.HTTPConnection:
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=120)
        connection.request(method, target, body,
                           self.sign_headers(method, target, headers) if is_signed
                           else headers or {})
        return connection

    def send_request(self, *arguments: Any, **options: Any) -> tuple[int, bytes]:
        """Returns the status, and the body or else its S3 error code."""
        return read_response(self.start_request(*arguments, **options))


def read_response(connection: http.client.HTTPConnection) -> tuple[int, bytes]:
    """Closes `connection`, and returns the status, and the body or else its S3 error code."""
    response = connection.getresponse()
    body = response.read()
    connection.close()
    error_code = re.search(rb"<Error><Code>(\w+)", body)
    return response.status, error_code[1] if error_code else body
