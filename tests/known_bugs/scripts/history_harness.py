"""A cluster with one network namespace for each process, fault injection, and clients."""

import ctypes
import fcntl
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

BINARY = str(Path(os.environ.get("RACKFS_BINARY", "build/release/rackfs")).resolve())
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.free.argtypes = [ctypes.c_void_p]
os.environ["RACKFS_DISABLE_POLLING"] = "1"


def run_command(*arguments, **options):
    return subprocess.run([str(argument) for argument in arguments], check=True, **options)


def wait_until(predicate, timeout, description):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout={timeout}s expired while waiting for {description}")
        time.sleep(0.1)
    return result


def run_reproduction(main):
    """Runs main(directory, is_control) in private namespaces and exits with its result."""
    if not os.environ.get("HISTORY_IS_UNSHARED"):
        os.execvpe(
            "unshare",
            ["unshare", "--net", "--mount", sys.executable, *sys.argv],
            {**os.environ, "HISTORY_IS_UNSHARED": "1"},
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = Path(tempfile.mkdtemp(prefix="h"))
    try:
        run_command("ip", "link", "set", "lo", "up")
        exit_status, summary = main(directory, "control" in sys.argv[1:])
    except Exception:
        traceback.print_exc()
        exit_status, summary = 2, "harness error"
    finally:
        shutil.rmtree(directory, ignore_errors=True)
    print(summary, flush=True)
    os._exit(exit_status)


def build_shim(directory):
    if shim_file := os.environ.get("HISTORY_SHIM"):
        return shim_file
    library_directory = Path(BINARY).parent
    flags = subprocess.check_output(["pkg-config", "--libs", "absl_statusor"], text=True).split()
    run_command(
        "clang++-19",
        "-std=c++20",
        "-O0",
        "-shared",
        "-fPIC",
        "-Iinclude",
        Path(__file__).with_name("client_shim.cc"),
        f"-L{library_directory}",
        "-lrackfs",
        *flags,
        f"-Wl,-rpath,{library_directory}",
        "-o",
        directory / "client_shim.so",
    )
    return str(directory / "client_shim.so")


class Client:
    """The C++ library. A result is a dictionary, with the key "code" for an error."""

    def __init__(self, shim_file, config_file, timeout=60.0):
        self.library = ctypes.CDLL(shim_file)
        self.library.CreateClient.restype = self.library.CallClient.restype = ctypes.c_void_p
        self.library.CreateClient.argtypes = [ctypes.c_char_p, ctypes.c_double]
        self.library.DestroyClient.argtypes = [ctypes.c_void_p]
        self.library.CallClient.argtypes = [
            ctypes.c_void_p,
            ctypes.c_char_p,
            ctypes.c_char_p,
            ctypes.c_size_t,
            ctypes.c_void_p,
        ]
        self.pointer = self.library.CreateClient(str(config_file).encode(), timeout)

    def call(self, call, data=b"", **request):
        size = ctypes.c_size_t()
        memory = self.library.CallClient(
            self.pointer,
            json.dumps({**request, "call": call}).encode(),
            data,
            len(data),
            ctypes.byref(size),
        )
        text = ctypes.string_at(memory)
        result = json.loads(text)
        if call in ("read", "reader_read", "stream_next") and "code" not in result:
            result["data"] = ctypes.string_at(memory + len(text) + 1, size.value)
        LIBC.free(memory)
        return result

    def require(self, call, data=b"", **request):
        result = self.call(call, data, **request)
        if "code" in result:
            raise RuntimeError(f"{call} {request} failed: {result}")
        return result

    def close(self):
        self.library.DestroyClient(self.pointer)


class Host:
    """A network namespace behind the router, with at most one service process and one disk."""

    def __init__(self, cluster, name, rack=None):
        self.cluster, self.name, self.rack = cluster, name, rack
        number = len(cluster.hosts) + 1
        cluster.hosts[name] = self
        self.address, self.device = f"10.1.{number}.2", f"v{number}"
        self.namespace_file = cluster.directory / f"{name}.net"
        self.data_directory = cluster.directory / name
        self.image_file = cluster.directory / "images" / name
        self.log_file = cluster.directory / f"{name}.log"
        self.clock_file = cluster.directory / f"{name}.clock"
        self.command = self.process = None
        self.namespace_file.touch()
        self.clock_file.write_bytes(bytes(8))
        run_command("unshare", f"--net={self.namespace_file}", "true")
        run_command(
            "ip",
            "-batch",
            "-",
            text=True,
            input=(
                f"link add {self.device} type veth peer name eth0 netns {self.namespace_file}\n"
                f"address add 10.1.{number}.1/24 dev {self.device}\nlink set {self.device} up\n"
            ),
        )
        run_command(
            *self.get_prefix(),
            "ip",
            "-batch",
            "-",
            text=True,
            input=(
                f"link set lo up\naddress add {self.address}/24 dev eth0\nlink set eth0 up\n"
                f"route add default via 10.1.{number}.1\n"
            ),
        )

    def get_prefix(self):
        return ["nsenter", f"--net={self.namespace_file}"]

    def enter_namespace(self):
        """Moves the calling thread, and the threads that it starts later, to this host."""
        with open(self.namespace_file) as namespace:
            if LIBC.setns(namespace.fileno(), CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), "setns failed")

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def start_process(self):
        if not self.is_running():
            prefix = self.get_prefix()
            if self.cluster.shifts_clocks and self.rack:
                prefix += [
                    "env",
                    f"LD_PRELOAD={Path(BINARY).with_name('libaudit_clock_shift.so')}",
                    f"AUDIT_CLOCK_FILE={self.clock_file}",
                ]
            with open(self.log_file, "ab") as log:
                self.process = subprocess.Popen(
                    [*prefix, *map(str, self.command)],
                    stdout=log,
                    stderr=log,
                    stdin=subprocess.DEVNULL,
                    start_new_session=True,
                )

    def shift_clock(self, seconds):
        with open(self.clock_file, "r+b") as clock:
            clock.write(struct.pack("q", seconds))

    def send_signal(self, signal_number):
        if self.is_running():
            os.killpg(self.process.pid, signal_number)

    def kill_process(self):
        self.send_signal(signal.SIGKILL)
        if self.process is not None:
            self.process.wait()
        self.process = None

    def format_disk(self):
        self.data_directory.mkdir(exist_ok=True)
        if self.cluster.disk_bytes:
            self.image_file.unlink(missing_ok=True)
            with open(self.image_file, "wb") as image:
                image.truncate(self.cluster.disk_bytes)
            run_command("mkfs.ext4", "-q", "-b", "4096", "-J", "size=16", self.image_file)
            self.mount_disk()
        (self.data_directory / "d").mkdir(exist_ok=True)
        run_command(
            BINARY,
            "format",
            "--allow-root-file-system",
            "--config",
            self.command[-1],
            stdout=subprocess.DEVNULL,
        )

    def mount_disk(self):
        run_command("mount", "-o", "loop,commit=600,discard", self.image_file, self.data_directory)

    def unmount_disk(self):
        wait_until(
            lambda: subprocess.run(["umount", self.data_directory]).returncode == 0, 10, "umount"
        )

    def cut_disk_power(self):
        descriptor = os.open(self.data_directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)


