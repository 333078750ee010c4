"""Runs clusters of up to several hundred chunkservers in private network and mount namespaces.
Needs root.

Each disk is a tmpfs of its own. With `link_rates`, each chunkserver and each rack's switch has a
network namespace, and each host link and uplink has a token bucket with a FIFO of 20 ms. Masters
and clients are at the unshaped core.
"""

import array
import collections
import contextlib
import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

KIB = 1 << 10
MIB = 1 << 20
BINARY = Path(os.environ.get("RACKFS_BINARY", "build/release/rackfs")).resolve()
IS_CONTROL = "control" in sys.argv[1:]
START_TIME = time.monotonic()
CORE_ADDRESS = "10.0.0.1"
MASTER_COUNT = 5
LINK_OPTIONS = "address 02:00:00:00:00:01 arp off gso_max_size 16384 up"
# The masters run in this group, so that a firewall rule can tell them from the clients.
MASTER_GROUP_ID = 4242

Request = collections.namedtuple("Request", "kind start_time latency outcome")


def log_message(message):
    print(f"[{time.monotonic() - START_TIME:6.1f}] {message}", flush=True)


def poll_until(predicate, timeout_s, interval_s=0.25):
    """Returns False if `predicate` is still false after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def wait_until(predicate, timeout_s, description, interval_s=0.25):
    if not poll_until(predicate, timeout_s, interval_s):
        raise TimeoutError(f"timeout of {timeout_s} s: {description}")


def get_percentile(values, percent):
    return sorted(values)[min(len(values) - 1, len(values) * percent // 100)] if values else 0


def summarize_requests(requests):
    parts = []
    for kind, outcome in sorted({(request.kind, request.outcome) for request in requests}):
        latencies = [
            request.latency
            for request in requests
            if (request.kind, request.outcome) == (kind, outcome)
        ]
        percentiles = "/".join(
            f"{get_percentile(latencies, percent):.2f}" for percent in (50, 90, 99, 100)
        )
        parts.append(f"{kind} {outcome}: count={len(latencies)} s(50/90/99/100%)={percentiles}")
    return "; ".join(parts)


def run_batch(program, namespace, lines):
    subprocess.run(
        [program, *(["-n", namespace] if namespace else []), "-batch", "-"],
        input="\n".join(lines) + "\n",
        text=True,
        check=True,
    )


def format_shaper(device, rate):
    burst_bytes = max(32 * KIB, int(rate) // 250)
    return (
        f"qdisc add dev {device} root tbf rate {int(rate)}bps burst {burst_bytes} limit"
        f" {int(rate * 0.02) + burst_bytes}"
    )


class RequestLoad:
    """One process of request_load.cc."""

    def __init__(
        self,
        cluster,
        client_count,
        rate,
        request_bytes,
        read_fraction,
        file_bytes=0,
        paths=(),
        team=None,
    ):
        """With `team`, the clients use TEAM.toml and append below /TEAM/appends."""
        append_directory = f"/{team}/appends" if team else "/appends"
        cluster.run_command("mkdir", "-p", append_directory)
        self.path = cluster.directory / f"load{time.monotonic_ns()}"
        with self.path.open("w") as output:
            self.process = subprocess.Popen(
                [
                    cluster.compile_load(),
                    cluster.directory / f"{team or 'client'}.toml",
                    append_directory,
                    *map(
                        str, (client_count, rate, request_bytes, read_fraction, file_bytes, *paths)
                    ),
                ],
                stdin=subprocess.PIPE,
                stdout=output,
            )
        cluster.processes[self.path.name] = self.process
        wait_until(lambda: self.path.read_text().startswith("ready"), 60, "start of request_load")

    def read_header(self):
        """Makes every client read the first 64 MiB of the first file once."""
        self.process.stdin.write(b"\n")
        self.process.stdin.flush()

    def collect_requests(self):
        """Stops the arrivals, waits for the pending requests, and returns all of them."""
        self.process.stdin.close()
        if self.process.wait(300) != 0:
            raise RuntimeError(f"request_load: exit_status={self.process.returncode}")
        rows = [line.split() for line in self.path.read_text().splitlines()[1:]]
        return [
            Request(kind, float(start_time), float(latency), outcome)
            for kind, start_time, latency, outcome in rows
        ]


class Cluster:
    def __init__(self, directory, rack_count, servers_per_rack, link_rates, disk_mib, settings):
        self.directory = directory
        self.rack_count = rack_count
        self.link_rates = link_rates
        self.disk_mib = disk_mib
        self.settings = settings
        self.processes = {}
        self.masters = [f"master{index}" for index in range(MASTER_COUNT)]
        self.servers = {
            f"r{rack}s{index}": (rack, index)
            for rack in range(rack_count)
            for index in range(servers_per_rack)
        }
        self.environment = {**os.environ, "RACKFS_CONFIG": str(directory / "client.toml")}
        self.load_path = os.environ.get("RACKFS_REQUEST_LOAD")

    def compile_load(self):
        if not self.load_path:
            self.load_path = self.directory / "request_load"
            libraries = subprocess.check_output(
                ["pkg-config", "--libs", "absl_statusor"], text=True
            ).split()
            subprocess.run(
                [
                    os.environ.get("CXX", "clang++-19"),
                    "-std=c++20",
                    "-O1",
                    "-fclang-abi-compat=17",
                    "-Iinclude",
                    "-o",
                    self.load_path,
                    Path(__file__).parent / "request_load.cc",
                    BINARY.parent / "librackfs.so",
                    f"-Wl,-rpath,{BINARY.parent}",
                    *libraries,
                ],
                check=True,
            )
        return self.load_path

    def list_servers(self, racks):
        return [name for name, (rack, _) in self.servers.items() if rack in racks]

    def get_address(self, name, port_offset=0):
        if name in self.masters:
            return f"{CORE_ADDRESS}:{7000 + self.masters.index(name) + port_offset}"
        rack, index = self.servers[name]
        return f"10.{rack + 1}.0.{index + 1}:{7100 + port_offset}"

    def create_network(self):
        run_batch(
            "ip",
            None,
            ["link set lo up", f"address add {CORE_ADDRESS}/{32 if self.link_rates else 8} dev lo"],
        )
        if not self.link_rates:
            return
        host_rate, rack_rate = self.link_rates
        os.makedirs("/run/netns", exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "namespaces", "/run/netns"], check=True)
        run_batch(
            "ip",
            None,
            [
                f"netns add {name}"
                for name in [*self.servers, *(f"rack{r}" for r in range(self.rack_count))]
            ],
        )
        forwarding = ["sysctl", "--quiet", "net.ipv4.ip_forward=1"]
        subprocess.run(forwarding, check=True)
        for rack in range(self.rack_count):
            switch = f"rack{rack}"
            names = self.list_servers([rack])
            subprocess.run(["nsenter", f"--net=/run/netns/{switch}", *forwarding], check=True)
            run_batch(
                "ip",
                None,
                [
                    f"link add {switch} type veth peer uplink netns {switch}",
                    f"link set {switch} {LINK_OPTIONS}",
                    f"route add 10.{rack + 1}.0.0/16 dev {switch} src {CORE_ADDRESS} congctl cubic",
                ],
            )
            run_batch("tc", None, [format_shaper(switch, rack_rate)])
            run_batch(
                "ip",
                switch,
                [
                    f"link set uplink {LINK_OPTIONS}",
                    "route add 10.0.0.0/8 dev uplink",
                    *(
                        line
                        for name in names
                        for line in (
                            f"link add {name} type veth peer eth0 netns {name}",
                            f"link set {name} {LINK_OPTIONS}",
                            f"route add {self.get_address(name).split(':')[0]} dev {name}",
                        )
                    ),
                ],
            )
            run_batch(
                "tc",
                switch,
                [
                    format_shaper("uplink", rack_rate),
                    *(format_shaper(name, host_rate) for name in names),
                ],
            )
            for name in names:
                run_batch(
                    "ip",
                    name,
                    [
                        "link set lo up",
                        f"address add {self.get_address(name).split(':')[0]} dev eth0",
                        f"link set eth0 {LINK_OPTIONS}",
                        "route add 10.0.0.0/8 dev eth0 congctl cubic",
                    ],
                )
                run_batch("tc", name, [format_shaper("eth0", host_rate)])

    def create_keys(self):
        topology = 'cluster_id = "limits"\n[[chunkservers]]\ndisks = ["/disk"]\n' + "".join(
            f'[[racks]]\nname = "rack{index}"\nhosts = ["host{index}"]\n[[masters]]\nname ='
            f' "master{index}"\nhost = "host{index}"\ndata_directory = "/master"\n'
            for index in range(MASTER_COUNT)
        )
        (self.directory / "topology.toml").write_text(topology)
        self.run_command("init", self.directory / "topology.toml", self.directory / "keys")
        masters = json.dumps([self.get_address(name) for name in self.masters])
        client_path = self.directory / "client.toml"
        client_path.write_text(
            re.sub(
                r"(?m)^masters = .*",
                f"masters = {masters}",
                (self.directory / "keys/client.toml").read_text(),
            )
        )
        client_path.chmod(0o600)

    def start_nodes(self, names):
        masters = ", ".join(
            f'{{ name = "{name}", rack = "rack{index}", address = "{self.get_address(name)}" }}'
            for index, name in enumerate(self.masters)
        )
        for name in names:
            is_master = name in self.masters
            data_directory = self.directory / name
            is_new = not data_directory.exists()
            if is_new:
                data_directory.mkdir()
                subprocess.run(
                    [
                        "mount",
                        "-t",
                        "tmpfs",
                        "-o",
                        f"size={4096 if is_master else self.disk_mib}m",
                        "disk",
                        data_directory,
                    ],
                    check=True,
                )
            values = {
                "cluster_id": "limits",
                "key_file": "keys/cluster.key",
                "name": name,
                "host": name,
                "rack": f"rack{self.masters.index(name) if is_master else self.servers[name][0]}",
                "address": self.get_address(name),
                "http_address": self.get_address(name, 1000),
                **(
                    {"data_directory": str(data_directory)}
                    if is_master
                    else {"disks": [str(data_directory)]}
                ),
                **self.settings,
            }
            config_path = self.directory / f"{name}.toml"
            config_path.write_text(
                "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())
                + f"masters = [{masters}]\n"
            )
            prefix = (
                ["nsenter", f"--net=/run/netns/{name}"] if self.link_rates and not is_master else []
            )
            with (self.directory / f"{name}.log").open("a") as log:
                self.processes[name] = subprocess.Popen(
                    [
                        *prefix,
                        BINARY,
                        "master" if is_master else "chunkserver",
                        f"--config={config_path}",
                        *["--format"] * is_new,
                    ],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    group=MASTER_GROUP_ID if is_master else None,
                )

    def signal_nodes(self, names, signal_number):
        for name in names:
            self.processes[name].send_signal(signal_number)

    def kill_nodes(self, names):
        self.signal_nodes(names, signal.SIGKILL)
        for name in names:
            self.processes[name].wait()

    def try_command(self, *arguments, stdin=b"", timeout_s=600):
        return subprocess.run(
            [BINARY, *map(str, arguments)],
            input=stdin,
            capture_output=True,
            env=self.environment,
            timeout=timeout_s,
        )

    def run_command(self, *arguments, **options):
        result = self.try_command(*arguments, **options)
        if result.returncode != 0:
            raise RuntimeError(
                f"{arguments}: exit_status={result.returncode} stderr={result.stderr[-800:]}"
            )
        return result.stdout

    def get_json(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json"))

    def get_status(self):
        return self.get_json("status")

    def wait_for_servers(self, count=None):
        count = count or len(self.servers)
        wait_until(
            lambda: self.get_status()["chunkservers"]["live"] >= count,
            120,
            f"{count} live chunkservers",
        )

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def sum_metrics(self, names, pattern):
        """Sums each metric whose name and labels match `pattern` over the nodes `names`."""
        totals = collections.Counter()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for name in names:
            text = (
                opener.open(f"http://{self.get_address(name, 1000)}/metrics", timeout=20)
                .read()
                .decode()
            )
            for metric, value in re.findall(rf"(?m)^rackfs_(\S*(?:{pattern})\S*) (\S+)$", text):
                totals[metric] += float(value)
        return {metric: round(value, 1) for metric, value in totals.items() if value}

    def write_file(self, path, byte_count, first_offset=0):
        """Stores a file in which every 4,096th byte starts a word with its offset, as request_load
        expects."""
        words = array.array("Q", bytes(byte_count))
        words[::512] = array.array("Q", range(first_offset, first_offset + byte_count, 4096))
        self.run_command("put", "-p", "-", path, stdin=memoryview(words).cast("B"))

    def write_file_in_parts(self, path, part_count, part_bytes):
        """Like write_file(), but with concurrent uploads, which is faster on slow links."""
        paths = [f"{path}.part{index}" for index in range(part_count)]
        with ThreadPoolExecutor(part_count) as executor:
            list(
                executor.map(
                    lambda index: self.write_file(paths[index], part_bytes, index * part_bytes),
                    range(part_count),
                )
            )
        self.run_command("concat", *paths, path)

    def locate_chunks(self, paths):
        """Maps each chunk id to the servers of its listed replicas."""
        return {
            extent["chunk_id"]: sorted(replica["server"] for replica in extent["replicas"])
            for path in paths
            for extent in self.get_json("locate", path)
        }


@contextlib.contextmanager
def start_cluster(
    rack_count, servers_per_rack, link_rates=None, disk_mib=4096, started_racks=None, **settings
):
    """`link_rates` has the bytes/s of a host link and of an uplink. A setting `chunk__size` becomes
    `chunk.size`."""
    directory = Path(tempfile.mkdtemp(prefix="rackfs-limits-"))
    subprocess.run(["mount", "-t", "tmpfs", "scratch", directory], check=True)
    settings = {key.replace("__", "."): value for key, value in settings.items()}
    if link_rates:
        settings = {
            "network.host_bandwidth": f"{int(link_rates[0])}B/s",
            "network.rack_bandwidth": f"{int(link_rates[1])}B/s",
            **settings,
        }
    cluster = Cluster(directory, rack_count, servers_per_rack, link_rates, disk_mib, settings)
    try:
        cluster.create_network()
        cluster.create_keys()
        names = cluster.list_servers(started_racks or range(rack_count))
        cluster.start_nodes(cluster.masters + names)
        cluster.wait_for_servers(len(names))
        log_message(f"{len(names)} chunkservers are live")
        yield cluster
    finally:
        cluster.kill_nodes(list(cluster.processes))
        if os.environ.get("RACKFS_LOG_DIRECTORY"):
            os.makedirs(os.environ["RACKFS_LOG_DIRECTORY"], exist_ok=True)
            for path in [*directory.glob("*.log"), *directory.glob("load*")]:
                shutil.copy(path, os.environ["RACKFS_LOG_DIRECTORY"])
        subprocess.run(["umount", "--lazy", directory])
        shutil.rmtree(directory, ignore_errors=True)


def run_scenario(measure_scenario):
    """`measure_scenario` returns whether the bug showed, and the figure. An exception gives exit
    status 2."""
    if os.environ.get("RACKFS_LIMITS_IS_ISOLATED") != "1":
        os.environ.update(RACKFS_LIMITS_IS_ISOLATED="1", RACKFS_DISABLE_POLLING="1")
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
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    try:
        has_bug, figure = measure_scenario()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(figure)
    sys.exit(int(has_bug))
