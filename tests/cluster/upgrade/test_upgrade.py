"""The rolling upgrade from the previous release, with both binaries: `make test-upgrade`."""

import contextlib
import itertools
import os
import re

import pytest

from cluster_removal import remove_cluster
from deployed_cluster import DeployedCluster, generate_loopback_racks
from local_cluster import BINARY, MIB, LocalCluster, generate_bytes, wait_until
from mounts import run_mount, run_program
from s3_gateway import Gateway
from stored_cluster import MAX_FEATURE_LEVEL, RELEASE_LEVELS, populate_team
from workload import Workload

pytestmark = pytest.mark.upgrade

PREVIOUS_RELEASE = "0.4.0"


def get_release_binary(release):
    return f"{os.environ['RACKFS_RELEASE_DIRECTORY']}/rackfs-{release}"


def use_mount(client, team_name):
    with run_mount(client, client.directory / team_name, "--path", f"/{team_name}") as root:
        run_program("sh", "-ec", """mkdir -m 700 first; cd first; echo one >file; echo two >>file
            printf T | dd of=file bs=1 seek=4 conv=notrunc; truncate --size 7 file; chmod 600 file
            ln -s file link; cat link >copy; rm link file; cd ..; mv first second""", cwd=root)
    assert client.read_file(f"/{team_name}/second/copy") == b"one\nTwo"


class MixedCluster(DeployedCluster):
    """Five racks, each with a master and a chunkserver, that `release` has set up."""

    def __init__(self, directory, release):
        super().__init__(directory)
        self.old_binary = self.node_binary = get_release_binary(release)
        self.initial_level = RELEASE_LEVELS[release]
        self.racks = generate_loopback_racks(5)
        self.masters = {f"master-{rack}": host for rack, [host] in self.racks.items()}
        self.settings |= {"paxos.snapshot_log_size": "8KiB", "liveness.dead_timeout": "4s",
                          "compaction.interval": "1s", "gc.deletion_delay": "1s",
                          "scrub.period": "5m", "trash.lifetime": "30s"}
        self.binaries = {}
        self.clients = [LocalCluster(directory), LocalCluster(directory)]
        self.clients[0].program = [self.old_binary]
        for client in self.clients:
            client.config_file, client.environment = self.config_file, self.environment
        self.team_numbers = itertools.count()

    def start_node(self, name):
        self.node_binary = self.binaries.setdefault(name, self.old_binary)
        super().start_node(name)

    def wait_until_healthy(self):
        for client in self.clients:
            client.run_command("wait-healthy", "--for=300ms")

    def restart_node(self, name, binary):
        self.stop_node(name)
        self.binaries[name] = binary
        self.start_node(name)

    def install_binary(self, binary, racks):
        for rack in racks:
            self.run_command("maintenance", rack, "--for=30m")
            for node in self.get_nodes(rack=rack):
                self.restart_node(node.name, binary)
            self.wait_until_healthy()
            self.run_command("maintenance", rack, "--for=0")

    def elect_leader(self, binary):
        """Restarts the masters of the other version, which must be a minority."""
        names = [name for name in self.masters if self.binaries[name] != binary]
        for name in names:
            self.stop_node(name)
        self.get_leader()
        for name in names:
            self.start_node(name)
        self.wait_until_healthy()

    def list_common_snapshots(self):
        pattern = re.compile(r"snapshot stored: \S+ log_index=(\d+)")
        return set.intersection(*(set(pattern.findall(self.read_log(name)))
                                  for name in self.masters))

    def verify_digests(self):
        """Runs most kinds of commands with both clients. The masters compare their snapshots."""
        for client in self.clients:
            team_name = f"team{next(self.team_numbers)}"
            populate_team(client, team_name)
            with Gateway(client) as gateway:
                assert gateway.send_request("DELETE", f"/{team_name}/snapshot/joined")[0] == 204
            assert "snapshot" not in client.list_names(f"/{team_name}")
            if os.access("/dev/fuse", os.R_OK | os.W_OK):
                use_mount(client, team_name)
        snapshot_count = len(self.list_common_snapshots())
        wait_until(lambda: len(self.list_common_snapshots()) >= snapshot_count + 2)
        for name in self.masters:
            assert not re.findall(r".*(?:state differs|digests=conflicting).*", self.read_log(name))

    def verify_streams(self):
        """Writes files that are long enough for credits and deferred syncs, on several chains."""
        for index, (writer, reader) in enumerate(3 * [self.clients, self.clients[::-1]]):
            content = generate_bytes(20 * MIB, seed=index)
            writer.write_file("/stream", content)
            assert reader.read_file("/stream") == content
            writer.run_command("rm", "--purge", "/stream")

    def verify_repair(self):
        """Loses and repairs one chunkserver of each version."""
        for rack in "rack1", "rack5":
            [node] = self.get_nodes(rack=rack, role="chunkserver")
            self.remove_node(node.name)
            wait_until(lambda: self.find_underreplicated_chunks(["/archive"]) == [])
            self.nodes[node.name] = node
            self.start_node(node.name)
            self.wait_until_healthy()

    def upgrade_clients(self):
        """Returns once no command of the old release is running."""
        self.clients[0].program = [BINARY]
        for workload in self.workloads:
            workload.wait_for_steps(2)

    @contextlib.contextmanager
    def run_verified_load(self):
        content = generate_bytes(20 * MIB)
        self.clients[0].write_file("/archive", content)
        with contextlib.ExitStack() as stack:
            self.workloads = [
                stack.enter_context(Workload(client, f"/load{index}", pause_seconds=0.3))
                for index, client in enumerate(self.clients)]
            yield
            for workload in self.workloads:
                workload.wait_for_steps(2)
        for client, workload in zip(self.clients, self.workloads):
            workload.assert_no_errors()
            workload.verify_results()
            assert client.read_file("/archive") == content
        self.wait_until_healthy()
        self.run_command("fsck", "--deep")


