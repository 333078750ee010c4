"""Unmodified S3 clients, with the leader's rack killed during each transfer."""

import os
import random
import select
import socket
import socketserver
import subprocess
import threading
from pathlib import Path

import pytest

from local_cluster import KIB, MIB, generate_bytes
from s3_gateway import Gateway

pytestmark = pytest.mark.programs

# Debian's packages, whatever else is on the PATH.
SYSTEM_PATH = "/usr/bin:/bin"
SDK_DIRECTORY = Path(__file__).parents[1] / "s3_sdk"


class TriggerProxy(socketserver.ThreadingTCPServer):
    """Forwards connections to `target_port`, and calls `action` after `remaining_bytes`."""

    daemon_threads = True
    request_queue_size = 128

    def __init__(self, target_port):
        super().__init__(("127.0.0.1", 0), None)
        self.target_port = target_port
        self.lock = threading.Lock()
        self.action, self.remaining_bytes = None, 0

    def finish_request(self, request, client_address):
        with socket.create_connection(("127.0.0.1", self.target_port)) as target:
            peers = {request: target, target: request}
            while True:
                for source in select.select(list(peers), [], [])[0]:
                    if not (data := source.recv(64 * KIB)):
                        return
                    self.count_bytes(len(data))
                    peers[source].sendall(data)

    def count_bytes(self, byte_count):
        with self.lock:
            self.remaining_bytes -= byte_count
            if self.action and self.remaining_bytes <= 0:
                self.action()
                self.action = None


class ToolRunner:
    """Runs programs in `directory`, configured for the bucket "bucket" behind `proxy`."""

    def __init__(self, cluster, proxy, directory):
        self.cluster, self.proxy, self.directory = cluster, proxy, directory
        address = f"127.0.0.1:{proxy.server_address[1]}"
        self.url = f"http://{address}"
        config = cluster.get_config()
        self.environment = {
            "PATH": SYSTEM_PATH, "HOME": str(directory), "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_ACCESS_KEY_ID": config["access_key"],
            "AWS_SECRET_ACCESS_KEY": config["secret_key"],
            "AWS_REGION": "us-east-1", "AWS_ENDPOINT_URL": self.url,
            "RCLONE_CONFIG_REMOTE_TYPE": "s3", "RCLONE_CONFIG_REMOTE_PROVIDER": "Other",
            "RCLONE_CONFIG_REMOTE_ENDPOINT": self.url,
            "RCLONE_CONFIG_REMOTE_ACCESS_KEY_ID": config["access_key"],
            "RCLONE_CONFIG_REMOTE_SECRET_ACCESS_KEY": config["secret_key"],
            "RESTIC_REPOSITORY": f"s3:{self.url}/bucket/repository", "RESTIC_PASSWORD": "password",
            "HTS_S3_HOST": address, "HTS_S3_ADDRESS_STYLE": "path"}

    def run_tool(self, *arguments):
        if arguments[0] == "aws":
            arguments = (*arguments, "--endpoint-url", self.url)
        result = subprocess.run(arguments, env=self.environment, cwd=self.directory, timeout=300,
                                capture_output=True, text=True, check=False)
        assert result.returncode == 0, f"{arguments}: {result.stderr}"
        return result.stdout

    def run_tool_with_rack_loss(self, *arguments, trigger_bytes=10 * MIB):
        """Kills the leader's rack once the program has transferred `trigger_bytes`."""
        self.cluster.start_nodes()
        rack = self.cluster.get_leader().rack
        self.proxy.remaining_bytes = trigger_bytes
        self.proxy.action = lambda: self.cluster.signal_nodes(rack=rack)
        output = self.run_tool(*arguments)
        assert not any(node.pid for node in self.cluster.get_nodes(rack=rack))
        return output


@pytest.fixture
def tools(cluster, tmp_path):
    cluster.start_nodes("--chunkservers-per-rack=1", "--chunk-size=4MiB")
    cluster.run_command("mkdir", "/bucket")
    with Gateway(cluster) as gateway, TriggerProxy(gateway.port) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        yield ToolRunner(cluster, proxy, tmp_path)
        proxy.shutdown()


@pytest.fixture
def source_tree(tmp_path):
    """Creates the directory "source", and returns its content."""
    sizes = {"large.bin": 40 * MIB + 1, "empty": 0, "é +&%/a b.txt": 10,
             **{f"small/{index % 7}/{index}": index * KIB for index in range(60)}}
    for name, size in sizes.items():
        path = tmp_path / "source" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(generate_bytes(size, name))
        # S3 times are whole seconds, so a file from the second of its upload would look newer.
        os.utime(path, (path.stat().st_mtime - 2,) * 2)
    return read_tree(tmp_path / "source")


def read_tree(directory):
    return {str(path.relative_to(directory)): path.read_bytes()
            for path in directory.rglob("*") if path.is_file()}


def test_aws_cli(cluster, tools, source_tree, tmp_path):
    tools.run_tool_with_rack_loss("aws", "s3", "sync", "source", "s3://bucket/tree")
    assert tools.run_tool("aws", "s3", "sync", "source", "s3://bucket/tree") == ""
    tools.run_tool_with_rack_loss("aws", "s3", "sync", "s3://bucket/tree", "copy")
    assert read_tree(tmp_path / "copy") == source_tree

    tools.run_tool_with_rack_loss("aws", "s3", "cp", "source/large.bin", "s3://bucket/first")
    tools.run_tool("aws", "s3", "cp", "s3://bucket/first", "s3://bucket/second")
    tools.run_tool_with_rack_loss("aws", "s3", "cp", "s3://bucket/second", "large.bin")
    assert (tmp_path / "large.bin").read_bytes() == source_tree["large.bin"]

    tools.run_tool("aws", "s3", "rb", "--force", "s3://bucket")
    assert cluster.list_names("/") == []


