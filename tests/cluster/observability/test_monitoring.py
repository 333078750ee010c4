"""The metrics of each process, access to the dashboard, and the audit log."""

import json
import os
import re
import shutil
import socket
import ssl
import subprocess
import sys
from pathlib import Path

import pytest

from local_cluster import BINARY, MIB, CommandLine, generate_bytes, wait_until
from monitoring import ALERT_RULES, PROMTOOL, get_metrics, send_request
from s3_gateway import Gateway
from mounts import run_mount

SMALL_CLUSTER = ("--racks=3", "--chunkservers-per-rack=1", "--chunk-size=1MiB")


@pytest.fixture
def metrics_address():
    """A port that stays reserved, and that a server with SO_REUSEADDR can bind."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield "%s:%d" % reservation.getsockname()


def edit_config(node, pattern, replacement):
    path = Path(node.config_file)
    path.write_text(re.sub(pattern, replacement, path.read_text(), count=1))


def read_audit_lines(cluster):
    return sorted(line for path in cluster.directory.glob("audit/*.log")
                  for line in path.read_text().splitlines())


def test_leader_exports_every_metric_of_the_alert_rules(cluster):
    # test_sync.py checks those of the mirror.
    rule_names = set(re.findall(r"rackfs_(?!sync_)\w*[a-z]\b", ALERT_RULES.read_text()))
    # Some metrics exist only during a fault.
    cluster.start_nodes(*SMALL_CLUSTER)
    cluster.signal_nodes(rack="rack1")
    address = cluster.get_leader().http_address
    for label in ('master="master1"', 'server="chunkserver1"'):
        wait_until(lambda: any(label in series for series in get_metrics(address)))

    assert len(rule_names) > 15
    assert rule_names - {series.split("{")[0] for series in get_metrics(address)} == set()


@pytest.mark.parametrize("role, queue_names", [
    ("master", ["mutation_fairness", "query_fairness", "metadata_budget", "paxos_commit",
                "paxos_read_index", "loop_turn", "leader_work"]),
    ("chunkserver", [])])
def test_queues_of_a_write_and_a_read_export_their_waits(shared_cluster, directory, role,
                                                         queue_names):
    shared_cluster.write_file(f"{directory}/file", generate_bytes(MIB))
    shared_cluster.run_command("cat", f"{directory}/file")

    samples = [get_metrics(node.http_address) for node in shared_cluster.get_nodes(role=role)]

    for name in ["tls_handshake", "rpc_admission", "rpc_send", "rpc_reply", "disk_thread",
                 *queue_names]:
        series = f'rackfs_queue_wait_seconds_count{{queue="{name}"}}'
        assert sum(metrics.get(series, 0) for metrics in samples) > 0, name


@pytest.mark.programs
def test_metrics_of_every_node_pass_promtool_and_hold_no_key(shared_cluster, directory):
    shared_cluster.write_file(f"{directory}/file", b"content")
    key = shared_cluster.get_config()
    for node in shared_cluster.get_nodes():
        text = send_request(node.http_address, "/metrics").text
        subprocess.run([PROMTOOL, "check", "metrics"], input=text.encode(), check=True)
        assert f'role="{node.role}"' in text
        assert key["secret_key"] not in text and key["access_key"] not in text


@pytest.mark.programs
def test_disk_path_stays_one_label_value(cluster):
    cluster.directory = cluster.directory.with_name('a"} 1 \\b')
    cluster.start_nodes(*SMALL_CLUSTER)

    text = send_request(cluster.get_nodes(role="chunkserver")[0].http_address, "/metrics").text

    subprocess.run([PROMTOOL, "check", "metrics"], input=text.encode(), check=True)
    assert r'a\"} 1 \\b' in text


def test_gateway_counts_requests_and_errors(shared_cluster, metrics_address, expect_error):
    with Gateway(shared_cluster, "--metrics-listen", metrics_address) as gateway:
        gateway.create_client().list_buckets()
        with expect_error("NoSuchBucket"):
            gateway.create_client().list_objects_v2(Bucket="absent")

        assert get_metrics(metrics_address)['rackfs_s3_errors_total{code="NoSuchBucket"}'] == 1
        wait_until(lambda: get_metrics(metrics_address)["rackfs_s3_request_seconds_count"] == 2)


def test_gateway_counts_no_error_for_an_abandoned_download(shared_cluster, bucket, metrics_address):
    shared_cluster.write_file(f"/{bucket}/key", generate_bytes(32 * MIB))
    with Gateway(shared_cluster, "--metrics-listen", metrics_address) as gateway:
        connection = gateway.start_request("GET", f"/{bucket}/key")
        assert len(connection.getresponse().read(1)) == 1
        connection.close()

        wait_until(lambda: get_metrics(metrics_address)["rackfs_s3_request_seconds_count"] == 1)
        assert not [name for name in get_metrics(metrics_address) if "s3_errors_total" in name]


@pytest.mark.skipif(not os.access("/dev/fuse", os.R_OK | os.W_OK), reason="needs /dev/fuse")
def test_mount_counts_bytes_and_errors(shared_cluster, directory, tmp_path, metrics_address):
    shared_cluster.write_file(f"{directory}/input", generate_bytes(MIB))
    with run_mount(shared_cluster, tmp_path / "mount", "--path", directory, "--metrics-listen",
                   metrics_address) as mount:
        (mount / "output").write_bytes((mount / "input").read_bytes())
        assert not (mount / "absent").exists()
        metrics = get_metrics(metrics_address)

    assert metrics['rackfs_mount_bytes_total{kind="read"}'] >= MIB
    assert metrics['rackfs_mount_bytes_total{kind="write"}'] == MIB
    assert metrics['rackfs_mount_errors_total{errno="ENOENT"}'] > 0


def test_every_master_serves_the_status_of_the_leader(shared_cluster):
    key = shared_cluster.get_config()
    for master in shared_cluster.get_nodes(role="master"):
        wait_until(lambda: send_request(master.http_address, "/status.json", key).status == 200)
        report = json.loads(send_request(master.http_address, "/status.json", key).text)
        assert len(report["status"]["masters"]) == 3 and report["samples"]
        page = send_request(master.http_address, "/", key)
        assert page.headers["Content-Security-Policy"].startswith("default-src 'none'")


@pytest.mark.parametrize("method, path, expected_status", [
    ("POST", "/", 405), ("GET", "/%zz", 400), ("GET", "/../cluster.key", 404),
    ("GET", "/status.json?after=x", 400)])
def test_invalid_request_is_refused(shared_cluster, method, path, expected_status):
    address = shared_cluster.get_leader().http_address
    response = send_request(address, path, shared_cluster.get_config(), method)
    assert response.status == expected_status


def test_dashboard_accepts_only_a_valid_administrator_key(cluster, tmp_path):
    cluster.start_nodes(*SMALL_CLUSTER)
    cluster.run_command("team", "add", "team", "--client-config", tmp_path / "team.toml")
    cluster.run_command("team", "key", "create", "admin", "--client-config", tmp_path / "new.toml")
    old_key, new_owner = cluster.get_config(), CommandLine(tmp_path / "new.toml")
    new_key = new_owner.get_config()
    new_owner.run_command("team", "key", "revoke", "admin", "--id=1")
    refused_keys = [None, old_key, CommandLine(tmp_path / "team.toml").get_config(),
                    {**new_key, "secret_key": old_key["secret_key"]},
                    {**new_key, "secret_key": ""}]

    for master in cluster.get_nodes(role="master"):
        assert send_request(master.http_address, "/", new_key).status == 200
        for path in ("/", "/status.json"):
            for key in refused_keys:
                assert send_request(master.http_address, path, key).status == 401


def test_dashboard_is_served_over_https(cluster, tmp_path):
    cluster.start_nodes(*SMALL_CLUSTER)
    cluster.stop_nodes()
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=test",
                    "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", tmp_path / "key.pem",
                    "-out", tmp_path / "certificate.pem"], check=True)
    master = cluster.get_nodes(role="master")[0]
    edit_config(master, "^", 'http_certificate_file = "../../certificate.pem"\n'
                             'http_private_key_file = "../../key.pem"\n')

    output = cluster.run_command("cluster", "up", cluster.directory).decode()

    assert f"https://{master.http_address}/" in output
    tls_context = ssl.create_default_context(cafile=tmp_path / "certificate.pem")
    response = send_request(master.http_address, "/", cluster.get_config(), tls_context=tls_context)
    assert response.status == 200


@pytest.mark.root
def test_dashboard_does_not_ask_another_host_for_the_key_without_https(cluster):
    cluster.start_nodes(*SMALL_CLUSTER)
    cluster.stop_nodes()
    master = cluster.get_nodes(role="master")[0]
    edit_config(master, r"http_address = .*", 'http_address = "192.0.2.1:80"')
    script = 'ip link set lo up && ip address add 192.0.2.1/24 dev lo && exec "$@"'

    def get_status_code(source_host, path):
        program = ("import http.client; connection = http.client.HTTPConnection('192.0.2.1', "
                   f"source_address=('{source_host}', 0)); connection.request('GET', '{path}'); "
                   "print(connection.getresponse().status)")
        return int(subprocess.check_output(
            ["nsenter", f"--net=/proc/{process.pid}/ns/net", sys.executable, "-c", program]))

    with subprocess.Popen(["unshare", "--net", "sh", "-c", script, "sh", BINARY, "master",
                           "--config", master.config_file], stderr=subprocess.PIPE) as process:
        try:
            assert any(b"monitoring endpoint" in line for line in process.stderr)
            assert get_status_code("192.0.2.2", "/") == 403
            assert get_status_code("192.0.2.2", "/metrics") == 200
            assert get_status_code("192.0.2.1", "/") == 401
        finally:
            process.terminate()


def test_status_counts_a_faulty_disk_until_it_is_replaced(cluster):
    cluster.start_nodes("--racks=4", "--chunkservers-per-rack=1", "--chunk-size=1MiB")
    [node] = cluster.get_nodes(name="chunkserver4")
    # A running server can create its fence file again during the removal.
    with cluster.pause_nodes(name=node.name):
        shutil.rmtree(node.data_directory)
    cluster.write_file("/file", generate_bytes(32 * MIB))

    wait_until(lambda: b"Failed or unhealthy: 1 disk" in cluster.run_command("status"))
    assert f"{node.name}:{node.data_directory}" in cluster.run_command("status").decode()
    cluster.stop_nodes()
    os.mkdir(node.data_directory)
    cluster.start_nodes()

    wait_until(lambda: cluster.get_report("status")["writable_racks"] == 4)
    assert cluster.get_report("status")["faulty_disks"] == 0


def test_fault_metric_names_a_server_until_it_returns(cluster):
    cluster.start_nodes(*SMALL_CLUSTER, settings={"liveness.dead_timeout": "1s"})
    series = 'rackfs_cluster_fault{disk="",server="chunkserver1",state="dead"}'

    cluster.signal_nodes(name="chunkserver1")
    wait_until(lambda: get_metrics(cluster.get_leader().http_address).get(series) == 1)

    cluster.start_nodes()
    wait_until(lambda: series not in get_metrics(cluster.get_leader().http_address))


def test_busiest_teams_include_reads_that_a_follower_answers(cluster, tmp_path):
    cluster.start_nodes(*SMALL_CLUSTER)
    config_path = tmp_path / "team.toml"
    cluster.run_command("team", "add", "team", "--client-config", config_path)
    cluster.write_file("/team/file", generate_bytes(MIB))
    leader = cluster.get_leader()
    follower = next(node for node in cluster.get_nodes(role="master") if node != leader)
    config_path.write_text(re.sub(r"masters = \[[^]]*]", f'masters = ["{follower.address}"]',
                                  config_path.read_text()))

    CommandLine(config_path).read_file("/team/file")

    wait_until(lambda: any(team["name"] == "team" and team["requested_read_bytes_per_second"] > 0
                           for team in cluster.get_report("status")["busiest_teams"]))


def test_audit_log_records_operations_and_outlives_the_data_directories(cluster, tmp_path):
    cluster.start_nodes(*SMALL_CLUSTER)
    cluster.run_command("team", "add", "team", "--client-config", tmp_path / "team.toml")
    team = CommandLine(tmp_path / "team.toml")
    team.write_file("/team/first\nsecond", b"content")
    team.run_command("rm", "/team/first\nsecond")
    team.get_error("team", "quota", "team", "--files=1")
    team.get_error("background", "--set", "repair=0%")
    cluster.run_command("background", "--set", "scrub=0%")
    cluster.stop_nodes()
    for master in cluster.get_nodes(role="master"):
        shutil.rmtree(master.data_directory)

    lines = read_audit_lines(cluster)

    assert all(re.match(r'\d{4}-\S+Z info team="\w+" key_id=\d+ ', line) for line in lines)
    for pattern in (r'team="admin" .*operation=CreateTeam\w* {name: "team"} requested',
                    r'team="team" .*operation=Remove\w* .*first\\nsecond.* requested',
                    r'team="team" .*operation=SetQuota.* error=',
                    r'team="team" .*repair_rate: 0.* error=',
                    r'team="admin" .*scrub_rate: 0.* requested'):
        assert any(re.search(pattern, line) for line in lines), pattern
    assert team.get_config()["secret_key"] not in "".join(lines)


def test_audit_log_is_rotated_at_its_size_limit(cluster):
    audit_directory = cluster.directory / "audit"
    audit_directory.mkdir(parents=True)
    for index in (1, 2, 3):
        with open(audit_directory / f"master{index}.log", "wb") as file:
            file.truncate(100 * MIB)
    cluster.start_nodes(*SMALL_CLUSTER)

    cluster.run_command("background", "--set", "scrub=0%")

    rotated_path = next(audit_directory.glob("*.1.log"))
    current_path = audit_directory / rotated_path.name.replace(".1.log", ".log")
    assert rotated_path.stat().st_size == 100 * MIB
    assert "scrub_rate" in current_path.read_text()
