"""Shared code of the client scripts: a private local cluster, commands and C++ programs."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BINARY = Path(os.environ.get("RACKFS_BINARY", "build/release/rackfs")).resolve()
IS_CONTROL = "control" in sys.argv[1:]
MIB = 1 << 20

# Prepended to each C++ program.
PROGRAM_PRELUDE = r"""
#include <fcntl.h>
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>
#include <vector>

#include "rackfs/client.h"

using namespace std::chrono_literals;

inline void RequireOk(const absl::Status& status) {
  if (status.ok()) return;
  std::fprintf(stderr, "harness error: %s\n", status.ToString().c_str());
  _exit(2);
}

template <typename T>
T TakeValue(absl::StatusOr<T> result) {
  RequireOk(result.status());
  return *std::move(result);
}

inline std::unique_ptr<rackfs::Client> CreateClient(std::chrono::nanoseconds timeout = 60s) {
  rackfs::ClientConfig config = TakeValue(rackfs::LoadClientConfig(std::getenv("RACKFS_CONFIG")));
  config.timeout = timeout;
  return TakeValue(rackfs::Client::Create(config));
}
"""


def try_command(*arguments, stdin=b"", timeout=120, **options):
    return subprocess.run(
        [BINARY, *map(str, arguments)], input=stdin, capture_output=True, timeout=timeout, **options
    )


def run_command(*arguments, **options):
    result = try_command(*arguments, **options)
    if result.returncode != 0:
        raise RuntimeError(
            f"rackfs {arguments[0]} exited {result.returncode}: {result.stderr.decode()}"
        )
    return result.stdout


def wait_until(condition, description, timeout=30):
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise RuntimeError(f"{description} did not happen within timeout={timeout}s")
        time.sleep(0.05)


class Cluster:
    def __init__(self, scratch_directory):
        self.scratch_directory = scratch_directory
        self.directory = scratch_directory / "cluster"

    def list_nodes(self, role=None):
        nodes = json.loads(run_command("cluster", "ps", self.directory, "--json"))
        return [node for node in nodes if role in (None, node["role"])]

    def signal_nodes(self, signal_number, role=None):
        for node in self.list_nodes(role):
            if node["pid"]:
                os.kill(node["pid"], signal_number)

    def enable_encryption(self):
        """Restarts the nodes with TLS, which is the default outside `cluster up`."""
        run_command("cluster", "down", self.directory)
        for path in [self.directory / "client.toml", *self.directory.glob("config/*.toml")]:
            path.write_text(path.read_text().replace("encryption = false", "encryption = true"))
        run_command("cluster", "up", self.directory)

    def compile_program(self, source, name="program"):
        source_path = self.scratch_directory / f"{name}.cc"
        source_path.write_text(PROGRAM_PRELUDE + source)
        library_flags = subprocess.check_output(
            ["pkg-config", "--libs", "absl_statusor"], text=True
        ).split()
        program = self.scratch_directory / name
        subprocess.run(
            [
                os.environ.get("CXX", "g++"),
                "-std=c++20",
                "-O1",
                "-g",
                "-pthread",
                "-Iinclude",
                source_path,
                "-o",
                program,
                f"-L{BINARY.parent}",
                f"-Wl,-rpath,{BINARY.parent}",
                "-lrackfs",
                *library_flags,
            ],
            check=True,
        )
        return program


@contextlib.contextmanager
def start_cluster(*arguments, is_encrypted=False):
    with tempfile.TemporaryDirectory(prefix="rackfs-") as scratch_directory:
        cluster = Cluster(Path(scratch_directory))
        os.environ["RACKFS_CONFIG"] = str(cluster.directory / "client.toml")
        try:
            run_command(
                "cluster",
                "up",
                cluster.directory,
                *(arguments or ("--racks", "3", "--chunkservers-per-rack", "1")),
            )
            if is_encrypted:
                cluster.enable_encryption()
            yield cluster
        finally:
            with contextlib.suppress(Exception):
                cluster.signal_nodes(signal.SIGCONT)
            try_command("cluster", "down", cluster.directory)


def run_reproduction(count_violations):
    """Calls `count_violations` in new network and mount namespaces, and exits with 0, 1 or 2."""
    if os.environ.get("RACKFS_REPRODUCTION_IS_ISOLATED") != "1":
        os.environ["RACKFS_REPRODUCTION_IS_ISOLATED"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", "-u", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        violation_count = count_violations()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"violations={violation_count}")
    sys.exit(int(violation_count > 0))
