"""Runs `rackfs sync` to a second cluster under faults, and records the result of each run."""

import json
import random
import tempfile
import time

from . import content
from .history import HistoryWriter
from .interfaces import HANG_TIMEOUT_SECONDS, run_command
from .local_cluster import run_program
from .transfers import start_command, wait_for_result
from .tree_changes import download_tree

# "late_power_cut" follows the run, whose result must therefore be on stable storage.
FAULTS = (None, None, None, "kill", "kill", "node_kill", "power_cut", "late_power_cut")
# A run can start over eight times, and each attempt can copy 20 MB at the limit of 1 MB/s.
LIMITED_SYNC_TIMEOUT_SECONDS = 200


class MirrorRounds:
    def __init__(self, environment, destination):
        self._environment = environment
        self._destination = destination
        self._history = HistoryWriter(environment.output_directory, "sync")
        self._random = random.Random(f"{environment.seed}/sync")
        self._path = f"/{environment.team}/mirror"
        self._config = environment.get_config("destination")
        run_program(environment.binary, "team", "add", environment.team, "--client-config",
                    self._config, "--config", destination.config)

    def run_rounds(self, deadline):
        while time.monotonic() < deadline:
            # The limit lets the writer change files that the run has yet to read.
            options = self._random.choice(((), ("--bwlimit", "1MB/s", "--jobs", "1")))
            self.record_round(*options, fault=self._random.choice(FAULTS))
            for config in (self._config, self._environment.get_config("owner")):
                run_command(self._environment.binary, config, "trash", "purge", self._path)
            time.sleep(self._random.uniform(0, 2))

    def record_round(self, *options, fault=None, **fields):
        start = time.monotonic()
        with tempfile.TemporaryFile(dir=self._environment.private_directory) as output:
            process = start_command(
                self._environment, "sync", self._path, self._path, "--delete", "--json",
                "--destination-config", self._config, *options, stdout=output)
            if fault in ("kill", "node_kill", "power_cut"):
                time.sleep(self._random.expovariate(1 / 0.3))
                self._inject_fault(fault, process)
            result = wait_for_result(process, (
                LIMITED_SYNC_TIMEOUT_SECONDS if "--bwlimit" in options else HANG_TIMEOUT_SECONDS))
            end = time.monotonic()
            output.seek(0)
            summary = json.load(output) if result["exit_status"] == 0 else None
        if fault == "late_power_cut":
            self._inject_fault(fault, process)
        downloads, files = download_tree(
            self._environment, "destination", f"/{self._environment.team}", content.decode_blocks)
        files = files and {path.removeprefix("mirror/"): blocks for path, blocks in files.items()}
        self._history.write_event(
            "sync", start=start, end=end, fault=fault, summary=summary, downloads=downloads,
            files=files, **result, **fields)

    def _inject_fault(self, fault, process):
        if fault == "kill":
            process.kill()
        elif fault == "node_kill":
            self._destination.kill_nodes([self._random.choice(self._destination.nodes)])
        else:
            self._destination.cut_power(self._destination.racks)
        self._destination.start_nodes(self._destination.nodes)
        if fault != "kill":
            self._history.write_event("destination_restart")
