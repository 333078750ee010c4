"""A local cluster with S3 gateways in private network and mount namespaces."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

import boto3
import botocore.auth
import botocore.awsrequest
import botocore.config
import botocore.credentials
import botocore.exceptions

KIB = 1 << 10
MIB = 1 << 20
BINARY = str(Path(os.environ.get("RACKFS_BINARY", "build/release/rackfs")).resolve())
IS_CONTROL = "control" in sys.argv[1:]


def wait_until(predicate, timeout_seconds=60):
    """Returns the first true result of `predicate`, or raises TimeoutError."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {timeout_seconds} s")
        time.sleep(0.05)
    return result


def call_s3(method, **arguments):
    """Returns (HTTP status, response) of a boto3 call. An error's response is its S3 error code and
    message."""
    try:
        response = method(**arguments)
        return response["ResponseMetadata"]["HTTPStatusCode"], response
    except botocore.exceptions.ClientError as error:
        details = error.response["Error"]
        return (
            error.response["ResponseMetadata"]["HTTPStatusCode"],
            f"{details.get('Code')}: {details.get('Message')}",
        )


def read_response(connection):
    """Returns (HTTP status, headers, body), and closes `connection`."""
    with contextlib.closing(connection):
        response = connection.getresponse()
        return response.status, response.headers, response.read()


class Cluster(contextlib.ExitStack):
    """Leaving the context stops all processes and removes the temporary directory."""

    def __init__(self):
        super().__init__()
        self.root = Path(tempfile.mkdtemp(prefix="rackfs-s3-"))
        self.callback(shutil.rmtree, self.root, ignore_errors=True)
        self.directory = self.root / "cluster"
        self.admin_config = self.directory / "client.toml"

    def run_command(self, *arguments, config=None, stdin=b"", check=True):
        environment = {**os.environ, "RACKFS_CONFIG": str(config or self.admin_config)}
        result = subprocess.run(
            [BINARY, *map(str, arguments)],
            input=stdin,
            capture_output=True,
            env=environment,
            timeout=170,
        )
        if check and result.returncode != 0:
            raise RuntimeError(
                f"rackfs {arguments} exited {result.returncode}: {result.stderr.decode()[-400:]}"
            )
        return result

    def get_report(self, *arguments, config=None):
        return json.loads(self.run_command(*arguments, "--json", config=config).stdout)

    def start_process(self, *arguments, config=None, **options):
        environment = {**os.environ, "RACKFS_CONFIG": str(config or self.admin_config)}
        process = subprocess.Popen([BINARY, *map(str, arguments)], env=environment, **options)
        self.callback(lambda: (process.kill(), process.wait()))
        return process

    def start_nodes(self, rack_count=3, servers_per_rack=1, chunk_size=None, settings=None):
        flags = [f"--set={key}={value}" for key, value in (settings or {}).items()]
        flags += ["--chunk-size", chunk_size] if chunk_size else []
        self.callback(self.stop_nodes)
        self.run_command(
            "cluster",
            "up",
            self.directory,
            "--racks",
            rack_count,
            "--chunkservers-per-rack",
            servers_per_rack,
            *flags,
        )

    def stop_nodes(self):
        self.signal_nodes(signal.SIGCONT)
        self.run_command("cluster", "down", self.directory, check=False)

    def list_nodes(self, **fields):
        return [
            node
            for node in self.get_report("cluster", "ps", self.directory)
            if fields.items() <= node.items()
        ]

    def signal_nodes(self, signal_number, **fields):
        for node in self.list_nodes(**fields):
            if node["pid"]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(node["pid"], signal_number)

    def add_team(self, name):
        """Returns the path of the team's client configuration."""
        config = self.root / f"{name}.toml"
        self.run_command("team", "add", name, "--client-config", config)
        return config

    def mount_tree(self, path, config, *options):
        """Returns the mount point of `path`."""
        mount_point = Path(tempfile.mkdtemp(prefix="mount-", dir=self.root))
        self.start_process(
            "mount",
            "--path",
            path,
            mount_point,
            *options,
            config=config,
            stderr=open(f"{mount_point}.log", "w"),
        )
        self.callback(subprocess.run, ["umount", "--lazy", mount_point], check=False)
        wait_until(lambda: f" {mount_point} " in Path("/proc/self/mounts").read_text())
        return mount_point

    def read_audit_log(self):
        return sorted(
            line
            for path in (self.directory / "audit").iterdir()
            for line in path.read_text().splitlines()
        )


