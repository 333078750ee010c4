import contextlib
import shutil
import tempfile
import uuid
from pathlib import Path

import pytest
from botocore.exceptions import ClientError

from cluster_removal import remove_cluster
from deployed_cluster import DeployedCluster, generate_loopback_racks
from local_cluster import GIB, CommandLine, LocalCluster
from loop_file_system import LoopFileSystem
from mounts import run_mount
from s3_gateway import Gateway


@pytest.fixture(autouse=True)
def remove_temporary_files(tmp_path):
    yield
    shutil.rmtree(tmp_path)


@pytest.fixture
def cluster(tmp_path):
    """A cluster for one test, which the test starts."""
    new_cluster = LocalCluster(tmp_path / "cluster")
    yield new_cluster
    remove_cluster(new_cluster)


@pytest.fixture
def second_cluster(tmp_path):
    new_cluster = LocalCluster(tmp_path / "second_cluster")
    yield new_cluster
    remove_cluster(new_cluster)


@pytest.fixture
def deployed_cluster(tmp_path):
    """A running, encrypted cluster of three masters and four racks from `rackfs init`."""
    new_cluster = DeployedCluster(tmp_path / "cluster")
    new_cluster.racks = generate_loopback_racks(4)
    new_cluster.masters = {f"master{number}": new_cluster.racks[f"rack{number}"][0]
                           for number in (1, 2, 3)}
    try:
        new_cluster.apply_topology()
        new_cluster.wait_until_healthy()
        yield new_cluster
    finally:
        remove_cluster(new_cluster)


@pytest.fixture
def memory_directory():
    if shutil.disk_usage("/dev/shm").total < 4 * GIB:
        pytest.skip("needs 4 GiB in /dev/shm")
    with tempfile.TemporaryDirectory(prefix="rackfs-test-", dir="/dev/shm") as path:
        yield Path(path)


@pytest.fixture
def memory_cluster(memory_directory):
    """Like `cluster`, but the disk load of other processes does not affect its speed."""
    new_cluster = LocalCluster(memory_directory / "cluster")
    yield new_cluster
    remove_cluster(new_cluster)


@pytest.fixture
def create_file_system(cluster, memory_directory):
    """A function that mounts a LoopFileSystem in memory for nodes of `cluster`."""
    file_systems = []

    def mount_file_system(mount_point, size, file_system_class=LoopFileSystem):
        image_file = memory_directory / f"{len(file_systems)}.img"
        file_systems.append(file_system_class(image_file, mount_point, size))
        file_systems[-1].mount_image()
        return file_systems[-1]

    yield mount_file_system
    cluster.stop_nodes()
    for file_system in file_systems:
        file_system.unmount_image()


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    """A running cluster with 1 MiB chunks, for tests that inject no faults."""
    new_cluster = LocalCluster(tmp_path_factory.mktemp("shared_cluster"))
    try:
        new_cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=1MiB")
        yield new_cluster
    finally:
        remove_cluster(new_cluster)


@pytest.fixture
def directory(shared_cluster):
    """A new directory in `shared_cluster`."""
    path = f"/{uuid.uuid4().hex}"
    shared_cluster.run_command("mkdir", path)
    return path


@pytest.fixture(scope="session")
def gateway(shared_cluster):
    """A gateway with the administrator's key of `shared_cluster`."""
    with Gateway(shared_cluster) as new_gateway:
        yield new_gateway


@pytest.fixture(scope="session")
def s3(gateway):
    return gateway.create_client()


@pytest.fixture
def bucket(directory):
    return directory[1:]


@pytest.fixture
def expect_error():
    """A context manager that asserts an S3 error code."""
    @contextlib.contextmanager
    def check_error_code(expected_code):
        with pytest.raises(ClientError) as error:
            yield
        assert error.value.response["Error"]["Code"] == expected_code, error.value

    return check_error_code


@pytest.fixture
def add_team(shared_cluster, tmp_path):
    """A function that creates a team, and returns its name and a client with its key."""
    def create_team():
        name = f"team-{uuid.uuid4().hex[:8]}"
        shared_cluster.run_command("team", "add", name, "--client-config", tmp_path / name)
        return name, CommandLine(tmp_path / name)

    return create_team


@pytest.fixture
def mount(shared_cluster, directory, tmp_path):
    with run_mount(shared_cluster, tmp_path / "mount", "--path", directory) as mount_point:
        yield mount_point


@pytest.fixture
def other_mount(shared_cluster, directory, tmp_path):
    with run_mount(shared_cluster, tmp_path / "other", "--path", directory) as mount_point:
        yield mount_point


@pytest.fixture
def exclusive_mount(memory_cluster, tmp_path):
    """The only client of `memory_cluster`, so that the counters contain no other traffic."""
    memory_cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    with run_mount(memory_cluster, tmp_path / "mount") as mount_point:
        yield mount_point
