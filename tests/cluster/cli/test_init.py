"""rackfs init and rackfs format."""

import json
import os
import stat
import tomllib

import pytest

from local_cluster import REPOSITORY, CommandLine

EXAMPLE = (REPOSITORY / "examples/topology.toml").read_text()
RACK5 = '  { name = "rack5", hosts = ["store51", "store52"] },\n'
RACK6 = '  { name = "rack6", hosts = ["store61"] },\n'
MASTER3, MASTER4, MASTER5 = [line for line in EXAMPLE.splitlines(keepends=True)
                             if 'name = "master' in line][2:]


def run_init(directory, text, **encoding):
    (directory / "topology.toml").write_text(text, **encoding)
    return CommandLine().try_command("init", directory / "topology.toml", directory / "output",
                                     "--json")


def get_changes(directory, text, **encoding):
    result = run_init(directory, text, **encoding)
    assert result.returncode == 0, result.stderr.decode()
    return json.loads(result.stdout)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.glob("output/**/*") if path.is_file()}


def test_each_host_gets_its_nodes_and_a_private_key(tmp_path):
    assert len(get_changes(tmp_path, EXAMPLE)["added"]) == 17

    host_directory = tmp_path / "output/hosts/store51"
    assert sorted(os.listdir(host_directory)) == [
        "cluster.key", "master5.toml", "store51-7101.toml", "store51.toml"]
    config = tomllib.loads((host_directory / "store51-7101.toml").read_text())
    assert {"rack": "rack5", "host": "store51", "address": "store51:7101", "encryption": True,
            "disks": ["/mnt/disk3", "/mnt/disk4"]}.items() <= config.items()
    assert config["network"]["host_bandwidth"] == "10Gbit"
    assert {stat.S_IMODE(path.stat().st_mode) for path, content in read_files(tmp_path).items()
            if b"secret" in content} == {0o600}


def add_zones(zones):
    text = EXAMPLE
    for number, zone in enumerate(zones, start=1):
        text = text.replace(f'name = "rack{number}",', f'name = "rack{number}", zone = "{zone}",')
    return text


@pytest.mark.parametrize("zones, has_warning", [("abcab", False), ("abcaa", True)])
def test_zones_can_be_added_to_a_cluster(tmp_path, zones, has_warning):
    get_changes(tmp_path, EXAMPLE)

    result = run_init(tmp_path, add_zones(zones))

    assert result.returncode == 0
    assert (b"zone a has 3 of the 5 masters" in result.stdout + result.stderr) == has_warning
    config = tomllib.loads((tmp_path / "output/hosts/store32/store32.toml").read_text())
    assert config["zone"] == "c"


@pytest.mark.parametrize("zones, expected_text", [
    ("abcaa", "zone a has 3 of the 5 masters"),
    ("abcab", "stops if zone a is down and another master restarts"),
    ("abca", "rack rack5 has no zone"),
    ([*"abca", "rack1"], "has the name rack1"),
    ([*"abca", ""], "expected 1 to 128 letters"),
])
def test_invalid_zones_create_nothing(tmp_path, zones, expected_text):
    result = run_init(tmp_path, add_zones(zones))

    assert result.returncode != 0
    assert expected_text in result.stderr.decode()
    assert not read_files(tmp_path)


def test_prometheus_targets_name_the_host_of_every_node(tmp_path):
    get_changes(tmp_path, EXAMPLE)

    groups = json.loads((tmp_path / "output/prometheus-targets.json").read_text())

    assert len(groups) == 17
    assert {"targets": ["store51:8101"],
            "labels": {"node": "store51-7101", "rack": "rack5"}} in groups


def test_most_specific_bandwidth_reaches_each_chunkserver(tmp_path):
    old_rack = RACK6.replace(" }", ', network.rack_bandwidth = "10Gbit", '
                                   'network.host_bandwidth = "2Gbit" }')
    get_changes(tmp_path, EXAMPLE.replace(RACK5, RACK5 + old_rack))

    configs = {path.stem: tomllib.loads(path.read_text())
               for path in tmp_path.glob("output/hosts/*/*.toml")}
    assert [(configs[name]["network"]["host_bandwidth"], configs[name]["network"]["rack_bandwidth"],
             configs[name]["disk"]["bandwidth"]) for name in ("store31", "store32", "store61")] == [
        ("10Gbit", "40Gbit", "150MB/s"), ("1Gbit", "40Gbit", "100MB/s"),
        ("2Gbit", "10Gbit", "150MB/s")]
    assert configs["store51-7101"]["disk_bandwidths"] == [
        {"disk": "/mnt/disk4", "bandwidth": "250MB/s"}]


