"""The parameters of a run and the configuration of its nodes, which all machines share."""

import argparse
import dataclasses
import json
import subprocess
from pathlib import Path

from hardware import Hardware
from rackfs_system import compile_rackfs_load
from shaped_cluster import format_table
from storage_system import DEAD_TIMEOUT_SECONDS
from topology import MEGABIT, Topology


@dataclasses.dataclass
class Parameters:
    """The options of `configure`."""

    checkout: str
    racks: list[list[str]]
    masters: list[str]
    clients: list[str]
    data_directory: str
    link_mbit: int
    disk_mb_per_second: float
    seek_ms: float
    file_mib: int
    files_per_team: int
    fault_free: list[int]
    step_seconds: float
    degraded: int
    seed: int
    settings: list[str]

    def get_program(self, name: str = "rackfs") -> str:
        return f"{self.checkout}/build/release/{name}"

    def get_hardware(self) -> Hardware:
        """Assumes uplinks that are not oversubscribed."""
        bandwidth = self.link_mbit * MEGABIT
        rack_size = len(self.racks[0])
        topology = Topology(bandwidth, bandwidth * rack_size, len(self.racks), (1,) * rack_size)
        return Hardware(topology, self.disk_mb_per_second * 1e6, self.seek_ms / 1e3, "ext4", 1)


def load_parameters(deployment: Path) -> Parameters:
    return Parameters(**json.loads((deployment / "parameters.json").read_text()))


def configure_deployment(arguments: argparse.Namespace) -> None:
    parameters = Parameters(**{field.name: getattr(arguments, field.name)
                               for field in dataclasses.fields(Parameters)})
    compile_rackfs_load(Path(parameters.checkout))
    hardware = parameters.get_hardware()
    settings = {"cluster_id": "main-job", "liveness.dead_timeout": f"{DEAD_TIMEOUT_SECONDS}s",
                "network.host_bandwidth": f"{hardware.topology.host_bandwidth}B/s",
                "network.rack_bandwidth": f"{hardware.topology.rack_bandwidth}B/s",
                "disk.bandwidth": f"{hardware.disk_bandwidth:.0f}B/s",
                **dict(assignment.split("=", 1) for assignment in parameters.settings)}
    lines = [f'{key} = "{value}"' for key, value in settings.items()]
    for index, servers in enumerate(parameters.racks):
        lines += format_table("racks", name=f"rack{index}",
                              hosts=servers + parameters.masters[index:index + 1])
        lines += format_table("chunkservers", hosts=servers, disks=[parameters.data_directory])
    for index, address in enumerate(parameters.masters):
        lines += format_table("masters", name=f"master{index}", host=address,
                              data_directory=parameters.data_directory)
    subprocess.run([parameters.get_program(), "init", "/dev/stdin", arguments.deployment],
                   input="\n".join(lines), text=True, stdout=subprocess.DEVNULL, check=True)
    (arguments.deployment / "parameters.json").write_text(json.dumps(vars(parameters)))