class Cluster:
    """With `disk_bytes`, each node has an ext4 image in memory, which allows power cuts."""

    def __init__(
        self,
        directory,
        settings=None,
        rack_count=5,
        chunkservers_per_rack=1,
        disk_bytes=0,
        encryption=False,
        shifts_clocks=False,
    ):
        self.directory, self.disk_bytes, self.hosts, self.blocked_pairs = (
            directory,
            disk_bytes,
            {},
            {},
        )
        self.settings, self.encryption, self.shifts_clocks = (
            settings or {},
            encryption,
            shifts_clocks,
        )
        self.rack_count, self.chunkservers_per_rack = rack_count, chunkservers_per_rack
        self.admin_config = directory / "deployment" / "client.toml"
        self.team_config = directory / "team.toml"

    def __enter__(self):
        try:
            self.start_nodes()
        except BaseException:
            self.__exit__()
            raise
        return self

    def start_nodes(self):
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")  # Belongs to the private namespace.
        (self.directory / "images").mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=7g", "tmpfs", self.directory / "images")
        racks = [f"rack{number + 1}" for number in range(self.rack_count)]
        self.masters = [
            Host(self, f"m{index + 1}", rack)
            for index, rack in enumerate(racks[: 5 if self.rack_count >= 5 else 3])
        ]
        self.chunkservers = [
            Host(self, f"c{index + 1}{chr(97 + number)}", rack)
            for index, rack in enumerate(racks)
            for number in range(self.chunkservers_per_rack)
        ]
        self.nodes = self.masters + self.chunkservers
        deployment = self.directory / "deployment"
        run_command(
            BINARY,
            "cluster",
            "up",
            deployment,
            "--racks",
            3,
            "--chunkservers-per-rack",
            1,
            stdout=subprocess.DEVNULL,
        )
        run_command(BINARY, "cluster", "down", deployment, stdout=subprocess.DEVNULL)
        for rack_directory in deployment.glob("rack*"):
            shutil.rmtree(rack_directory)
        cluster_id = tomllib.loads((deployment / "config" / "master1.toml").read_text())[
            "cluster_id"
        ]
        client = tomllib.loads(self.admin_config.read_text())
        client.update(
            masters=[f"{host.address}:7000" for host in self.masters], encryption=self.encryption
        )
        self.admin_config.write_text(
            "".join(f"{key} = {json.dumps(value)}\n" for key, value in client.items())
        )
        members = ", ".join(
            f'{{name = "{host.name}", rack = "{host.rack}", address = "{host.address}:7000"}}'
            for host in self.masters
        )
        for host in self.nodes:
            is_master = host in self.masters
            config = {
                "cluster_id": cluster_id,
                "key_file": str(deployment / "cluster.key"),
                "name": host.name,
                "encryption": self.encryption,
                "rack": host.rack,
                "address": f"{host.address}:7000",
                "http_address": f"{host.address}:8000",
                "disk.bandwidth": "250MB/s",
                "network.host_bandwidth": "250MB/s",
                **self.settings,
            }
            config.update(
                {
                    "data_directory": str(host.data_directory / "d"),
                    "audit_log_file": str(self.directory / f"{host.name}.audit"),
                }
                if is_master
                else {"disks": [str(host.data_directory / "d")]}
            )
            config_file = self.directory / f"{host.name}.toml"
            config_file.write_text(
                "".join(f"{key} = {json.dumps(value)}\n" for key, value in config.items())
                + f"masters = [{members}]\n"
            )
            host.command = [
                BINARY,
                "master" if is_master else "chunkserver",
                "--config",
                config_file,
            ]
            host.format_disk()
        for host in self.nodes:
            host.start_process()
        run_command(
            BINARY,
            "team",
            "add",
            "team",
            "--client-config",
            self.team_config,
            "--config",
            self.admin_config,
            stdout=subprocess.DEVNULL,
        )
        wait_until(
            lambda: sum(rack["is_writable"] for rack in self.get_status().get("racks", []))
            == self.rack_count,
            30,
            "writable racks",
        )

    def __exit__(self, *_):
        for host in self.hosts.values():
            host.send_signal(signal.SIGKILL)
        for host in self.hosts.values():
            host.kill_process()
        mount_points = [
            line.split()[1] for line in Path("/proc/self/mounts").read_text().splitlines()
        ]
        for mount_point in reversed(mount_points):
            if mount_point.startswith(f"{self.directory}/"):
                subprocess.run(["umount", "-l", mount_point])

    def run_client(self, *arguments, host=None, config=None, **options):
        prefix = host.get_prefix() if host else []
        return subprocess.run(
            [*prefix, BINARY, *map(str, arguments), "--config", config or self.admin_config],
            capture_output=True,
            **options,
        )

    def get_status(self, timeout="3s"):
        result = self.run_client("status", "--json", "--timeout", timeout)
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def find_leader(self):
        return self.hosts.get(self.get_status("1s").get("leader")) or random.choice(self.masters)

    def block_traffic(self, key, pairs, action="drop"):
        """Applies `action` to the packets of each (source, destination), until the next call with
        `key`."""
        self.blocked_pairs[key] = (pairs, action)
        if not pairs:
            del self.blocked_pairs[key]
        rules = "".join(
            f"ip saddr {source.address} ip daddr {destination.address} {rule_action};\n"
            for rule_pairs, rule_action in self.blocked_pairs.values()
            for source, destination in rule_pairs
        )
        run_command(
            "nft",
            "-f",
            "-",
            text=True,
            input=(
                "flush ruleset\ntable ip faults { chain forward { type filter hook forward"
                f" priority 0;\n{rules} }}; }}\n"
            ),
        )


def store_encoded_files(cluster, client, storage_class, file_count, file_bytes):
    """Writes files below /team/data, waits for their parity and for the deletion of surplus copies,
    and returns their contents."""
    client.require("mkdir", path="/team/data")
    client.require("set_class", path="/team/data", **{"class": storage_class})
    contents = {f"/team/data/{index}": random.randbytes(file_bytes) for index in range(file_count)}
    for path, content in contents.items():
        client.require("put", content, path=path)
    wait_until(lambda: cluster.get_status()["chunks"]["open"] == 0, 100, "sealed chunks")
    cluster.run_client("wait-healthy", "--encoded", "--timeout", "120s", check=True)
    wait_until(lambda: cluster.get_status()["chunks"]["pending_deletions"] == 0, 60, "deletions")
    return contents


def list_replica_files(hosts):
    return [file for host in hosts for file in host.data_directory.glob("d/replicas/*")]


def flip_bit(file, offset):
    with open(file, "r+b", buffering=0) as stream:
        os.pwrite(stream.fileno(), bytes([os.pread(stream.fileno(), 1, offset)[0] ^ 4]), offset)
        os.fsync(stream.fileno())
