"""Starts a local cluster in private network and mount namespaces, and compiles library clients."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

BINARY = Path(os.environ.get("RACKFS_BINARY", "build/release/rackfs")).resolve()
IS_CONTROL = "control" in sys.argv[1:]


class HarnessError(Exception):
    """The scenario could not be set up, so the result says nothing about the bug."""


def wait_until(predicate, timeout_seconds, description):
    """Returns the first true result of `predicate`, or raises HarnessError."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise HarnessError(f"timeout of {timeout_seconds} s expired: {description}")
        time.sleep(0.1)
    return result


class Cluster:
    def __init__(self, scratch_directory):
        self.scratch_directory = scratch_directory
        self.directory = scratch_directory / "c"
        self.config_file = self.directory / "client.toml"
        self.processes = []

    def get_environment(self, config_file=None):
        return {
            **os.environ,
            "RACKFS_DISABLE_POLLING": "1",
            "RACKFS_CONFIG": str(config_file or self.config_file),
        }

    def try_command(self, *arguments, config_file=None, stdin=b""):
        return subprocess.run(
            [BINARY, *map(str, arguments)],
            input=stdin,
            capture_output=True,
            env=self.get_environment(config_file),
            timeout=170,
        )

    def run_command(self, *arguments, **options):
        result = self.try_command(*arguments, **options)
        if result.returncode != 0:
            raise HarnessError(
                f"rackfs {arguments[0]} exited with status {result.returncode}: "
                f"{result.stderr.decode()[-400:]}"
            )
        return result.stdout

    def get_report(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options))

    def list_nodes(self, role="master"):
        return [
            node
            for node in self.get_report("cluster", "ps", self.directory)
            if role in (None, node["role"])
        ]

    def get_leader(self):
        name = self.get_report("status")["leader"]
        return next(node for node in self.list_nodes() if node["name"] == name)

    def add_team(self, name, *quota_options):
        config_file = self.scratch_directory / f"{name}.toml"
        self.run_command("team", "add", name, "--client-config", config_file)
        if quota_options:
            self.run_command("team", "quota", name, *quota_options)
        return config_file

    def start_process(self, arguments, config_file=None, environment=None, **options):
        """Starts a process that is killed when the cluster is removed."""
        process = subprocess.Popen(
            list(map(str, arguments)),
            **options,
            env={**self.get_environment(config_file), **(environment or {})},
        )
        self.processes.append(process)
        return process

    def start_master(self, node, environment=None):
        """Starts the stopped master `node` and stores its new pid in `node`."""
        with open(node["log_file"], "ab") as log_file:
            node["pid"] = self.start_process(
                [BINARY, "master", "--config", node["config_file"]],
                environment=environment,
                stderr=log_file,
            ).pid

    def kill_node(self, node):
        os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: not is_running(node["pid"]), 30, f"exit of {node['name']}")

    def find_log_lines(self, *patterns):
        return [
            f"{path.stem}: {line}"
            for path in sorted(self.directory.glob("logs/*.log"))
            for line in path.read_text(errors="replace").splitlines()
            if any(pattern in line for pattern in patterns)
        ]

    def remove_cluster(self):
        for process in self.processes:
            process.kill()
            process.wait()
        with contextlib.suppress(HarnessError):
            for node in self.list_nodes(None):
                if node["pid"] and is_running(node["pid"]):
                    self.kill_node(node)


def is_running(pid):
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    except OSError:
        return False
    # A zombie keeps its descriptors until its other threads have exited.
    return fields[0] != "Z" or int(fields[17]) > 1


def get_metric(node, name):
    """Returns the sum over the series of metric `name`, or None if `node` does not answer."""
    try:
        text = urllib.request.urlopen(f"http://{node['http_address']}/metrics", timeout=5).read()
    except OSError:
        return None
    return sum(
        float(line.rsplit(" ", 1)[1])
        for line in text.decode().splitlines()
        if line.split("{")[0].split(" ")[0] == name
    )


def get_resident_mib(node):
    return int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1]) // 256


@contextlib.contextmanager
def start_cluster(rack_count=3, settings=None):
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="rackfs-")))
    try:
        cluster.run_command(
            "cluster",
            "up",
            cluster.directory,
            "--racks",
            rack_count,
            "--chunkservers-per-rack",
            1,
            *(f"--set={key}={value}" for key, value in (settings or {}).items()),
        )
        yield cluster
    finally:
        cluster.remove_cluster()
        for line in reversed(Path("/proc/self/mounts").read_text().splitlines()):
            if line.split()[1].startswith(str(cluster.scratch_directory)):
                subprocess.run(["umount", "--lazy", line.split()[1]])
        shutil.rmtree(cluster.scratch_directory, ignore_errors=True)


def run_main(main):
    """Runs `main` in new namespaces, and exits with its result, or with 2 after an exception."""
    if "RACKFS_HARNESS_NAMESPACE" not in os.environ:
        os.execvpe(
            "unshare",
            ["unshare", "--net", "--mount", sys.executable, "-B", "-u", *sys.argv],
            {**os.environ, "RACKFS_HARNESS_NAMESPACE": "1"},
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        print("harness error")
        sys.exit(2)
