"""A rackfs cluster on shaped links, in private network, mount and PID namespaces.

Every host is a network namespace behind a top-of-rack routing table. Every link is a veth pair with
a token bucket and a FIFO queue in each direction, and carries frames of at most 1,514 bytes unless
`uses_offload` is set. All data is on a private tmpfs, and all processes end with the script.
"""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

BINARY = os.path.abspath(os.environ.get("RACKFS_BINARY", "build/release/rackfs"))
MEGABIT = 125_000
MIB = 1 << 20
CORE_TABLE = 1000
LINK_OPTIONS = "address 02:00:00:00:00:01 arp off"
IS_CONTROL = "control" in sys.argv[1:]


def run_reproduction(check_promise):
    """Runs `check_promise(directory)` in new namespaces. It returns (is_kept, description)."""
    if "SHAPED_LAB_DIRECTORY" not in os.environ:
        with tempfile.TemporaryDirectory(prefix="lab") as directory:
            status = subprocess.run(
                [
                    "unshare",
                    "--net",
                    "--mount",
                    "--pid",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    sys.executable,
                    "-B",
                    "-u",
                    *sys.argv,
                ],
                env={**os.environ, "SHAPED_LAB_DIRECTORY": directory},
                check=False,
            ).returncode
        sys.exit({0: 0, 10: 1}.get(status, 2))
    try:
        directory = Path(os.environ["SHAPED_LAB_DIRECTORY"])
        os.makedirs("/run/netns", exist_ok=True)
        for mount_point in (directory, "/run/netns"):
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=9g", "lab", mount_point], check=True
            )
        is_kept, description = check_promise(directory)
    except Exception:
        traceback.print_exc()
        print("HARNESS ERROR", flush=True)
        os._exit(2)
    print(("PASS: " if is_kept else "FAIL: ") + description, flush=True)
    os._exit(0 if is_kept else 10)


def get_option(name, default):
    """Returns the value of a command-line argument NAME=VALUE, with the type of `default`."""
    for argument in sys.argv[1:]:
        if argument.startswith(name + "="):
            return type(default)(argument.split("=", 1)[1])
    return default


