"""Runs the master or chunkserver of one machine, measures its link, and audits its disk."""

import argparse
import json
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

from deployment import Parameters, load_parameters
from traffic_meter import TrafficRecord, format_ruleset, parse_sample, start_sampler

# The field that has this machine's address, for each direction of its link.
LINK_FIELDS = {"in": "daddr", "out": "saddr"}


def create_counters(parameters: Parameters, address: str) -> None:
    ruleset = format_ruleset(
        list(LINK_FIELDS), ["input", "output"],
        lambda kind: [f"ip {field} {socket.gethostbyname(address)} counter name {kind}_{link}"
                      for link, field in LINK_FIELDS.items()],
        [socket.gethostbyname(server) for servers in parameters.racks for server in servers])
    # A power cut that only kills processes leaves the table of the previous run.
    lines = ["add table ip traffic", "delete table ip traffic", *ruleset, ""]
    subprocess.run(["nft", "--file", "-"], input="\n".join(lines), text=True, check=True)


def run_node(command: list[str], log_path: Path) -> None:
    """Returns once SIGTERM has stopped the node."""
    with log_path.open("wb") as log, subprocess.Popen(command, stdout=log, stderr=log) as node:
        signal.signal(signal.SIGTERM, lambda *_: node.terminate())
    assert node.returncode == 0, f"the node exited with {node.returncode}; see {log_path}"


def run_server(arguments: argparse.Namespace) -> None:
    parameters = load_parameters(arguments.deployment)
    address, output_directory = arguments.address, arguments.output_directory
    output_directory.mkdir(parents=True)
    [config_file] = arguments.deployment.glob(f"hosts/{address}/*.toml")
    role = "master" if address in parameters.masters else "chunkserver"
    command = [parameters.get_program(), role, f"--config={config_file}", "--format"]
    if role == "master":
        run_node(command, output_directory / "node.log")
        return

    create_counters(parameters, address)
    with tempfile.NamedTemporaryFile("r") as samples:
        with start_sampler([], Path(samples.name)):
            run_node(command, output_directory / "node.log")
        bandwidth = parameters.get_hardware().topology.host_bandwidth
        traffic = TrafficRecord(dict.fromkeys(LINK_FIELDS, bandwidth),
                                list(map(parse_sample, samples)))
    subprocess.run(["nft", "delete table ip traffic"], check=True)
    # The exit status is 1 if a replica is damaged, which the report evaluates.
    [audit] = json.loads(subprocess.run(
        [parameters.get_program(), "audit", "--json", parameters.data_directory],
        stdout=subprocess.PIPE, check=False).stdout)
    for replica in audit["replicas"]:
        replica["modification_time"] = Path(parameters.data_directory,
                                            replica["path"]).stat().st_mtime
    (output_directory / "server.json").write_text(json.dumps({
        "address": address, "replicas": audit["replicas"],
        "peak_repair_link_share": traffic.find_peak_repair_share()[0],
        "repair_bytes": [traffic.get_bytes("repair", link) for link in LINK_FIELDS]}))
