"""Parity for the data of earlier releases."""

import pytest

from local_cluster import BINARY, MIB, generate_bytes, wait_until
from test_parity import SETTINGS, destroy_servers, get_chunk_counts, get_copyset
from test_upgrade import get_release_binary

pytestmark = pytest.mark.upgrade


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_existing_data_is_encoded_and_survives_the_loss_of_its_holders(cluster, release):
    content = generate_bytes(12 * MIB + 1)
    cluster.program = [get_release_binary(release)]
    cluster.start_nodes("--racks=5", "--chunkservers-per-rack=2", "--chunk-size=1MiB",
                        settings=SETTINGS)
    cluster.write_file("/file", content)
    cluster.stop_nodes()
    cluster.program = [BINARY]
    cluster.start_nodes()

    cluster.run_command("wait-healthy", "--encoded", "--for=0s")
    cluster.run_command("background", "--set=repair=0%")
    destroy_servers(cluster, get_copyset(cluster.get_report("locate", "/file")[0]))

    assert cluster.read_file("/file") == content
    wait_until(lambda: get_chunk_counts(cluster)["recoverable"] > 0)
    cluster.run_command("background", "--set=repair=100%")
    wait_until(lambda: cluster.find_underreplicated_chunks(["/file"]) == [])