def wait_until(predicate, timeout_seconds, interval_seconds=0.2):
    """Returns the first true result of `predicate`, or None after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            return None
        time.sleep(interval_seconds)
    return result


class IdleMeter:
    """Measures the idle time of the cores that this process may use."""

    def __init__(self):
        self.initial_ticks = self.read_ticks()

    @staticmethod
    def read_ticks():
        names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        rows = [
            list(map(int, fields[1:9]))
            for fields in map(str.split, Path("/proc/stat").read_text().splitlines())
            if fields[0] in names
        ]
        return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))

    def format_idle(self):
        idle, total = (now - then for now, then in zip(self.read_ticks(), self.initial_ticks))
        return f"cpu_idle={idle / max(total, 1):.0%}"


class LinkMeter(threading.Thread):
    """Samples the byte counters of all links, which include Ethernet headers, every 20 ms."""

    def __init__(self, lab):
        super().__init__(daemon=True)
        self.lab = lab
        self.samples = []
        self.is_stopped = False
        self.start()

    def run(self):
        while not self.is_stopped:
            start_time = time.monotonic()
            text = Path("/proc/net/dev").read_text()
            self.samples.append((start_time, time.monotonic(), text))
            time.sleep(0.02)

    def stop_sampling(self):
        """Returns {link: (peak share in one second, offset of that second, total bytes)}."""
        self.is_stopped = True
        self.join()
        series = {}
        for _, _, text in self.samples:
            for fields in (line.replace(":", " ").split() for line in text.splitlines()[2:]):
                name = fields[0].removesuffix("-core")
                if name in self.lab.bandwidths:
                    series.setdefault(name + "_out", []).append(int(fields[1]))
                    series.setdefault(name + "_in", []).append(int(fields[9]))
        windows = []
        last = 0
        for first, (start_time, _, _) in enumerate(self.samples):
            while last < len(self.samples) and self.samples[last][1] < start_time + 1:
                last += 1
            if last < len(self.samples):
                # The longest possible duration of the window makes the share a lower bound.
                windows.append((first, last, self.samples[last][1] - start_time))
        self.series = series
        return {
            link: (
                *max(
                    (
                        (counts[last] - counts[first])
                        / seconds
                        / self.lab.bandwidths[link.rsplit("_", 1)[0]],
                        self.samples[first][0] - self.samples[0][0],
                    )
                    for first, last, seconds in windows
                ),
                counts[-1] - counts[0],
            )
            for link, counts in series.items()
        }


class Lab:
    """Chunkserver rRhH has the address 10.R.0.H, master mR 10.R.1.1, and client cN 10.0.0.N."""

    def __init__(
        self,
        directory,
        rack_count=6,
        host_count=2,
        master_count=5,
        host_mbit=100,
        rack_mbit=1000,
        client_count=2,
        queue_seconds=0.02,
        uses_offload=False,
        settings=None,
    ):
        self.directory = directory
        self.queue_seconds = queue_seconds
        self.racks = [f"rack{number}" for number in range(1, rack_count + 1)]
        self.servers = {
            f"r{rack}h{host}": f"10.{rack}.0.{host}"
            for rack in range(1, rack_count + 1)
            for host in range(1, host_count + 1)
        }
        self.masters = {f"m{rack}": f"10.{rack}.1.1" for rack in range(1, master_count + 1)}
        self.clients = {f"c{number}": f"10.0.0.{number}" for number in range(1, client_count + 1)}
        self.addresses = self.servers | self.masters | self.clients
        self.bandwidths = {}
        self.processes = {}
        self.stored_chunk_ids = set()
        self.environment = {
            **os.environ,
            "RACKFS_CONFIG": str(directory / "client.toml"),
            "RACKFS_DISABLE_POLLING": "1",
        }
        self.create_links(uses_offload)
        for name in self.servers | self.masters:
            self.bandwidths[name] = int(host_mbit * MEGABIT)
            self.set_link_rate(name, host_mbit)
        for rack in self.racks:
            self.bandwidths[rack] = int(rack_mbit * MEGABIT)
            self.set_link_rate(rack, rack_mbit)
        self.create_nodes(
            {
                "cluster_id": "lab",
                "network.host_bandwidth": f"{host_mbit}Mbit",
                "network.rack_bandwidth": f"{rack_mbit}Mbit",
                **(settings or {}),
            }
        )

    def get_prefix(self, host):
        return ["nsenter", f"--net=/run/netns/{host}"] if host else []

    def run_batch(self, program, lines, host=None):
        subprocess.run(
            [*self.get_prefix(host), program, "-f" if program == "nft" else "-batch", "-"],
            input="\n".join(lines) + "\n",
            text=True,
            check=True,
        )

    def get_rack(self, host):
        return "rack" + self.addresses[host].split(".")[1]

    def list_hosts(self, rack):
        return [host for host in self.addresses if self.get_rack(host) == rack]

    def create_links(self, uses_offload):
        # These sysctls belong to the private network namespace.
        for key, value in [
            ("ip_forward", 1),
            ("conf/all/rp_filter", 0),
            ("conf/default/rp_filter", 0),
        ]:
            Path("/proc/sys/net/ipv4", key).write_text(str(value))
        lines, ports = ["link set lo up"], []
        for number, rack in enumerate(self.racks, start=1):
            lines.append(f"link add name {rack}-top type veth peer name {rack}-core")
            ports += [
                (f"{rack}-top", CORE_TABLE + number, "default"),
                (f"{rack}-core", CORE_TABLE, f"10.{number}.0.0/16"),
            ]
        for host, address in self.addresses.items():
            lines += [
                f"netns add {host}",
                f"link add name {host} type veth peer name eth0 netns {host}",
            ]
            ports.append((host, CORE_TABLE + int(address.split(".")[1]), address))
        for port, table, destination in ports:
            lines += [
                f"link set dev {port} {LINK_OPTIONS} up",
                f"rule add iif {port} table {table} priority 1",
                f"route add {destination} dev {port} table {table}",
            ]
        self.run_batch("ip", lines)
        offload = "gso_max_size 16384" if uses_offload else "gso_max_segs 1"
        for host, address in self.addresses.items():
            self.run_batch(
                "ip",
                [
                    "link set lo up",
                    f"address add {address} dev eth0",
                    f"link set dev eth0 {LINK_OPTIONS} {offload} up",
                    "route add 10.0.0.0/8 dev eth0 congctl cubic",
                ],
                host,
            )
        self.run_batch(
            "nft", ["table ip faults { chain forward { type filter hook forward priority 0; }; }"]
        )

    def set_link_rate(self, name, mbit, queue_seconds=None):
        """Shapes both directions of the link of a host, or of the uplink of a rack."""
        rate = int(mbit * MEGABIT)
        burst_bytes = max(4 * 1514, rate // 500)
        limit_bytes = max(int(rate * (queue_seconds or self.queue_seconds)), 32768) + burst_bytes
        shaper = f"root tbf rate {rate}bps burst {burst_bytes} limit {limit_bytes}"
        if name in self.racks:
            self.run_batch(
                "tc", [f"qdisc replace dev {name}-{end} {shaper}" for end in ("top", "core")]
            )
        else:
            self.run_batch("tc", [f"qdisc replace dev {name} {shaper}"])
            self.run_batch("tc", [f"qdisc replace dev eth0 {shaper}"], name)

    def create_nodes(self, settings):
        lines = [f'{key} = "{value}"' for key, value in settings.items()]
        for rack in self.racks:
            addresses = [self.addresses[host] for host in self.list_hosts(rack)]
            lines += ["[[racks]]", f'name = "{rack}"', f"hosts = {json.dumps(addresses)}"]
        for host, address in (self.masters | self.servers).items():
            data_directory = self.directory / "data" / host
            data_directory.mkdir(parents=True, exist_ok=True)
            lines += (
                [
                    "[[masters]]",
                    f'name = "{host}"',
                    f'host = "{address}"',
                    f'data_directory = "{data_directory}"',
                ]
                if host in self.masters
                else ["[[chunkservers]]", f'hosts = ["{address}"]', f'disks = ["{data_directory}"]']
            )
        (self.directory / "logs").mkdir()
        self.topology = "\n".join(lines)
        self.run_command("init", "/dev/stdin", self.directory, stdin=self.topology.encode())

    def start_node(self, host):
        role, name = (
            ("master", host) if host in self.masters else ("chunkserver", self.addresses[host])
        )
        config_file = self.directory / "hosts" / self.addresses[host] / f"{name}.toml"
        with open(self.directory / "logs" / f"{host}.log", "ab") as log:
            self.processes[host] = subprocess.Popen(
                [*self.get_prefix(host), BINARY, role, "--config", config_file, "--format"],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self.environment,
            )

    def start_cluster(self, hosts=None):
        hosts = hosts or [*self.masters, *self.servers]
        for host in hosts:
            self.start_node(host)
        server_count = len([host for host in self.processes if host in self.servers])
        assert wait_until(lambda: self.get_status()["chunkservers"]["live"] == server_count, 60)
        time.sleep(1)

    def signal_node(self, host, signal_number=signal.SIGKILL):
        self.processes[host].send_signal(signal_number)
        if signal_number == signal.SIGKILL:
            self.processes[host].wait()

    def add_rule(self, rule):
        self.run_batch("nft", [f"add rule ip faults forward {rule}"])

    def format_addresses(self, hosts):
        return "{ " + ", ".join(self.addresses[host] for host in hosts) + " }"

    def drop_packets(self, sources, destinations, condition=""):
        self.add_rule(
            f"ip saddr {self.format_addresses(sources)} "
            f"ip daddr {self.format_addresses(destinations)} {condition} drop"
        )

    def partition_hosts(self, first_hosts, second_hosts, condition=""):
        self.drop_packets(first_hosts, second_hosts, condition)
        self.drop_packets(second_hosts, first_hosts, condition)

    def degrade_link(self, name, condition):
        """Drops the packets that match `condition` once, in each direction of a link or uplink."""
        port = f"{name}-core" if name in self.racks else name
        for key in ("iifname", "oifname"):
            self.add_rule(f'{key} "{port}" {condition} drop')

    def remove_rules(self):
        self.run_batch("nft", ["flush chain ip faults forward"])

    def cut_rack_power(self, rack):
        self.degrade_link(rack, "")
        for host in self.list_hosts(rack):
            self.signal_node(host)

    def start_command(self, *arguments, host="c1", **options):
        return subprocess.Popen(
            [*self.get_prefix(host), BINARY, *map(str, arguments)], env=self.environment, **options
        )

    def try_command(self, *arguments, host="c1", stdin=b"", timeout_seconds=600):
        return subprocess.run(
            [*self.get_prefix(host), BINARY, *map(str, arguments)],
            env=self.environment,
            input=stdin,
            capture_output=True,
            timeout=timeout_seconds,
            check=False,
        )

    def run_command(self, *arguments, **options):
        result = self.try_command(*arguments, **options)
        assert result.returncode == 0, f"{arguments}: {result.returncode} {result.stderr.decode()}"
        return result.stdout

    def get_report(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options))

    def get_status(self, **options):
        return self.get_report("status", **options)

    def create_source(self, byte_count):
        path = self.directory / f"source{byte_count}"
        if not path.exists():
            path.write_bytes(os.urandom(byte_count))
        return path

    def store_files(self, file_count, byte_count, parallel_count=8, prefix="/file"):
        """Uploads files through unshaped links, and waits until their chunks are sealed."""
        source = self.create_source(byte_count)
        for name in self.bandwidths:
            self.set_link_rate(name, 4000)
        for first in range(0, file_count, parallel_count):
            uploads = [
                self.start_command("put", source, f"{prefix}{index}", stdout=subprocess.DEVNULL)
                for index in range(first, min(first + parallel_count, file_count))
            ]
            assert all(upload.wait() == 0 for upload in uploads), "an upload failed"
        for name, bandwidth in self.bandwidths.items():
            self.set_link_rate(name, bandwidth / MEGABIT)
        assert wait_until(lambda: self.get_status()["chunks"]["open"] == 0, 90)
        for index in range(file_count):
            self.stored_chunk_ids |= {
                extent["chunk_id"] for extent in self.get_report("locate", f"{prefix}{index}")
            }
        time.sleep(1)

    def list_replicas(self):
        """Returns {chunk id: {host: file size}} for the chunks of store_files(), from the disks."""
        replicas = {}
        for host in self.servers:
            for entry in os.scandir(self.directory / "data" / host / "replicas"):
                try:
                    if (
                        entry.name.endswith((".sealed", ".open"))
                        and entry.name[:16] in self.stored_chunk_ids
                    ):
                        replicas.setdefault(entry.name[:16], {})[host] = entry.stat().st_size
                except FileNotFoundError:
                    pass
        return replicas

    def list_degraded_chunks(self, lost_hosts):
        """Returns the chunks that have replica files in under three racks outside `lost_hosts`."""
        return {
            chunk_id: sizes
            for chunk_id, sizes in self.list_replicas().items()
            if len({self.get_rack(host) for host in sizes if host not in lost_hosts}) < 3
        }

    def read_logs(self, pattern, hosts=None):
        return sorted(
            f"{line[:300]} [{host}]"
            for host in hosts or self.processes
            for line in (self.directory / "logs" / f"{host}.log").read_text().splitlines()
            if re.search(pattern, line)
        )

    def read_metrics(self, host, pattern):
        url = f"http://{self.addresses[host]}:{8000 if host in self.masters else 8100}/metrics"
        program = (
            "import sys, urllib.request as r; print(r.build_opener(r.ProxyHandler({}))"
            ".open(sys.argv[1], timeout=5).read().decode())"
        )
        text = subprocess.run(
            [*self.get_prefix(host), sys.executable, "-c", program, url],
            capture_output=True,
            text=True,
            check=True,
        ).stdout
        return [line for line in text.splitlines() if re.match(pattern, line)]
