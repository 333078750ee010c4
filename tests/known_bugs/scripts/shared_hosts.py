"""Adds hosts with several chunkservers, and the rolling upgrade, to known_harness."""

import json

from known_harness import BINARY, Deployment, get_rack, get_release_binary


def write_topology(deployment):
    """A chunkserver's name is `HOST` or `HOST-PORT`."""
    lines = ['cluster_id = "test"']
    lines += [f"{key} = {json.dumps(value)}" for key, value in deployment.settings.items()]
    hosts = {*(name.split("-")[0] for name in deployment.hosts), *deployment.masters.values()}
    for rack in sorted(set(map(get_rack, hosts))):
        rack_hosts = json.dumps(sorted(host for host in hosts if get_rack(host) == rack))
        lines += ["[[racks]]", f'name = "{rack}"', f"hosts = {rack_hosts}"]
    for name in deployment.hosts:
        host, port = f"{name}-7100".split("-")[:2]
        lines += ["[[chunkservers]]", f'hosts = ["{host}"]', f"port = {port}",
                  f'disks = ["{deployment.get_directories(name)[0]}"]']
    for name, host in deployment.masters.items():
        lines += ["[[masters]]", f'name = "{name}"', f'host = "{host}"',
                  f'data_directory = "{deployment.get_directories(name)[0]}"']
    (deployment.directory / "topology.toml").write_text("\n".join(lines))


def start_previous_release(deployment, rack_count, suffixes):
    """Starts 0.4.0 with a cold directory. Each rack has one chunkserver for each suffix."""
    Deployment.write_topology = write_topology
    deployment.binary = get_release_binary("0.4.0")
    deployment.settings.update({"gc.deletion_delay": "1s", "parity.interval": "1s"})
    racks = range(1, rack_count + 1)
    deployment.hosts = [f"127.0.{rack}.{suffix}" for rack in racks for suffix in suffixes]
    deployment.masters = {f"master{rack}": f"127.0.{rack}.100" for rack in racks[:5]}
    deployment.apply_topology()
    deployment.wait_until_healthy()
    deployment.run_command("mkdir", "/cold")
    deployment.run_command("storage-class", "/cold", "cold")


def upgrade_cluster(deployment):
    deployment.binary = BINARY
    for rack in sorted(set(map(get_rack, deployment.hosts))):
        for name in list(deployment.processes):
            if get_rack(deployment.masters.get(name, name)) == rack:
                deployment.stop_node(name)
                deployment.start_node(name)
        deployment.wait_until_healthy()
    deployment.run_command("raise-feature-level", 5)