def test_extended_topology_keeps_existing_files(tmp_path):
    get_changes(tmp_path, EXAMPLE)
    previous_files = read_files(tmp_path)

    changes = get_changes(tmp_path, EXAMPLE.replace(RACK5, RACK5 + RACK6))

    assert changes == {"added": ["store61"], "changed": [], "removed": []}
    changed_files = previous_files.items() - read_files(tmp_path).items()
    assert [path.name for path, _ in changed_files] == ["prometheus-targets.json"]
    assert previous_files.keys() < read_files(tmp_path).keys()
    assert get_changes(tmp_path, EXAMPLE)["removed"] == ["store61"]
    assert read_files(tmp_path) == previous_files


def test_setting_of_the_masters_changes_no_chunkserver(tmp_path):
    get_changes(tmp_path, EXAMPLE)

    changes = get_changes(tmp_path, 'session.timeout = "2m"\n' + EXAMPLE)

    assert changes["changed"] == [f"master{number}" for number in range(1, 6)]


def test_windows_encoding_and_host_case_change_nothing(tmp_path):
    get_changes(tmp_path, EXAMPLE)
    variant = EXAMPLE.replace('"store12"', '"Store12"').replace('disk1"', 'disk1/"')

    changes = get_changes(tmp_path, variant, encoding="utf-8-sig", newline="\r\n")

    assert changes == {"added": [], "changed": [], "removed": []}


@pytest.mark.parametrize("old_text, new_text, expected_error", [
    ("[[chunkservers]]\ndisks", '[[chunkservers]]\nracks = ["rack1"]\ndisks', "in only 2"),
    (MASTER3 + MASTER4 + MASTER5, "", "found 2 masters"),
    (MASTER3 + MASTER4 + MASTER5, MASTER3.replace("store31", "store12"),
     "2 of 3 masters would be in rack rack1"),
    (MASTER5, '{ name = "master5", host = "store11", port = 7001, data_directory = "/other" },\n',
     "both on host store11"),
    ('"store22"', '"STORE12"', "store12 is already in rack rack1"),
    ('"store22"', '"127.0.0.1"', "loopback"),
    ('"store22"', '"store22:7100"', "without a port"),
    ('"store22"', '"../store22"', "name or IP address"),
    ('host = "store21"', 'host = "store99"', "store99 is in no rack"),
    ('racks = ["rack5"]', 'racks = ["rack9"]', "unknown rack rack9"),
    ("port = 7101", "port = 7000", "master5 already uses port 7000"),
    ("port = 7101", "port = 70000", "1 to 64535"),
    ("port = 7101", "port = 8100", "store51 already uses port 8100"),
    ("/mnt/disk3", "/mnt/disk1/more", "overlaps /mnt/disk1"),
    ("/mnt/disk3", "disk3", "absolute path"),
    ('name = "master1"', 'name = "rack2"', "has the name rack2"),
    ('"10Gbit"', '"10G"', "topology.toml:5"),
    ('names = ["store32"]', 'names = ["store99"]', "store99 is in no rack"),
    ('names = ["store32"]', 'names = ["store32", "Store32"]', "store32 is already in hosts"),
    ('host_bandwidth = "1Gbit"', 'rack_bandwidth = "1Gbit"', "set it in racks"),
    ('disk = "/mnt/disk4"', 'disk = "/mnt/disk1"', "one of the paths in disks"),
    ('"250MB/s"', '"250mb/s"', "ambiguous"),
    ('"250MB/s"', '"0MB/s"', "positive"),
    ("port = 7101", "prot = 7101", 'unknown key "prot"'),
])
def test_unsafe_topology_is_refused(tmp_path, old_text, new_text, expected_error):
    result = run_init(tmp_path, EXAMPLE.replace(old_text, new_text))

    assert result.returncode == 1 and expected_error in result.stderr.decode()
    assert not (tmp_path / "output").exists()