@pytest.fixture
def mixed_cluster(tmp_path):
    cluster = MixedCluster(tmp_path / "cluster", PREVIOUS_RELEASE)
    try:
        cluster.program = [cluster.old_binary]
        cluster.apply_topology()
        cluster.program = [BINARY]
        cluster.wait_until_healthy()
        yield cluster
    finally:
        remove_cluster(cluster)


def test_upgrade_return_and_raise_fail_no_request(mixed_cluster):
    cluster, racks = mixed_cluster, list(mixed_cluster.racks)
    with cluster.run_verified_load():
        for upgraded_racks, leader_binary in (racks[:2], cluster.old_binary), (racks[2:3], BINARY):
            cluster.install_binary(BINARY, upgraded_racks)
            wait_until(lambda: cluster.binaries[cluster.get_leader().name] == leader_binary
                       or cluster.elect_leader(leader_binary))
            cluster.verify_streams()
            cluster.verify_repair()
            cluster.verify_digests()
        cluster.install_binary(BINARY, racks[3:])
        cluster.verify_digests()

        cluster.install_binary(cluster.old_binary, racks)
        cluster.verify_digests()

        cluster.install_binary(BINARY, racks)
        cluster.upgrade_clients()
        cluster.run_command("raise-feature-level", MAX_FEATURE_LEVEL)
        assert cluster.get_report("status")["feature_level"] == MAX_FEATURE_LEVEL
        cluster.verify_digests()


def test_level_is_raised_only_after_the_last_server_is_upgraded(mixed_cluster):
    cluster = mixed_cluster
    *first_racks, last_rack = cluster.racks
    [server_name] = cluster.racks[last_rack]
    with cluster.run_verified_load():
        cluster.get_error("raise-feature-level", MAX_FEATURE_LEVEL)
        cluster.install_binary(BINARY, first_racks)
        wait_until(lambda: cluster.get_leader().rack != last_rack or cluster.elect_leader(BINARY))
        message = cluster.get_error("raise-feature-level", MAX_FEATURE_LEVEL)
        assert ({name for name in cluster.nodes if name in message}
                == {f"master-{last_rack}", server_name})
        cluster.install_binary(BINARY, [last_rack])
        assert cluster.get_report("status")["feature_level"] == cluster.initial_level
        cluster.upgrade_clients()

        cluster.run_command("raise-feature-level", MAX_FEATURE_LEVEL)

        assert cluster.get_report("status")["feature_level"] == MAX_FEATURE_LEVEL
        cluster.verify_digests()
        cluster.restart_node(server_name, cluster.old_binary)
        wait_until(lambda: f"server={server_name} cause=its release" in cluster.format_logs(999))
        assert cluster.get_report("status")["chunkservers"]["live"] == len(first_racks)
        cluster.install_binary(BINARY, [last_rack, *first_racks])


def test_raise_excludes_a_concurrent_replacement_by_an_old_master(mixed_cluster):
    cluster = mixed_cluster
    cluster.install_binary(BINARY, list(cluster.racks))
    leader_name = cluster.get_leader().name
    old = [node for node in cluster.get_nodes(role="master") if node.name != leader_name][-1]
    host = cluster.masters.pop(old.name) + "0"
    cluster.racks[old.rack].append(host)
    cluster.masters["successor"] = host
    cluster.binaries["successor"], cluster.old_binary = cluster.old_binary, BINARY
    cluster.apply_topology()

    # The level check waits for the paused master until the replacement is complete.
    with cluster.pause_nodes(name=old.name):
        level_raise = cluster.start_command("raise-feature-level", MAX_FEATURE_LEVEL)
        wait_until(lambda: "raise_feature_level" in "".join(map(cluster.read_log, cluster.masters)))
        cluster.run_command("replace-master", old.name, "successor", "--rack", old.rack,
                            "--address", cluster.nodes["successor"].address)

    assert level_raise.wait() == 1
    assert cluster.get_report("status")["feature_level"] == cluster.initial_level
