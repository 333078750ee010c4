"""The outage of a zone."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import MIB, generate_bytes, wait_until
from test_server_quorum import start_nodes_except


def count_min_zones(cluster, path):
    """Returns the least number of zones in which running servers store a chunk of `path`."""
    replicas = cluster.audit_disks()
    return min(len({node.zone for node, replica in replicas
                    if replica["chunk_id"] == extent["chunk_id"]})
               for extent in cluster.get_report("locate", path))


def test_reads_and_writes_continue_while_a_zone_is_down(cluster):
    cluster.start_nodes("--racks=9", "--zones=3", "--chunkservers-per-rack=1", "--chunk-size=1MiB",
                        settings={"liveness.dead_timeout": "5s"})
    old_content, new_content = generate_bytes(24 * MIB), generate_bytes(4 * MIB, seed=1)
    cluster.write_file("/old", old_content)
    assert {node.rack for node in cluster.get_nodes(zone="zone1")} == {"rack1", "rack4", "rack7"}
    assert count_min_zones(cluster, "/old") == 3

    cluster.signal_nodes(zone="zone1")

    assert cluster.read_file("/old") == old_content
    cluster.write_file("/new", new_content)
    assert count_min_zones(cluster, "/new") == 2
    wait_until(lambda: b"zones that are down: zone1" in cluster.run_command("status"))

    assert "has --zones 3" in cluster.get_error("cluster", "up", cluster.directory, "--zones=2")
    cluster.start_nodes()

    wait_until(lambda: count_min_zones(cluster, "/new") == 3)
    assert cluster.read_file("/new") == new_content
    wait_until(lambda: b"every chunk is in as many zones" in cluster.run_command("status"))


def test_large_files_are_readable_while_three_of_ten_racks_are_down(cluster):
    cluster.start_nodes("--racks=10", "--zones=4", "--chunkservers-per-rack=2", "--chunk-size=1MiB",
                        settings={"liveness.dead_timeout": "2s"})
    contents = {f"/file{seed}": generate_bytes(128 * MIB, seed=seed) for seed in range(2)}
    for path, content in contents.items():
        cluster.write_file(path, content)
    assert len({node.rack for node in cluster.get_nodes(zone="zone2")}) == 3

    cluster.signal_nodes(zone="zone2")

    for path, content in contents.items():
        assert cluster.read_file(path) == content
    wait_until(lambda: cluster.get_report("status")["repair"]["down_zones"] == ["zone2"])
    assert cluster.get_report("status")["chunks"]["unavailable"] == 0


def test_zones_that_are_named_in_a_running_cluster_survive_the_destruction_of_one(cluster):
    cluster.start_nodes("--racks=6", "--chunkservers-per-rack=2", "--chunk-size=1MiB",
                        settings={"liveness.dead_timeout": "5s", "parity.enable": "true"})
    content = generate_bytes(64 * MIB)
    cluster.write_file("/file", content)
    cluster.run_command("wait-healthy", "--encoded", "--for=0s")
    for index in range(6):
        rack = f"rack{index + 1}"
        cluster.signal_nodes(rack=rack)
        wait_until(lambda: not any(node.pid for node in cluster.get_nodes(rack=rack)))
        for node in cluster.get_nodes(rack=rack):
            config_file = Path(node.config_file)
            config_file.write_text(f'zone = "zone{index % 3}"\n' + config_file.read_text())
        cluster.start_nodes()
    wait_until(lambda: cluster.get_report("status")["is_spread_over_zones"], 120)
    assert count_min_zones(cluster, "/file") == 3
    wait_until(lambda: cluster.get_report("status")["parity"]["tolerated_server_failures"] == 3)

    def give_up_zone():
        wait_until(lambda: cluster.get_report("status")["repair"]["down_zones"] == ["zone2"])
        cluster.run_command("drain", "zone2")
        wait_until(lambda: cluster.find_underreplicated_chunks(["/file"]) == [], 120)

    cluster.signal_nodes(zone="zone2")
    for node in cluster.get_nodes(zone="zone2"):
        shutil.rmtree(node.data_directory, ignore_errors=True)
    with ThreadPoolExecutor() as executor:
        repair = executor.submit(give_up_zone)
        while not repair.done():
            assert cluster.read_file("/file") == content
            cluster.run_command("put", "--overwrite", "-", "/load", stdin=content[:MIB])
        repair.result()
    assert cluster.read_file("/file") == content


def test_default_masters_restart_without_a_zone_that_has_half_of_the_racks(cluster):
    cluster.start_nodes("--racks=4", "--zones=3", "--chunkservers-per-rack=1")
    cluster.write_file("/file", b"content")
    assert b"oo few masters" not in cluster.run_command("status")
    cluster.signal_nodes()
    wait_until(lambda: all(node.pid is None for node in cluster.get_nodes()))

    start_nodes_except(cluster, cluster.get_nodes(zone="zone1"))

    cluster.run_command("mkdir", "/directory")
    assert cluster.read_file("/file") == b"content"
    cluster.run_command("master-state", "backup", cluster.directory / "backup",
                        "--config", cluster.get_nodes(role="master", zone="zone2")[0].config_file)


def test_status_names_the_zone_without_which_five_masters_cannot_restart(cluster):
    cluster.start_nodes("--racks=6", "--zones=3", "--chunkservers-per-rack=1", "--masters=5")

    assert b"stops if zone zone1 is down" in cluster.run_command("status")