def test_javascript_sdk(cluster, tools, source_tree, tmp_path):
    if not (SDK_DIRECTORY / "node_modules").exists() and "CI" not in os.environ:
        pytest.skip("the SDK is missing; run `scripts/install_dependencies.sh programs`")
    script = SDK_DIRECTORY / "transfer.js"
    tools.run_tool_with_rack_loss("node", script, "upload", "bucket", "source/large.bin")
    tools.run_tool_with_rack_loss("node", script, "download", "bucket", "copy")

    assert cluster.read_file("/bucket/presigned") == b"content"
    for name in ["copy.stream", "copy.multipart"]:
        assert (tmp_path / name).read_bytes() == source_tree["large.bin"]


def test_rclone(cluster, tools, source_tree, tmp_path):
    tools.run_tool_with_rack_loss("rclone", "sync", "source", "remote:bucket/tree")
    tools.run_tool("rclone", "check", "source", "remote:bucket/tree")
    assert (sorted(tools.run_tool("rclone", "md5sum", "remote:bucket/tree").splitlines())
            == sorted(tools.run_tool("rclone", "md5sum", "source").splitlines()))
    tools.run_tool_with_rack_loss("rclone", "sync", "remote:bucket/tree", "copy")
    assert read_tree(tmp_path / "copy") == source_tree

    # These files have no MD5, which rclone must not report as a difference.
    cluster.run_command("put", "-r", tmp_path / "source", "/bucket/native")
    tools.run_tool("rclone", "check", "source", "remote:bucket/native")


def test_rclone_and_the_other_interfaces_agree_on_times(cluster, tools, tmp_path):
    def get_times(directory):
        return {path.name: path.stat().st_mtime_ns for path in (tmp_path / directory).iterdir()}

    (tmp_path / "source").mkdir()
    for name, size, time_ns in (("small", 1, 10**18 + 1), ("multipart", 6 * MIB, 10**18 + 2),
                                ("before-epoch", 1, -1_500_000_000)):
        (tmp_path / "source" / name).write_bytes(bytes(size))
        os.utime(tmp_path / "source" / name, ns=(time_ns, time_ns))
    upload = "rclone", "sync", "--s3-upload-cutoff=5M", "source", "remote:bucket/s3"
    tools.run_tool(*upload)
    os.utime(tmp_path / "source/small", ns=(10**18 + 3,) * 2)
    tools.run_tool(*upload)
    cluster.run_command("get", "-r", "/bucket/s3", tmp_path / "native")
    assert get_times("native") == get_times("source")

    cluster.run_command("put", "-r", tmp_path / "source", "/bucket/native")
    tools.run_tool("rclone", "sync", "remote:bucket/native", "copy")
    assert get_times("copy") == get_times("source")


def test_restic(tools, source_tree, tmp_path):
    tools.run_tool("restic", "init")
    tools.run_tool_with_rack_loss("restic", "backup", "source")
    tools.run_tool_with_rack_loss("restic", "check", "--read-data")
    tools.run_tool_with_rack_loss("restic", "restore", "latest", "--target=copy")
    assert read_tree(tmp_path / "copy/source") == source_tree


def test_samtools_region_query(tools, tmp_path):
    generator = random.Random(0)
    with open(tmp_path / "reads.sam", "w") as file:
        print("@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:chr1\tLN:10000000", file=file)
        for index in range(40_000):
            bases = "".join(generator.choices("ACGT", k=100))
            print(f"read{index}\t0\tchr1\t{index * 200 + 1}\t60\t100M\t*\t0\t0\t{bases}\t*",
                  file=file)
    tools.run_tool("samtools", "view", "--uncompressed", "--output=reads.bam", "reads.sam")
    tools.run_tool("samtools", "index", "reads.bam")
    region = "chr1:2000000-7000000"
    expected_reads = tools.run_tool("samtools", "view", "reads.bam", region)
    for name in ["reads.bam", "reads.bam.bai"]:
        tools.run_tool("aws", "s3", "mv", name, "s3://bucket/")

    actual_reads = tools.run_tool_with_rack_loss(
        "samtools", "view", "s3+http://bucket/reads.bam", region, trigger_bytes=MIB)

    assert actual_reads == expected_reads and actual_reads.count("\n") > 20_000


def test_cluster_up_prints_a_working_command(cluster, tmp_path):
    outputs = [cluster.run_command("cluster", "up", cluster.directory, "--racks=3",
                                   "--chunkservers-per-rack=1", "--s3").decode() for _ in range(2)]
    cluster.run_command("mkdir", "/bucket")
    [command] = [line for line in outputs[0].splitlines() if "--endpoint-url http://127." in line]

    listing = subprocess.check_output(command, shell=True, text=True, env={
        "PATH": SYSTEM_PATH, "HOME": str(tmp_path), "AWS_EC2_METADATA_DISABLED": "true"})

    assert listing.split()[-1] == "bucket" and outputs[0] == outputs[1]
    assert {node.role for node in cluster.get_nodes()} == {"master", "chunkserver"}
    cluster.stop_nodes()
    with socket.socket() as probe:
        assert probe.connect_ex(("127.0.0.1", int(command.split(":")[-1].split()[0]))) != 0