@pytest.mark.parametrize("further_masters, expects_warning", [
    ("", True),
    (MASTER4, False),
    (MASTER4.replace("store41", "store12"), True),
    ("".join(MASTER4.replace("master4", f"extra{rack}").replace("store41", f"store{rack}2")
             for rack in (1, 2, 3)), False),
], ids=["3_in_3_racks", "4_in_4_racks", "4_in_3_racks", "6_in_3_racks"])
def test_group_that_a_rack_loss_can_stop_is_refused_for_a_new_cluster(tmp_path, further_masters,
                                                                      expects_warning):
    text = EXAMPLE.replace(MASTER4 + MASTER5, further_masters)
    result = run_init(tmp_path, text)
    assert result.returncode == (1 if expects_warning else 0), result.stderr.decode()
    assert (b"until that rack returns" in result.stderr) == expects_warning

    # An existing cluster passes through such groups while it grows.
    get_changes(tmp_path, EXAMPLE.replace("master4", "other4"))
    result = run_init(tmp_path, text)

    assert result.returncode == 0, result.stderr.decode()
    assert (b"until that rack returns" in result.stderr) == expects_warning


@pytest.mark.parametrize("new_topology, expected_error", [
    (EXAMPLE.replace('"archive"', '"other"'), 'cluster_id was "archive"'),
    (EXAMPLE.replace('host = "store11"', 'host = "store12"'), "needs a new name"),
    (EXAMPLE.replace(', "store12"', "").replace('"store22"', '"store12"'), "was in rack rack1"),
], ids=["cluster_id", "moved_master", "moved_chunkserver"])
def test_unsafe_change_is_refused(tmp_path, new_topology, expected_error):
    get_changes(tmp_path, EXAMPLE)
    previous_files = read_files(tmp_path)

    assert expected_error in run_init(tmp_path, new_topology).stderr.decode()
    assert read_files(tmp_path) == previous_files


def test_replacement_of_all_masters_needs_the_flag_for_their_loss(tmp_path):
    get_changes(tmp_path, EXAMPLE)
    previous_files = read_files(tmp_path)

    result = run_init(tmp_path, EXAMPLE.replace('name = "master', 'name = "new-master'))

    assert "--masters-lost" in result.stderr.decode()
    assert read_files(tmp_path) == previous_files
    output = CommandLine().run_command("init", tmp_path / "topology.toml", tmp_path / "output",
                                       "--masters-lost")
    assert b"master-state restore" in output
    assert b"Keep each running" not in output
    assert (tmp_path / "output/hosts/store51/new-master5.toml").exists()


def test_lost_key_is_not_replaced(tmp_path):
    get_changes(tmp_path, EXAMPLE)
    (tmp_path / "output/cluster.key").unlink()

    assert "cluster.key is missing" in run_init(tmp_path, EXAMPLE).stderr.decode()


def test_12000_chunkservers_are_configured(tmp_path):
    racks = "".join(
        f'{{ name = "r{rack}", hosts = {[f"r{rack}h{index}" for index in range(30)]} }},\n'
        for rack in range(400))

    assert len(get_changes(tmp_path, EXAMPLE.replace(RACK5, RACK5 + racks))["added"]) == 12017


@pytest.mark.parametrize("role, name", [("master", "master1"), ("chunkserver", "127.0.0.1")])
def test_empty_directory_is_refused_until_it_is_formatted(tmp_path, role, name):
    get_changes(tmp_path, EXAMPLE.replace('"store11"', '"127.0.0.1"').replace('"store', '"127.0.0.')
                .replace("/var/lib/rackfs", f"{tmp_path}/master").replace("/mnt", str(tmp_path)))
    directories = [tmp_path / directory for directory in ("master", "disk1", "disk2")]
    for directory in directories:
        directory.mkdir()
    config = ("--config", tmp_path / f"output/hosts/127.0.0.1/{name}.toml")
    command_line = CommandLine()

    assert "mount may be missing" in command_line.get_error(role, *config)
    assert not any(os.listdir(directory) for directory in directories)
    for expected_result in [b": formatted", b": already formatted"]:
        assert expected_result in command_line.run_command("format", *config,
                                                           "--allow-root-file-system")
