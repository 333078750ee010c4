"""drain, maintenance, background and the reclamation of space."""

import time
import tomllib
from pathlib import Path

from local_cluster import MIB, generate_bytes, wait_until
from workload import Workload

CONTENT = generate_bytes(24 * MIB)


def test_drained_server_is_safe_to_remove(cluster):
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1", "--chunk-size=1MiB")
    cluster.write_file("/file", CONTENT)

    with Workload(cluster) as workload:
        workload.wait_for_steps(3)
        assert b"safe to remove" in cluster.run_command("drain", "chunkserver4")
        cluster.signal_nodes(name="chunkserver4")
        assert cluster.find_underreplicated_chunks(["/file"]) == []
        workload.wait_for_steps(3)
    cluster.run_command("remove-server", "chunkserver4")

    workload.verify_results()
    assert cluster.get_report("status")["chunkservers"] == {"live": 3, "suspect": 0, "dead": 0}


def test_removed_server_returns_only_after_a_restart(cluster):
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1")
    cluster.run_command("drain", "chunkserver4")

    def get_live_count():
        return cluster.get_report("status")["chunkservers"]["live"]

    def is_registration_refused():
        return any("remove-server has removed" in Path(node.log_file).read_text()
                   for node in cluster.get_nodes(role="master"))

    cluster.run_command("remove-server", "chunkserver4")

    wait_until(lambda: is_registration_refused() or get_live_count() == 4)
    assert get_live_count() == 3
    cluster.stop_nodes()
    cluster.start_nodes()
    wait_until(lambda: get_live_count() == 4)


def test_drain_of_one_of_three_racks_fails(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1")
    cluster.write_file("/file", CONTENT)

    assert "rack9" in cluster.get_error("drain", "rack9")
    assert "racks" in cluster.get_error("drain", "rack3")
    cluster.run_command("drain", "--cancel", "rack3")

    cluster.write_file("/after", CONTENT)
    assert cluster.find_underreplicated_chunks(["/file", "/after"]) == []


def test_waiting_drain_does_not_undo_cancellation(cluster):
    def is_draining():
        return any(disk["is_draining"]
                   for server in cluster.get_report("status", "--servers")["servers"]
                   for disk in server["disks"])

    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1")
    cluster.write_file("/file", CONTENT)
    cluster.run_command("background", "--set=rebalance=0%", "--set=repair=0%")
    server = cluster.get_report("locate", "/file")[0]["replicas"][0]["server"]
    with cluster.start_command("drain", server, "--timeout=20s") as drain:
        wait_until(is_draining)
        cluster.run_command("drain", "--cancel", server)

    assert drain.returncode == 1
    assert not is_draining()


def test_status_shows_the_version_and_bandwidths_that_a_server_reports(cluster):
    def get_bandwidths():
        server = cluster.get_report("status", "--servers")["servers"][0]
        return server["host_bandwidth"], server["rack_bandwidth"], server["disks"][0]["bandwidth"]

    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1",
                        settings={"network.host_bandwidth": "70MB/s"})
    config_path = Path(cluster.get_nodes(name="chunkserver1")[0].config_file)
    config = config_path.read_text().replace("70MB/s", "20MB/s")
    disk = tomllib.loads(config)["disks"][0]
    config_path.write_text(f'{config}disk_bandwidths = [{{disk = "{disk}", bandwidth = "9MB/s"}}]')
    cluster.signal_nodes(name="chunkserver1")
    cluster.start_nodes()

    wait_until(lambda: get_bandwidths() == (20_000_000, 1_250_000_000, 9_000_000))
    version = cluster.run_command("--version").split()[-1]
    assert {version, b"70MB/s"} <= set(cluster.run_command("status", "--servers").split())


def test_maintenance_postpones_death(cluster):
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1",
                        settings={"liveness.dead_timeout": "1s"})
    cluster.run_command("maintenance", "rack4", "--for=10m")
    cluster.signal_nodes(rack="rack4")
    time.sleep(4)
    assert cluster.get_report("status")["chunkservers"]["dead"] == 0

    cluster.run_command("maintenance", "rack4", "--for=0")

    wait_until(lambda: cluster.get_report("status")["chunkservers"]["dead"] == 1)


def test_wait_healthy_fails_for_a_stopped_rack_that_is_not_suspect_yet(cluster):
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1",
                        settings={"liveness.suspect_timeout": "1m"})
    cluster.run_command("wait-healthy", "--for=300ms")
    cluster.signal_nodes(name="chunkserver4")

    assert "silent" in cluster.get_error("wait-healthy", "--for=300ms", "--timeout=3s")


def test_paused_repair_resumes(cluster):
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1", "--chunk-size=1MiB",
                        settings={"liveness.dead_timeout": "1s"})
    cluster.write_file("/file", CONTENT)
    assert b"repair 0%, rebalance 100%" in cluster.run_command("background", "--set", "repair=0")
    cluster.signal_nodes(rack="rack4")
    wait_until(lambda: cluster.get_report("status")["chunkservers"]["dead"] == 1)
    time.sleep(2)

    assert cluster.get_report("status")["safety"]["tolerated_rack_failures"] == 1
    assert cluster.get_report("fsck")["under_replicated_files"] == 1
    cluster.run_command("background", "--set", "repair=100%")
    wait_until(lambda: cluster.find_underreplicated_chunks(["/file"]) == [])


def test_purge_empties_disks(cluster):
    cluster.start_nodes("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=1MiB",
                        settings={"gc.deletion_delay": "100ms"})
    cluster.write_file("/file", CONTENT)
    cluster.run_command("snapshot", "/file", "/snapshot")
    cluster.run_command("rm", "/file")
    cluster.run_command("rm", "--purge", "/snapshot")
    cluster.run_command("trash", "purge", "/")

    wait_until(lambda: cluster.audit_disks() == [])
