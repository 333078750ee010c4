"""Local clusters on a private tmpfs, in private network and mount namespaces."""

import json
import os
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BINARY = os.path.abspath(os.environ.get("RACKFS_BINARY", "build/release/rackfs"))
MIB = 1 << 20
IS_CONTROL = "control" in sys.argv[1:]
_clusters = []
_processes = []


def run_rackfs(*arguments, config=None, check=True, input_text=None, timeout=240, quiet=False):
    command = [BINARY, *map(str, arguments)] + (["--config", str(config)] if config else [])
    result = subprocess.run(
        command, input=input_text, capture_output=True, text=True, timeout=timeout
    )
    if not quiet:
        print("$ rackfs", *command[1:], f"-> exit status {result.returncode}")
        for line in (result.stdout + result.stderr).splitlines()[-4:]:
            print("   ", line)
    if check and result.returncode != 0:
        raise RuntimeError(f"{command} failed: {result.stderr}")
    return result


def read_json(*arguments, config):
    return json.loads(run_rackfs(*arguments, "--json", config=config, quiet=True).stdout)


def start_process(*command, **options):
    process = subprocess.Popen(list(map(str, command)), **options)
    _processes.append(process)
    return process


def start_cluster(name, *options):
    """Returns the administrator's configuration file."""
    _clusters.append(name)
    run_rackfs("cluster", "up", name, *options, quiet=True)
    return f"{name}/client.toml"


def add_team(team, administrator_config, path):
    run_rackfs(
        "team", "add", team, "--client-config", path, config=administrator_config, quiet=True
    )
    return path


def write_random_file(path, size):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_bytes(os.urandom(size))


def path_exists(path, config):
    return run_rackfs("stat", path, config=config, check=False, quiet=True).returncode == 0


def wait_until(predicate, timeout):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.5)
    return True


def run_scenario(scenario):
    """`scenario` returns (has_bug, figure). The exit status is 1 for a bug and 2 for a harness
    error."""
    if os.environ.get("ARCHIVE_HARNESS_DIRECTORY") is None:
        with tempfile.TemporaryDirectory(prefix="rackfs-archive-") as directory:
            environment = dict(
                os.environ,
                ARCHIVE_HARNESS_DIRECTORY=directory,
                RACKFS_BINARY=BINARY,
                RACKFS_DISABLE_POLLING="1",
                AWS_EC2_METADATA_DISABLED="true",
                PYTHONDONTWRITEBYTECODE="1",
                PYTHONUNBUFFERED="1",
            )
            environment.pop("RACKFS_CONFIG", None)
            command = [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                "sh",
                "-c",
                '"$@"; exit $?',
                "sh",
                sys.executable,
                os.path.abspath(sys.argv[0]),
                *sys.argv[1:],
            ]
            status = subprocess.run(command, env=environment).returncode
        sys.exit(status)
    try:
        directory = os.environ["ARCHIVE_HARNESS_DIRECTORY"]
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=6g", "none", directory], check=True)
        os.chdir(directory)
        has_bug, figure = scenario()
    except Exception:
        traceback.print_exc()
        os._exit(2)
    # The end of the PID namespace ends every process of the scenario.
    print(figure, flush=True)
    os._exit(1 if has_bug else 0)


def store_cold_file(name, size, config):
    """Stores /cold/f and converts it. Returns the chunkservers with its data members, and those
    with its parity."""
    write_random_file("f", size)
    run_rackfs("mkdir", "/cold", config=config, quiet=True)
    run_rackfs("storage-class", "/cold", "cold", config=config)
    run_rackfs("put", "f", "/cold/f", config=config)
    run_rackfs("wait-healthy", "--encoded", "--timeout", "200s", config=config)
    wait_until(lambda: not read_json("status", config=config)["blocked_deletions"], 30)
    locations = run_rackfs("locate", "/cold/f", config=config, quiet=True).stdout
    data_servers, parity_servers = [], []
    for node in json.loads(run_rackfs("cluster", "ps", name, "--json", quiet=True).stdout):
        chunk_ids = [
            path.name.split(".")[0] for path in Path(node["data_directory"]).rglob("*.sealed")
        ]
        if chunk_ids:
            (
                data_servers
                if any(chunk_id in locations for chunk_id in chunk_ids)
                else parity_servers
            ).append(node)
    return data_servers, parity_servers


def kill_servers(nodes, config):
    expected_count = read_json("status", config=config)["chunkservers"]["live"] - len(nodes)
    for node in nodes:
        os.kill(node["pid"], 9)
    print("killed", *(node["name"] for node in nodes))
    wait_until(
        lambda: read_json("status", config=config)["chunkservers"]["live"] <= expected_count, 30
    )
    time.sleep(2)
