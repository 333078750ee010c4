"""Runs a local cluster, gateways and mounts in private network and mount namespaces."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

MIB = 1 << 20
BINARY = Path(os.environ.get("RACKFS_BINARY", "build/release/rackfs")).resolve()
IS_CONTROL = "control" in sys.argv[1:]


def run_rackfs(*arguments, check=True, **options):
    result = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, **options)
    if check and result.returncode != 0:
        raise RuntimeError(f"rackfs {arguments}: status={result.returncode} {result.stderr}")
    return result


def wait_until(predicate, timeout_s, description):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout_s} s: {description}")
        time.sleep(0.05)


def list_nodes(directory):
    return json.loads(run_rackfs("cluster", "ps", directory, "--json").stdout)


def signal_nodes(nodes, signal_number):
    for node in nodes:
        if node["pid"]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(node["pid"], signal_number)


@contextlib.contextmanager
def start_cluster(directory, *arguments, racks=4, chunkservers_per_rack=1):
    """Yields the nodes, and sets RACKFS_CONFIG."""
    os.environ["RACKFS_CONFIG"] = str(directory / "client.toml")
    try:
        run_rackfs(
            "cluster",
            "up",
            directory,
            "--racks",
            racks,
            "--chunkservers-per-rack",
            chunkservers_per_rack,
            *arguments,
        )
        yield list_nodes(directory)
    finally:
        signal_nodes(list_nodes(directory), signal.SIGKILL)


@contextlib.contextmanager
def start_mount(mount_point, *arguments):
    """Yields the process. Logs to the file with the name of `mount_point` and the suffix .log."""
    mount_point.mkdir(exist_ok=True)
    with open(mount_point.with_suffix(".log"), "a") as log_file:
        process = subprocess.Popen([BINARY, "mount", mount_point, *arguments], stderr=log_file)
    try:
        wait_until(lambda: os.path.ismount(mount_point), 30, "mount")
        yield process
    finally:
        subprocess.run(["umount", "-f", "-l", mount_point], capture_output=True)
        process.kill()
        process.wait()


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def start_gateway(port, *arguments):
    process = subprocess.Popen(
        [BINARY, "s3", "--listen", f"127.0.0.1:{port}", *arguments], stderr=subprocess.DEVNULL
    )
    try:
        wait_until(lambda: is_listening(port), 30, "gateway")
        yield process
    finally:
        process.kill()
        process.wait()


def load_client_config(config_path=None):
    return tomllib.loads(Path(config_path or os.environ["RACKFS_CONFIG"]).read_text())


def create_s3_client(port, config_path=None, **options):
    """Returns a client of the local gateway that repeats no request."""
    import boto3
    from botocore.config import Config

    config = load_client_config(config_path)
    options = {
        "retries": {"total_max_attempts": 1},
        "signature_version": "s3v4",
        "max_pool_connections": 256,
        "proxies": {},
        **options,
    }
    return boto3.client(
        "s3",
        endpoint_url=f"http://127.0.0.1:{port}",
        region_name="us-east-1",
        aws_access_key_id=config["access_key"],
        aws_secret_access_key=config["secret_key"],
        config=Config(**options),
    )


def run_scenario(count_violations, label):
    """Exits with 1 if `count_violations(directory)` is positive, 0 for zero, 2 if it raises."""
    if os.environ.get("RACKFS_CONNECTORS_IS_ISOLATED") != "1":
        os.environ.update(
            RACKFS_CONNECTORS_IS_ISOLATED="1",
            RACKFS_DISABLE_POLLING="1",
            AWS_EC2_METADATA_DISABLED="true",
        )
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--propagation",
                "private",
                sys.executable,
                "-B",
                "-u",
                *sys.argv,
            ],
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        with tempfile.TemporaryDirectory(prefix="rackfs-connectors-", dir="/dev/shm") as directory:
            violation_count = count_violations(Path(directory))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"{label} (expected 0): {violation_count}")
    sys.exit(int(violation_count > 0))
