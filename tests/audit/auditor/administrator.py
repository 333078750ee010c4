"""What an administrator does beside the clients: backups, metrics, and a restore at the end."""

import contextlib
import json
import random
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from . import archive
from .client import Client
from .history import HistoryWriter
from .interfaces import run_command
from .local_cluster import DELETION_DELAY_SECONDS, run_program
from .recorder import HEALTH_TIMEOUT_SECONDS, wait_until
from .state_samples import record_state_sample

BACKUP_INTERVAL_SECONDS = 5
# The faults can leave several GiB to encode and convert, within the repair cap.
ENCODING_TIMEOUT_SECONDS = 600


@contextlib.contextmanager
def repeat_in_background(function, interval_seconds):
    stop_event = threading.Event()

    def repeat_function():
        while not stop_event.wait(interval_seconds):
            function()

    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(repeat_function)
        try:
            yield
        finally:
            stop_event.set()
    result.result()


class Administrator:
    def __init__(self, environment, cluster):
        self.backup_file = environment.private_directory / "masters.backup"
        self._environment = environment
        self._cluster = cluster
        self._history = HistoryWriter(environment.output_directory, "administrator")
        self._state_history = HistoryWriter(environment.output_directory, "states")
        self._random = random.Random(f"{environment.seed}/administrator")

    def repeat_backups(self):
        """Copies of a cold chunk are dropped only once a backup has its stripe."""
        return repeat_in_background(self._attempt_backup, BACKUP_INTERVAL_SECONDS)

    def take_backup(self):
        if not wait_until(self._attempt_backup, HEALTH_TIMEOUT_SECONDS):
            raise RuntimeError(f"no backup succeeded; see {self._environment.output_directory}")

    def record_encoding(self):
        """Records the classes of the archive if `wait-healthy --encoded` reports them as final."""
        if not self._run_step("encoding", "wait-healthy", "--encoded", "--for", "1s",
                              timeout_seconds=ENCODING_TIMEOUT_SECONDS):
            return
        for directory in archive.DIRECTORIES:
            path = f"/{self._environment.team}/{directory}"
            rule, usage, fsck = (
                self._environment.run_as_administrator(*command, path).stdout
                for command in (["storage-class"], ["du", "--stored", "--json"],
                                ["fsck", "--json"]))
            self._history.write_event(
                "encoded_directory", path=path, rule=rule.decode(), usage=json.loads(usage),
                bytes_without_parity=json.loads(fsck)["bytes_without_parity"])

    def restore_masters(self):
        """Destroys all masters and one rack after conversions and purges that the backup lacks.

        No other file changes after that backup, so their acknowledged writes must survive."""
        client = Client(self._environment, "restore")
        purged_paths = [
            path for directory in archive.DIRECTORIES
            for path in archive.list_files(self._environment, directory)[::3]
            if client.execute("object", "read", path, group=path)["outcome"] == "ok"]
        self.take_backup()
        for path in purged_paths:
            self._run_step("restore", "rm", "--purge", path)
        for directory, rule in (("archive/cold", "standard"), ("archive/standard", "cold")):
            archive.set_storage_class(self._environment, self._history, directory, rule)
        self._run_step("conversion", "wait-healthy", "--encoded",
                       timeout_seconds=3 * DELETION_DELAY_SECONDS)
        self._cluster.cut_power(self._cluster.racks)
        first_master, *other_masters = self._cluster.select_nodes(role="master")
        servers = self._cluster.select_nodes(
            role="chunkserver", rack=self._random.choice(self._cluster.racks))
        for node in other_masters + servers:
            self._cluster.erase_disk(node)
        shutil.rmtree(first_master.data_directory)
        first_master.data_directory.mkdir()
        run_program(self._cluster.binary, "master-state", "restore", self.backup_file,
                    "--config", first_master.config_file)
        self._cluster.start_nodes(self._cluster.nodes)
        client.execute_until_answered("frozen", "list", f"{client.root}/archive")
        client.execute("frozen", "mkdir", f"{client.root}/frozen")
        self._run_step("restore", "accept-restore")
        for path in purged_paths:
            client.execute_until_answered("object", "purge", path, group=path)
        self._run_step("restore", "wait-healthy", "--for", "1s")

    def _attempt_backup(self):
        master = self._random.choice(self._cluster.select_nodes(role="master"))
        start = time.monotonic()
        if not self._run_step(
                "backup", "master-state", "backup", self.backup_file, config=master.config_file):
            return False
        record_state_sample(self._environment, self._cluster, self._state_history, self.backup_file,
                            start)
        return True

    def _run_step(self, event_type, *arguments, config=None,
                  timeout_seconds=HEALTH_TIMEOUT_SECONDS):
        """Returns whether the command succeeded."""
        start = time.monotonic()
        try:
            process = run_command(
                self._cluster.binary, config or self._cluster.config, *arguments,
                timeout_ms=timeout_seconds * 1000, hang_timeout_seconds=timeout_seconds + 1)
            result = {"exit_status": process.returncode, "message": process.stderr.decode()}
        except subprocess.TimeoutExpired:
            result = {"exit_status": None}
        self._history.write_event(event_type, start=start, command=arguments[0], **result)
        return result["exit_status"] == 0