class Gateway:
    def __init__(self, cluster, *options, config=None, port=0):
        self.log_path = Path(tempfile.mkstemp(prefix="gateway-", dir=cluster.root)[1])
        with self.log_path.open("w") as log:
            self.process = cluster.start_process(
                "s3",
                f"--listen=127.0.0.1:{port}",
                *options,
                config=config,
                stdout=subprocess.DEVNULL,
                stderr=log,
            )
        match = wait_until(
            lambda: re.search(r"serving S3 on (\S+:(\d+))\n", self.log_path.read_text())
        )
        self.url, self.port = match[1], int(match[2])

    def create_client(self, config, attempt_count=1, **options):
        keys = tomllib.loads(config.read_text())
        return boto3.session.Session().client(
            "s3",
            endpoint_url=self.url,
            region_name="us-east-1",
            aws_access_key_id=keys["access_key"],
            aws_secret_access_key=keys["secret_key"],
            config=botocore.config.Config(
                signature_version="s3v4",
                proxies={},
                max_pool_connections=64,
                retries={"total_max_attempts": attempt_count},
                **options,
            ),
        )

    def get_tool_environment(self, config):
        """Returns the environment for the AWS CLI, restic and the rclone remote `store`."""
        keys = tomllib.loads(config.read_text())
        environment = {
            name: value for name, value in os.environ.items() if not name.startswith("AWS_")
        }
        return {
            **environment,
            "HOME": str(self.log_path.parent),
            "AWS_ENDPOINT_URL": self.url,
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_ACCESS_KEY_ID": keys["access_key"],
            "AWS_SECRET_ACCESS_KEY": keys["secret_key"],
            "RCLONE_CONFIG": "/dev/null",
            "RCLONE_CONFIG_STORE_TYPE": "s3",
            "RCLONE_CONFIG_STORE_PROVIDER": "Other",
            "RCLONE_CONFIG_STORE_ENDPOINT": self.url,
            "RCLONE_CONFIG_STORE_ACCESS_KEY_ID": keys["access_key"],
            "RCLONE_CONFIG_STORE_SECRET_ACCESS_KEY": keys["secret_key"],
        }

    def start_request(
        self, config, method, target, headers=None, content_length=0, timeout_seconds=120
    ):
        """Sends the signed header of a request with an unsigned payload. The caller sends the
        body."""
        keys = tomllib.loads(config.read_text())
        signer = botocore.auth.S3SigV4Auth(
            botocore.credentials.Credentials(keys["access_key"], keys["secret_key"]),
            "s3",
            "us-east-1",
        )
        signer.payload = lambda _: (headers or {}).get("x-amz-content-sha256", "UNSIGNED-PAYLOAD")
        request = botocore.awsrequest.AWSRequest(
            method, self.url + target, {"Host": f"127.0.0.1:{self.port}", **(headers or {})}
        )
        signer.add_auth(request)
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout_seconds)
        connection.putrequest(method, target, skip_host=True, skip_accept_encoding=True)
        for name, value in request.headers.items():
            connection.putheader(name, value)
        if content_length is not None:
            connection.putheader("Content-Length", content_length)
        connection.endheaders()
        return connection

    def send_request(self, config, method, target, headers=None, body=b"", **options):
        """Returns (HTTP status, headers, body)."""
        connection = self.start_request(config, method, target, headers, len(body), **options)
        with contextlib.suppress(BrokenPipeError, ConnectionResetError):
            connection.send(body)
        return read_response(connection)


def run_reproduction(check_promise):
    """Calls check_promise(cluster), which returns (is_broken, summary), and exits with 1, 0, or 2
    for an exception."""
    if "RACKFS_HAS_PRIVATE_NAMESPACES" not in os.environ:
        os.environ["RACKFS_HAS_PRIVATE_NAMESPACES"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", "-u", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    os.environ.update(RACKFS_DISABLE_POLLING="1", AWS_EC2_METADATA_DISABLED="true")
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        with Cluster() as cluster:
            is_broken, summary = check_promise(cluster)
    except Exception:
        traceback.print_exc()
        print("HARNESS ERROR")
        sys.exit(2)
    print(f"{'BUG' if is_broken else 'OK'}: {summary}")
    sys.exit(1 if is_broken else 0)
