"""The machines, hardware and timetable of a fleet, from which every machine derives its part."""

import dataclasses
import os
import time
import tomllib
from pathlib import Path

from topology import MASTER_COUNT, OUTGOING_CROSSINGS

MASTER_PORT = 7000
FIRST_CHUNKSERVER_PORT = 7100
HTTP_PORT_OFFSET = 1000
CLUSTER_ID = "fleet"


@dataclasses.dataclass(frozen=True)
class Phase:
    name: str
    # Seconds since the start of the run.
    start: float
    end: float


@dataclasses.dataclass(frozen=True)
class Profile:
    """A file like proportional.toml, which describes the keys."""

    rack_count: int
    servers_per_rack: int
    host_bandwidth: int
    rack_bandwidth: int
    disk_bandwidth: int
    mtu: int
    queue_seconds: float
    client_count: int
    processes_per_client: int
    team_count: int
    files_per_process_and_team: int
    file_bytes: int
    chunk_bytes: int
    request_bytes: int
    dead_timeout_seconds: int
    metadata_sessions_per_client: int
    metadata_rate_per_client: int
    loads: dict[str, float]
    seconds: dict[str, float]
    settings: dict[str, str]

    def get_role(self, machine_index: int) -> tuple[str, int]:
        """Returns the role of a machine and its index among the machines of that role."""
        if machine_index < MASTER_COUNT:
            return "master", machine_index
        if machine_index < MASTER_COUNT + self.rack_count:
            return "rack", machine_index - MASTER_COUNT
        return "client", machine_index - MASTER_COUNT - self.rack_count

    def get_process_count(self) -> int:
        return self.client_count * self.processes_per_client

    def get_files_per_team(self) -> int:
        return self.get_process_count() * self.files_per_process_and_team

    def get_offered_rate(self, load_name: str) -> float:
        """Returns the bytes/s of all clients. A load of 1 fills the uplinks of all racks."""
        crossing_count = 1 if load_name == "shared" else OUTGOING_CROSSINGS
        return self.loads[load_name] * self.rack_count * self.rack_bandwidth / crossing_count

    def list_phases(self) -> dict[str, Phase]:
        phases, start = {}, 0.0
        for name, seconds in self.seconds.items():
            phases[name] = Phase(name, start, start + seconds)
            start += seconds
        return phases


def load_profile(path: Path) -> Profile:
    return Profile(**tomllib.loads(path.read_text()))


@dataclasses.dataclass(frozen=True)
class Machine:
    """One machine of one run."""

    profile: Profile
    bundle: Path
    addresses: list[str]
    index: int
    start_time: float
    state_directory: Path

    def get_address(self, machine_index: int) -> str:
        return self.addresses[machine_index]

    def get_program(self, name: str = "rackfs") -> str:
        return str(self.bundle / "bin" / name)

    def get_elapsed_seconds(self) -> float:
        return time.time() - self.start_time

    def wait_for_phase(self, name: str) -> None:
        self.wait_until_elapsed(self.profile.list_phases()[name].start)

    def wait_for_phase_end(self, name: str) -> None:
        self.wait_until_elapsed(self.profile.list_phases()[name].end)

    def wait_until_elapsed(self, seconds: float) -> None:
        time.sleep(max(0, seconds - self.get_elapsed_seconds()))

    def write_secret(self, name: str, text: str) -> Path:
        path = self.state_directory / name
        with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
            file.write(text)
        return path
