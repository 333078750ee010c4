"""What the clients do. Each run_* function is the body of one process, and ends at `deadline`."""

import json
import math
import os
import time

from .interfaces import MIB

# One client for each. Short timeouts turn faults into refusals and unknown outcomes.
CLIENT_TIMEOUTS_MS = (30, 100, 300, 300, 1000, 1000, 3000, 10_000, 10_000, 10_000)
CLIENT_COUNT = len(CLIENT_TIMEOUTS_MS)
# All clients move to new shared files this often, which bounds the linearizability search.
EPOCH_SECONDS = 10
SHARED_NAMES = ("a", "b", "c")
REGISTER_SIZE = 60_000
MAX_OBJECT_COUNT = 40
QUOTA_BYTES = 2_000_000
# Identifies the packets of the faulty mount. Only processes of that group can enter it.
FAULTY_MOUNT_GROUP_ID = 60999
BURST_INTERVAL_SECONDS = 45
# Pairs of file count and file size.
BURSTS = ((500, MIB), (20_000, 100))


class MixedWorkload:
    def __init__(self, client, start):
        self._client = client
        self._random = client.random
        self._root = client.root
        self._start = start
        self._object_count = 0
        self._object_paths = []
        self._stream_path = None

    def run_step(self):
        weights = {
            self._use_namespace: 30, self._use_register: 15, self._use_records: 20,
            self._write_object: 6, self._read_object: 10, self._use_stream: 4,
            self._use_trash: 1, self._attempt_forbidden_operation: 3,
        }
        self._random.choices(list(weights), list(weights.values()))[0]()

    def run_mount_step(self):
        workload, kind = self._random.choice((
            ("register", "write"), ("register", "reread"), ("register", "reread"),
            ("records", "append_record"), ("records", "read")))
        path = self._get_shared_path(workload)
        size = {"write": REGISTER_SIZE, "append_record": self._choose_size(60_000)}.get(kind, 0)
        self._client.execute(workload, kind, path, size, preferred="mount", group=path)

    def _choose_size(self, maximum):
        return int(math.exp(self._random.uniform(math.log(100), math.log(maximum))))

    def _choose_kind(self, *kinds):
        return self._random.choice([kind for kind in kinds if self._client.supports_kind(kind)])

    def _get_shared_path(self, workload):
        return f"{self._root}/{workload}/{int((time.monotonic() - self._start) / EPOCH_SECONDS)}"

    def _use_namespace(self):
        directory = self._get_shared_path("namespace")
        path, destination = (f"{directory}/{name}" for name in self._random.sample(SHARED_NAMES, 2))
        kind = self._choose_kind(
            "create", "replace", "replace", "read", "read", "read", "list", "remove", "delete",
            "rename", "rename_over", "snapshot")
        size = self._choose_size(20_000) if kind in ("create", "replace") else 0
        self._client.execute(
            "namespace", kind, directory if kind == "list" else path, size, group=directory,
            destination=destination)

    def _use_register(self):
        path = self._get_shared_path("register")
        kind = self._choose_kind("write", "read", "reread")
        size = REGISTER_SIZE if kind == "write" else 0
        self._client.execute("register", kind, path, size, group=path)

    def _use_records(self):
        path = self._get_shared_path("records")
        kind = self._random.choices(("append_record", "read", "snapshot"), (12, 6, 1))[0]
        size = self._choose_size(60_000) if kind == "append_record" else 0
        destination = f"{self._root}/snapshot/{self._client.create_token()}"
        self._client.execute("records", kind, path, size, destination=destination)

    def _write_object(self):
        path = f"{self._root}/object/{self._client.name}-{self._object_count}"
        self._object_count += 1
        kind = self._choose_kind("create", "replace", "replace")
        self._client.execute("object", kind, path, self._choose_size(12 * MIB), group=path)
        self._object_paths.append(path)
        if len(self._object_paths) > MAX_OBJECT_COUNT:
            # Frees space, but only after a read has shown that the file survived.
            path = self._random.choice(self._object_paths)
            if self._client.execute("object", "read", path, group=path)["outcome"] == "ok":
                self._client.execute("object", "purge", path, group=path)
                self._object_paths.remove(path)

    def _read_object(self):
        index = max(0, self._object_count - int(self._random.expovariate(1 / 20)))
        path = f"{self._root}/object/client{self._random.randrange(CLIENT_COUNT)}-{index}"
        self._client.execute("object", "read", path, group=path)

    def _use_stream(self):
        """Appends to a file with a single writer, which is abandoned after a failure."""
        path = self._stream_path or f"{self._root}/stream/{self._client.create_token()}"
        event = self._client.execute("stream", "append", path, self._choose_size(300_000))
        self._client.execute("stream", "read", path)
        is_reusable = event["outcome"] == "ok" and self._random.random() < 0.9
        self._stream_path = path if is_reusable else None

    def _use_trash(self):
        path = f"{self._root}/trash/{self._client.create_token()}"
        self._client.execute("trash", "create", path, self._choose_size(100_000))
        self._client.execute("trash", self._choose_kind("remove", "delete"), path)

    def _attempt_forbidden_operation(self):
        mutation = self._choose_kind("replace", "remove", "delete", "purge", "write", "append")
        rule = self._random.choice(("isolation", "retention", "quota"))
        if rule == "quota":
            path = f"{self._root}-other/{self._client.create_token()}"
            self._client.execute(rule, "replace", path, QUOTA_BYTES // 7, identity="other")
            return
        identity, kind = "owner", mutation
        if rule == "isolation":
            identity = self._random.choice(("other", "revoked"))
            kind = self._random.choice((mutation, "read"))
        size = 1000 if kind in ("replace", "write", "append") else 0
        self._client.execute(rule, kind, f"{self._root}/{rule}/file", size, identity=identity)


def run_mixed_workload(client, start, deadline):
    workload = MixedWorkload(client, start)
    while time.monotonic() < deadline:
        workload.run_step()
        time.sleep(client.random.expovariate(1 / 0.06))


def run_faulty_mount_workload(client, start, deadline):
    os.setgid(FAULTY_MOUNT_GROUP_ID)
    workload = MixedWorkload(client, start)
    while time.monotonic() < deadline:
        workload.run_mount_step()
        time.sleep(client.random.expovariate(1 / 0.06))


def run_failover_probe(client, deadline):
    while time.monotonic() < deadline:
        path = f"{client.root}/probe/{client.create_token()}"
        client.execute("probe", "mkdir", path, preferred="library")
        time.sleep(0.2)


def run_bursts(client, deadline):
    """Offers more concurrent writes than one client admits, then lists which of them exist."""
    burst_index = 0
    while client.supports_kind("burst") and time.monotonic() + 15 < deadline:
        time.sleep(10)
        count, size = BURSTS[burst_index % len(BURSTS)]
        burst_index += 1
        path = f"{client.root}/burst/{burst_index}"
        if client.execute("burst", "mkdir", path)["outcome"] != "ok":
            continue
        client.execute("burst", "burst", path, size, count=count)
        client.execute_until_answered("burst", "list", path)
        client.execute_until_answered("burst", "purge", path)
        time.sleep(max(0, min(BURST_INTERVAL_SECONDS - 10, deadline - time.monotonic())))


def get_status(environment):
    process = environment.run_as_administrator("status", "--json", "--servers")
    return json.loads(process.stdout) if process.returncode == 0 else None


def run_status_monitor(environment, history, deadline):
    while time.monotonic() < deadline:
        if status := get_status(environment):
            dead = [server["name"] for server in status["servers"] if server["state"] == "dead"]
            history.write_event(
                "status", dead_servers=dead,
                **{key: status[key] for key in (
                    "leader", "chunks", "scrub", "freeze_reason", "parity", "cold", "faults")})
        time.sleep(1)


def run_load_monitor(history, deadline):
    """Records how late this machine wakes a process, to distinguish starvation from a stall."""
    while (start := time.monotonic()) < deadline:
        time.sleep(0.5)
        history.write_event(
            "load", average=os.getloadavg()[0], delay_seconds=time.monotonic() - start - 0.5)
