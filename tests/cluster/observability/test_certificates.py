"""What a certificate renewal hook and Prometheus need. src/http/https_test.cc tests the loading."""

import json
import signal

from deployed_cluster import DeployedCluster, generate_loopback_racks
from s3_gateway import Gateway


def test_servers_continue_after_sighup(deployed_cluster):
    with Gateway(deployed_cluster) as gateway:
        processes = [gateway.process, *deployed_cluster.processes.values()]
        for process in processes:
            process.send_signal(signal.SIGHUP)

        deployed_cluster.wait_until_healthy()
        gateway.create_client().create_bucket(Bucket="bucket")
        assert {process.poll() for process in processes} == {None}


def test_prometheus_targets_use_https_if_the_nodes_have_a_certificate(tmp_path):
    cluster = DeployedCluster(tmp_path)
    cluster.racks = generate_loopback_racks(5)
    cluster.masters = {f"master-{rack}": hosts[0] for rack, hosts in cluster.racks.items()}
    cluster.settings = {"http_certificate_file": "/chain.pem", "http_private_key_file": "/key.pem"}
    (tmp_path / "topology.toml").write_text(cluster.format_topology())

    cluster.run_command("init", tmp_path / "topology.toml", tmp_path / "output")

    groups = json.loads((tmp_path / "output/prometheus-targets.json").read_text())
    assert [group["labels"]["__scheme__"] for group in groups] == ["https"] * 10
