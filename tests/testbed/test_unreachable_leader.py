"""A firewall rule that only blocks the leader's port."""

import pytest

from shaped_cluster import run_testbed
from topology import MEGABIT, Topology

pytestmark = [pytest.mark.timed, pytest.mark.root]


def test_leader_that_nobody_can_call_is_replaced():
    topology = Topology(host_bandwidth=50 * MEGABIT, rack_bandwidth=100 * MEGABIT)
    with run_testbed(topology, {}) as cluster:
        leader = cluster.get_leader()
        cluster.network.block_port(leader.address)

        cluster.run_command("mkdir", "/directory", "--timeout=15s")

        assert cluster.get_leader().name != leader.name
