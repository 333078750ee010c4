"""Every planned change to a cluster, under checked load, with TLS and on shaped links."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from deployed_cluster import DeployedCluster
from local_cluster import BINARY, MIB, generate_bytes, wait_until
from shaped_cluster import MEMORY_DIRECTORY
from shaped_network import CLIENTS, ShapedNetwork
from topology import MEGABIT, REPAIR_SHARE, Topology
from traffic_meter import TrafficMeter
from workload import Workload

pytestmark = [pytest.mark.long, pytest.mark.root]

TOPOLOGY = Topology(host_bandwidth=400 * MEGABIT, rack_bandwidth=600 * MEGABIT, rack_count=6,
                    chunkserver_counts=(1, 1))
ARCHIVE_PATH = "/archive"
ARCHIVE_CONTENT_BYTES = 256 * MIB


def list_addresses(rack):
    return [host.get_address() for host in TOPOLOGY.list_hosts()
            if host.get_rack() == rack and host.chunkserver_count > 0]


@pytest.fixture
def network():
    new_network = ShapedNetwork(TOPOLOGY, MEMORY_DIRECTORY)
    try:
        new_network.create_links()
        yield new_network
    finally:
        new_network.remove_resources()


@pytest.fixture
def cluster(network):
    """Five racks, each with a master. The links of rack6 are still unused."""
    namespaces = {host.get_address(): host.get_name() for host in TOPOLOGY.list_hosts()}
    new_cluster = DeployedCluster(network.directory,
                                  lambda host: network.get_command_prefix(namespaces[host]))
    new_cluster.program = [*network.get_command_prefix(CLIENTS), BINARY]
    new_cluster.racks = {rack: list_addresses(rack) for rack in TOPOLOGY.list_racks()[:5]}
    new_cluster.masters = {f"master{number}": hosts[0]
                           for number, hosts in enumerate(new_cluster.racks.values(), start=1)}
    new_cluster.settings |= {"network.host_bandwidth": f"{TOPOLOGY.host_bandwidth}B/s",
                             "network.rack_bandwidth": f"{TOPOLOGY.rack_bandwidth}B/s",
                             "gc.deletion_delay": "10s"}
    try:
        new_cluster.apply_topology()
        yield new_cluster
    finally:
        new_cluster.stop_nodes()
        print(new_cluster.format_logs())


@contextlib.contextmanager
def audit_continuously(cluster, paths):
    """Fails if the disks ever hold a chunk of `paths` in fewer than three racks."""
    stop_event = Event()

    def run_audits():
        while not stop_event.wait(0.5):
            assert cluster.find_underreplicated_chunks(paths) == []

    with ThreadPoolExecutor() as executor:
        audits = executor.submit(run_audits)
        try:
            yield
        finally:
            stop_event.set()
        audits.result()


def add_rack(cluster, rack):
    """Returns once rebalancing has copied a tenth of the archive to `rack`."""
    chunk_ids = {extent["chunk_id"] for extent in cluster.get_report("locate", ARCHIVE_PATH)}
    cluster.racks[rack] = list_addresses(rack)
    assert cluster.apply_topology()["added"] == cluster.racks[rack]
    wait_until(lambda: len(chunk_ids) / 10 <= sum(
        node.rack == rack and replica["chunk_id"] in chunk_ids
        for node, replica in cluster.audit_disks()))


def remove_chunkservers(cluster, rack):
    cluster.run_command("drain", rack)
    for name in cluster.racks[rack]:
        cluster.remove_node(name)
        cluster.run_command("remove-server", name)


def replace_master(cluster, old_name, new_name, rack):
    del cluster.masters[old_name]
    cluster.masters[new_name] = cluster.racks[rack][0]
    cluster.apply_topology()
    cluster.run_command("replace-master", old_name, new_name,
                        "--address", cluster.nodes[new_name].address, "--rack", rack)
    cluster.remove_node(old_name)


def test_rack_and_master_changes_are_invisible_to_clients(network, cluster):
    content = generate_bytes(ARCHIVE_CONTENT_BYTES)
    cluster.write_file(ARCHIVE_PATH, content)
    old_master = cluster.get_leader()
    meter = TrafficMeter(network)

    with Workload(cluster, pause_seconds=0.2) as workload:
        workload.wait_for_steps(1)
        with audit_continuously(cluster, [ARCHIVE_PATH, "/records"]):
            add_rack(cluster, "rack6")
            remove_chunkservers(cluster, old_master.rack)
            del cluster.racks[old_master.rack]
            replace_master(cluster, old_master.name, "master6", "rack6")
            cluster.restart_nodes_in_turn()
            workload.wait_for_steps(3)
    traffic = meter.stop_sampling()

    workload.assert_no_errors()
    workload.verify_results()
    assert cluster.read_file(ARCHIVE_PATH) == content
    assert cluster.get_report("fsck", "--deep")["under_replicated_files"] == 0
    status = cluster.get_report("status")
    assert {master["name"] for master in status["masters"]} == set(cluster.masters)
    assert status["chunkservers"] == {"live": 10, "suspect": 0, "dead": 0}
    peak_share, link = traffic.find_peak_repair_share()
    print(f"peak background share: {peak_share:.3f} on {link}")
    # The lower bound shows that the meter has recognized the copies.
    assert REPAIR_SHARE / 5 < peak_share <= REPAIR_SHARE
