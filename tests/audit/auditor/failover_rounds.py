"""Fails a mirrored tree over to the second cluster and back, by the steps of docs/mirroring.md.

Each round writes an event of type "failover", whose `steps` map the name of each step that it has
reached to the `results` of the command's attempts, and to the files of both sites after it. A round
ends early if a fault stops a step, or leaves a change with an indefinite outcome.
"""

import contextlib
import dataclasses
import subprocess
import time

from .client import Client
from .local_cluster import run_program
from .tree_changes import change_tree, download_tree, fill_tree, record_command, repeat_command

SITES = ("site_a", "site_b")


class RoundInterrupted(Exception):
    pass


class FailoverRounds:
    def __init__(self, environment, cluster, destination):
        # The gateway and the mounts serve only the first site.
        self._environment = dataclasses.replace(
            environment, team=f"{environment.team}-failover", s3_endpoint=None, mount_point=None)
        for site, config in zip(SITES, (cluster.config, destination.config)):
            run_program(environment.binary, "team", "add", self._environment.team,
                        "--client-config", environment.get_config(site), "--config", config)
        self._client = Client(self._environment, "failover")
        self._random = self._client.random
        self._root = None
        self._steps = {}

    def run_rounds(self, deadline):
        while time.monotonic() < deadline:
            self.record_round()
            time.sleep(self._random.uniform(0, 6))

    def record_round(self, is_required=False):
        directory = f"{self._client.root}/{self._client.create_token()}"
        self._root, self._steps = f"{directory}/tree", {}
        with contextlib.suppress(RoundInterrupted):
            for site in SITES:
                self._client.execute_until_answered("failover", "mkdir", directory, identity=site)
            self._fail_over()
            self._fail_back(f"{directory}/before-failback")
        self._client.history.write_event(
            "failover", path=self._root, steps=self._steps, is_required=is_required)
        for site in SITES:
            record_command(self._environment, site, "rm", "-r", "--purge", directory)
            record_command(self._environment, site, "trash", "purge", directory)

    def _fail_over(self):
        if not fill_tree(self._client, "failover", self._root, "site_a"):
            raise RoundInterrupted
        duration_seconds = self._run_step(
            "first_copy", "site_a", *self._list_sync_arguments("site_b"))
        self._change_tree("site_a", 8)
        process = subprocess.Popen(
            [self._environment.binary, "--config", self._environment.get_config("site_a"),
             *self._list_sync_arguments("site_b")],
            stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(self._random.uniform(0.3, 1.3) * duration_seconds)
        process.kill()
        message = process.communicate()[1]
        self._record_step("last_run", [{"exit_status": process.returncode, "message": message}],
                          sites=SITES[:1])
        change_count = self._random.choice((0, 4))
        self._change_tree("site_a", change_count)
        self._run_step("finish", "site_b", "finish-sync", self._root)
        self._steps["finish"]["change_count"] = change_count

    def _fail_back(self, snapshot_path):
        self._change_tree("site_b", 6)
        arguments = self._list_sync_arguments("site_a")
        self._record_step("before_failback", [])
        self._run_step("dry_run", "site_b", *arguments, "--dry-run")
        self._run_step("snapshot", "site_a", "snapshot", self._root, snapshot_path, sites=())
        self._record_step(
            "plain_failback", [record_command(self._environment, "site_b", *arguments)])
        self._run_step("failback", "site_b", *arguments, "--overwrite")
        self._steps["snapshot"]["site_a"] = download_tree(
            self._environment, "site_a", snapshot_path)[1]
        self._change_tree("site_b", 4)
        self._run_step("last_failback", "site_b", *arguments)
        self._run_step("resumption", "site_a", *self._list_sync_arguments("site_b"))
        self._change_tree("site_a", 4)
        self._run_step("resumed_run", "site_a", *self._list_sync_arguments("site_b"))

    def _list_sync_arguments(self, destination_site):
        return ("sync", self._root, self._root, "--delete", "--json", "--destination-config",
                self._environment.get_config(destination_site))

    def _change_tree(self, site, request_count):
        if not change_tree(self._client, "failover", self._root, site, request_count):
            raise RoundInterrupted

    def _run_step(self, name, site, *arguments, sites=SITES):
        """Returns the duration of the successful attempt, in seconds."""
        results = repeat_command(self._environment, site, *arguments)
        self._record_step(name, results, sites)
        if results[-1]["exit_status"] != 0:
            raise RoundInterrupted
        return results[-1]["end"] - results[-1]["start"]

    def _record_step(self, name, results, sites=SITES):
        step = self._steps[name] = {"results": results, "downloads": []}
        for site in sites:
            downloads, files = download_tree(self._environment, site, self._root)
            step["downloads"] += downloads
            if files is None:
                raise RoundInterrupted
            step[site] = files
