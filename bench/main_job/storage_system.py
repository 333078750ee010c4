"""What the benchmark needs from a system under test."""

import abc
import os
import subprocess
from pathlib import Path

from hardware import EmulatedDisks
from local_cluster import REPOSITORY
from operations import Report
from shaped_network import CLIENTS, ShapedNetwork
from topology import Host

TEAM_COUNT = 8
FILES_PER_TEAM = 4
DEAD_TIMEOUT_SECONDS = 20
WARM_UP_SECONDS = 5
MAX_REPAIR_SECONDS = 1800


def compile_load_program(output_path: Path, store_source: str, *flags: str) -> Path:
    sources = [Path(__file__).with_name(name) for name in ("load_main.cc", store_source)]
    abseil_flags = subprocess.check_output(["pkg-config", "--libs", "absl_statusor"], text=True)
    # A concurrent run may be executing `output_path`.
    partial_path = output_path.with_suffix(f".{os.getpid()}")
    subprocess.run(["clang++-19", "-std=c++20", "-O2", "-fclang-abi-compat=17", "-o", partial_path,
                    *sources, *flags, f"-I{REPOSITORY}/src", *abseil_flags.split()], check=True)
    return partial_path.replace(output_path)


class StorageSystem(abc.ABC):
    """A cluster on the hosts of `network`, whose removal ends the processes."""

    load_program: Path
    lost_rack: str | None = None
    has_remote_clients = False
    # The files are to be stored with an erasure code instead of three copies.
    is_cold = False
    # The bytes that a write stores for each of its own.
    write_amplification = 3.0

    def __init__(self, network: ShapedNetwork, disks: EmulatedDisks) -> None:
        self.network = network
        self.disks = disks
        self.hardware = disks.hardware

    def get_client_prefix(self, host: Host) -> list[str]:
        """Returns the arguments that run a client on `host`, or outside the racks."""
        return self.network.get_command_prefix(
            CLIENTS if self.has_remote_clients else host.get_name())

    def get_client_rack(self, host: Host) -> str:
        return "remote" if self.has_remote_clients else host.get_rack()

    @abc.abstractmethod
    def start_cluster(self, settings: dict[str, str], scrub_period_seconds: float) -> None:
        """Also creates the disks and sets `load_program`."""

    @abc.abstractmethod
    def list_client_configs(self, host: Host) -> list[Path]:
        """Returns the configuration file of each team for a client on `host`."""

    @abc.abstractmethod
    def cut_rack_power(self, rack: str) -> None:
        ...

    @abc.abstractmethod
    def is_repaired(self, lost_rack: str) -> bool:
        ...

    def is_scrub_overdue(self) -> bool:
        """Returns False for a system that does not scrub in this benchmark."""
        return False

    def list_server_pids(self) -> dict[str, list[int]]:
        """Returns the running processes of each role, or nothing if they are not tracked."""
        return {}

    def wait_for_parity(self) -> None:
        """Has no effect on a system that adds no parity."""

    def describe_parity(self) -> Report:
        """Returns the progress of the encoding, or nothing for a system that adds no parity."""
        return {}

    def convert_files(self, byte_count: int) -> Report:
        """Makes the stored files cold, unless they were written so, and returns the rates."""
        return {}

    @abc.abstractmethod
    def measure_stored_bytes(self) -> int:
        """Returns the bytes that the files take on all disks."""

    @abc.abstractmethod
    def audit_repair(self, lost_rack: str) -> int:
        """Checks that all data has its redundancy again, and returns the bytes that were lost."""

    @abc.abstractmethod
    def get_leader_rack(self) -> str:
        ...
