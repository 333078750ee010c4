"""Limits of `drain`."""

from pathlib import Path

import pytest

from broken_promise import BrokenPromiseError, check_promise
from local_cluster import wait_until

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(raises=BrokenPromiseError, strict=True)
def test_cancelled_drain_reports_no_removed_disk(cluster):
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1")
    node = cluster.get_nodes(role="chunkserver")[0]
    cluster.run_command("drain", node.name)
    cluster.stop_nodes()
    new_directory = Path(f"{node.data_directory}-new")
    new_directory.mkdir()
    config_file = Path(node.config_file)
    config_file.write_text(config_file.read_text().replace(
        f'{Path(node.data_directory).name}"]', f'{new_directory.name}"]'))
    cluster.start_nodes()
    assert str(new_directory).encode() in cluster.run_command("status", "--servers")
    wait_until(lambda: not cluster.get_report("status")["faults"])

    cluster.run_command("drain", node.rack)
    cluster.run_command("drain", "--cancel", node.rack)

    faults = cluster.get_report("status")["faults"]
    check_promise(not faults, f"a removed disk is reported: faults={faults}")
