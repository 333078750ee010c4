"""Deployments whose hosts have names with several addresses, or with only an IPv6 address."""

import re
import subprocess

import pytest

from deployed_cluster import DeployedCluster

HOSTS = ["store1", "store2", "store3", "store4"]
# These addresses exist only in the test's network namespace. Its loopback interface discards
# packets for SILENT_ADDRESS without an ICMP error.
SILENT_ADDRESS, IPV4_ADDRESS, IPV6_ADDRESS = "198.51.100.1", "198.51.100.2", "2001:db8::2"


class NamedCluster(DeployedCluster):
    """All hosts share one network namespace, so each node gets its own port."""

    def __init__(self, directory, prefix=()):
        super().__init__(directory, lambda _: prefix)
        self.program = [*prefix, *self.program]
        self.racks = {f"rack-{host}": [host] for host in HOSTS}
        self.masters = {f"master-{host}": host for host in HOSTS}

    def format_topology(self):
        ports = iter(range(7000, 7100))
        text = super().format_topology()
        # A data directory has the name of its node, which includes the port of a chunkserver.
        for port, host in enumerate(HOSTS, 7000):
            text = text.replace(f"/data/{host}", f"/data/{host}-{port}")
        return re.sub(r"\[\[(masters|chunkservers)]]",
                      lambda match: f"{match[0]}\nport = {next(ports)}", text)


@pytest.fixture
def named_cluster(tmp_path, addresses):
    hosts_file = tmp_path / "hosts"
    hosts_file.write_text("".join(f"{address} {host}\n" for host in HOSTS for address in addresses))
    script = f"""ip link set lo up; ip address add {IPV4_ADDRESS} dev lo
        ip address add {IPV6_ADDRESS} dev lo; ip route add {SILENT_ADDRESS} dev lo
        mount --bind "$0" /etc/hosts; echo ready; cat"""
    with subprocess.Popen(["unshare", "--net", "--mount", "sh", "-ec", script, hosts_file],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as namespace_process:
        assert namespace_process.stdout.readline() == b"ready\n"
        cluster = NamedCluster(tmp_path / "cluster",
                               ["nsenter", "--net", "--mount", f"--target={namespace_process.pid}"])
        yield cluster
        cluster.stop_nodes()


@pytest.mark.root
@pytest.mark.parametrize("addresses", [[SILENT_ADDRESS, IPV4_ADDRESS], [IPV6_ADDRESS],
                                       [SILENT_ADDRESS, IPV6_ADDRESS]], ids=",".join)
def test_cluster_uses_the_reachable_address_of_each_name(named_cluster, addresses):
    named_cluster.apply_topology()
    named_cluster.wait_until_healthy()

    named_cluster.write_file("/file", b"content")

    assert named_cluster.read_file("/file") == b"content"
