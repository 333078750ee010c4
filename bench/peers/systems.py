"""Starts rackfs and its peers: two storage servers per rack, three synced copies in three racks."""

import os
import shutil
import subprocess
import time
import urllib.request
from pathlib import Path

from ceph_cluster import CephCluster
from local_cluster import BINARY, REPOSITORY, LocalCluster, wait_until

PEER_LOAD = str(Path(BINARY).with_name("peer_load"))
WEED = os.environ.get("WEED_BINARY", str(REPOSITORY / "build/seaweedfs/bin/weed"))
MOUNT_COUNT = 4
RACK_COUNT = 3


def run_program(*arguments: object) -> str:
    return subprocess.run(list(map(str, arguments)), check=True, capture_output=True, text=True,
                          timeout=120).stdout


def fetch_url(url: str) -> str:
    """Returns the body, or an empty string if the server is not ready."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
            return str(response.read().decode())
    except OSError:
        return ""


def write_settings(path: Path, header: str = "", /, **settings: object) -> Path:
    path.write_text(header + "".join(f"{key} = {value}\n" for key, value in settings.items()))
    return path


class System:
    """A cluster in `directory`. `interfaces` maps names to commands that run the workloads.
    `size_mib` is the scale of those workloads."""

    def __init__(self, directory: Path, size_mib: int) -> None:
        self.directory = directory
        self.server_capacity_mib = max(3 * size_mib, 640)
        self.server_count = 2 * RACK_COUNT
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.mount_points: list[Path] = []
        self.interfaces: dict[str, list[object]] = {}

    def start_cluster(self) -> None:
        raise NotImplementedError

    def stop_cluster(self) -> None:
        for mount_point in self.mount_points:
            run_program("umount", "--lazy", mount_point)
        for process in self.processes.values():
            process.kill()
            process.wait()

    def start_process(self, name: str, *arguments: object) -> None:
        with open(self.directory / f"{name}.log", "wb") as log:
            self.processes[name] = subprocess.Popen(list(map(str, arguments)), stdout=log,
                                                    stderr=log, cwd=self.directory)

    def start_mounts(self, *arguments: object) -> list[object]:
        """Mounts the file system several times, and returns the command that loads the mounts."""
        for index in range(MOUNT_COUNT):
            mount_point = self.directory.with_name(f"mount{index}")
            mount_point.mkdir(exist_ok=True)
            self.start_process(mount_point.name, *arguments, mount_point)
            wait_until(mount_point.is_mount)
            self.mount_points.append(mount_point)
        return self.get_load_command("posix", *self.mount_points)

    def get_load_command(self, *arguments: object) -> list[object]:
        return [PEER_LOAD, "stream", f"--evict={self.directory}", *arguments]

    def create_synchronous_directory(self, name: str) -> Path:
        """For peers that acknowledge before all copies are synced: syncs each write in `name`."""
        path = self.directory / name
        path.mkdir(parents=True)
        if run_program("stat", "--file-system", "--format=%T", path).strip() != "tmpfs":
            run_program("chattr", "+S", path)
        return path


class Rackfs(System):
    def start_cluster(self) -> None:
        self.cluster = LocalCluster(self.directory / "cluster")
        # The servers share one device of about 2.4 GB/s.
        self.cluster.start_nodes(f"--racks={RACK_COUNT}", "--s3", settings={
            "disk.bandwidth": "400MB/s",
            "network.host_bandwidth": "25Gbit", "network.rack_bandwidth": "50Gbit"})
        self.cluster.run_command("mkdir", "/bucket")
        config_option = f"--config={self.cluster.config_file}"
        credentials = "S3_CREDENTIALS={access_key}:{secret_key}".format(**self.cluster.get_config())
        address = (self.cluster.directory / "s3.address").read_text().strip()
        self.interfaces = {
            "rackfs": [BINARY, "bench", "stream", config_option],
            "rackfs-s3": ["env", credentials,
                          *self.get_load_command("http", f"http://{address}/bucket")],
            "rackfs-mount": self.start_mounts(BINARY, "mount", config_option)}

    def stop_cluster(self) -> None:
        super().stop_cluster()
        self.cluster.stop_nodes()


class Ceph(System):
    """BlueStore on fully written files."""

    def start_cluster(self) -> None:
        cluster = CephCluster(self.directory)
        self.processes = cluster.processes
        cluster.start_monitor("127.0.0.1", {
            "public_addr": "127.0.0.1", "cluster_addr": "127.0.0.1",
            "bluestore_block_size": self.server_capacity_mib << 20,
            "bluestore_debug_enforce_settings": "ssd", "osd_op_num_shards": 8,
            "osd_op_num_threads_per_shard": 2})
        for index in range(self.server_count):
            device = self.directory / f"block{index}"
            run_program("dd", "if=/dev/zero", f"of={device}", "bs=1M", "oflag=direct", "conv=fsync",
                        f"count={self.server_capacity_mib}")
            cluster.start_osd(index, device, f"rack=r{index // 2} host=h{index}", "127.0.0.1")
        cluster.create_pool(self.server_count, group_count=128)
        self.interfaces = {"ceph": [PEER_LOAD, "stream", "rados", cluster.config_file]}


class SeaweedFs(System):
    MASTER_URL = "http://127.0.0.1:9333"
    FILER_URL = "http://127.0.0.1:8888"

    def start_cluster(self) -> None:
        local_options = ("-ip=127.0.0.1", "-master=127.0.0.1:9333")
        self.start_process("master", WEED, "master", "-ip=127.0.0.1", "-mdir=.", "-peers=none",
                           "-defaultReplication=020", "-telemetry=false")
        wait_until(lambda: fetch_url(f"{self.MASTER_URL}/dir/status"))
        for index in range(self.server_count):
            data_directory = self.create_synchronous_directory(f"server{index}/data")
            self.start_process(f"server{index}", WEED, "volume", *local_options, "-max=100",
                               f"-port={8080 + index}", f"-dir={data_directory}",
                               f"-dir.idx={data_directory.parent}", f"-rack=rack{index // 2}")
        wait_until(lambda: fetch_url(f"{self.MASTER_URL}/dir/status").count('"Url"')
                   == self.server_count)
        fetch_url(f"{self.MASTER_URL}/vol/grow?collection=benchmark&count=32")
        self.start_process("filer", WEED, "filer", *local_options, "-defaultStoreDir=.",
                           "-localSocket=filer.socket", "-collection=benchmark", "-maxMB=4")
        wait_until(lambda: fetch_url(self.FILER_URL))
        self.interfaces = {"seaweedfs-filer": self.get_load_command("http", self.FILER_URL),
                           "seaweedfs-blob": self.get_load_command("blob", self.MASTER_URL)}


class MooseFs(System):
    """Its master refuses chunkservers on 127.0.0.0/8, so the loopback interface needs NETWORK."""

    NETWORK = "198.18.0.1/16"

    def start_server(self, name: str, program: str, **settings: object) -> None:
        config_file = write_settings(
            self.directory / f"{name}.cfg", WORKING_USER="root", WORKING_GROUP="root",
            DATA_PATH=self.directory / name, **settings)
        self.start_process(name, program, "-f", "-c", config_file)

    def start_cluster(self) -> None:
        master_address = self.NETWORK.partition("/")[0]
        (self.directory / "master").mkdir()
        shutil.copy("/var/lib/mfs/metadata.mfs.empty", self.directory / "master/metadata.mfs")
        exports_file = self.directory / "exports.cfg"
        exports_file.write_text("* / rw,alldirs,admin,maproot=0:0\n")
        self.start_server("master", "mfsmaster", EXPORTS_FILENAME=exports_file)
        wait_until(lambda: run_program("ss", "--no-header", "--listening", "sport = :9421"))
        for index in range(self.server_count):
            disks_file = self.directory / f"disks{index}.cfg"
            disks_file.write_text(f"{self.create_synchronous_directory(f'server{index}/data')}\n")
            address = f"198.18.1.{index + 1}"
            self.start_server(
                f"server{index}", "mfschunkserver", HDD_CONF_FILENAME=disks_file,
                HDD_FSYNC_BEFORE_CLOSE=1, HDD_SPARSIFY_ON_WRITE=0, HDD_TEST_SPEED=0,
                LABELS="ABCDE"[index // 2], MASTER_HOST=master_address, BIND_HOST=address,
                CSSERV_LISTEN_HOST=address)
        self.interfaces = {"moosefs": self.start_mounts(
            "mfsmount", "-f", "-H", master_address, "-o", "mfscachemode=DIRECT,mfsattrcacheto=0,"
            "mfswritecachesize=1024,mfsreadaheadsize=512,mfsreadaheadleng=2097152")}
        run_program("mfsscadmin", self.mount_points[0], "create", "-K", "A,B,C", "racks")
        run_program("mfssetsclass", "racks", self.mount_points[0])
        wait_until(lambda: all("complete" in path.read_text()
                               for path in self.directory.glob("server*.log")))
        # The chunkservers report their free space once per second.
        time.sleep(2)


# The system that provides each interface.
SYSTEMS: dict[str, type[System]] = {
    "rackfs": Rackfs, "ceph": Ceph, "seaweedfs-blob": SeaweedFs, "rackfs-s3": Rackfs,
    "seaweedfs-filer": SeaweedFs, "rackfs-mount": Rackfs, "moosefs": MooseFs}
