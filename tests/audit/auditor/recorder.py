"""Runs the workloads against a cluster and records them. It knows nothing of the faults."""

import contextlib
import dataclasses
import json
import multiprocessing
import os
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import archive, interfaces, mirror_writer, restricted_keys, transfers, wide_files, workloads
from .client import Client
from .history import HistoryWriter, load_events, select_events

DIRECTORIES = (
    "namespace", "register", "records", "snapshot", "object", "stream", "trash", "probe", "burst",
    "isolation", "retention", "temporary", "transfer", "wide", "mirror", "archive", "restriction",
    "attack", *archive.DIRECTORIES,
)
HEALTH_TIMEOUT_SECONDS = 180
# Of stopping a library client in the middle of an operation.
PAUSE_PROBABILITY = 0.002


def wait_until(predicate, timeout_seconds):
    """Returns whether `predicate` became true in time."""
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.3)
    return True


def is_healthy(status):
    return (
        status is not None
        and status["chunks"]["under_replicated"] == status["chunks"]["lost"] == 0
        and status["chunks"]["unavailable"] == status["chunks"]["recoverable"] == 0
        and status["chunkservers"]["suspect"] == 0)


def run_setup_command(environment, *arguments, data=b""):
    process = environment.run_as_administrator(*arguments, data=data)
    if process.returncode != 0:
        raise RuntimeError(f"arguments={arguments} failed: {process.stderr.decode()}")
    return process.stdout


def create_teams(environment):
    team = environment.team
    for name, identity in ((team, "owner"), (f"{team}-other", "other")):
        run_setup_command(
            environment, "team", "add", name, "--client-config", environment.get_config(identity))
    run_setup_command(
        environment, "team", "quota", f"{team}-other", "--bytes", str(workloads.QUOTA_BYTES))
    run_setup_command(
        environment, "team", "key", "create", team, "--client-config",
        environment.get_config("revoked"))
    (owner,) = json.loads(run_setup_command(environment, "team", "list", team, "--json"))
    newest_key_id = str(max(map(int, owner["key_ids"])))
    run_setup_command(environment, "team", "key", "revoke", team, "--id", newest_key_id)
    for identity, options in restricted_keys.KEY_OPTIONS.items():
        run_setup_command(
            environment, "team", "key", "create", team, "--client-config",
            environment.get_config(identity), *(option.format(team=team) for option in options))


def create_files(environment, duration_seconds):
    client = Client(environment, "setup")

    def execute(workload, kind, path, size=0, **fields):
        event = client.execute(workload, kind, path, size, preferred="library", **fields)
        if event["outcome"] != "ok":
            raise RuntimeError(f"setup operation failed: {event}")

    for name in DIRECTORIES:
        execute("setup", "mkdir", f"{client.root}/{name}")
    # S3 removes a directory together with its last object, so each has a permanent file.
    execute("setup", "create", f"{client.root}/trash/anchor", 100)
    for epoch in range(int(duration_seconds / workloads.EPOCH_SECONDS) + 2):
        directory, register, records = (
            f"{client.root}/{name}/{epoch}" for name in ("namespace", "register", "records"))
        execute("setup", "mkdir", directory)
        execute("namespace", "create", f"{directory}/anchor", 100, group=directory)
        execute("register", "create", register, workloads.REGISTER_SIZE, group=register)
        execute("records", "append", records, 100)
    for rule in ("isolation", "retention", "restriction"):
        execute("protected", "create", f"{client.root}/{rule}/file", 5000)
    run_setup_command(environment, "lock", f"{client.root}/retention/file", "--for", "1d")


@contextlib.contextmanager
def run_service(environment, config, name, *arguments, **options):
    command = [environment.binary, name, *arguments, "--config", config, "--timeout", "2s"]
    with (environment.output_directory / f"{name}.log").open("a") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log, **options)
    try:
        yield process
    finally:
        process.terminate()
        try:
            process.wait(30)
        except subprocess.TimeoutExpired:
            process.kill()


def start_gateway(environment, stack):
    if interfaces.boto3 is None:
        return
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        port = reservation.getsockname()[1]
    stack.enter_context(run_service(
        environment, environment.administrator_config, "s3", "--listen", f"127.0.0.1:{port}"))

    def is_listening():
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", port)) == 0

    if wait_until(is_listening, 20):
        environment.s3_endpoint = f"http://127.0.0.1:{port}"


def start_mount(environment, stack):
    mount_point = environment.private_directory / "mount"
    mount_point.mkdir()
    process = stack.enter_context(
        run_service(environment, environment.get_config("owner"), "mount", mount_point))
    wait_until(lambda: process.poll() is not None or os.path.ismount(mount_point), 20)
    if os.path.ismount(mount_point):
        environment.mount_point = mount_point


def start_faulty_mount(environment, stack):
    """Returns a client of the mount."""
    mount_point = environment.private_directory.resolve() / "faulty_mount"
    mount_point.mkdir()
    environment.faulty_mount_process = stack.enter_context(run_service(
        environment, environment.get_config("owner"), "mount", mount_point,
        group=workloads.FAULTY_MOUNT_GROUP_ID))
    if not wait_until(lambda: f" {mount_point} " in Path("/proc/mounts").read_text(), 20):
        raise RuntimeError(f"cannot mount {mount_point}; see {environment.output_directory}")
    return Client(dataclasses.replace(environment, mount_point=mount_point), "faulty_mount")


@contextlib.contextmanager
def record_workloads(environment, duration_seconds, has_faulty_mount=False):
    """Yields the deadline while the clients run, and waits for them on exit."""
    create_teams(environment)
    create_files(environment, duration_seconds)
    archive_paths = archive.create_files(environment, Client(environment, "initial"))
    if environment.has_cold_class:
        # The first faults then already meet chunks with one copy.
        environment.run_as_administrator("wait-healthy", "--encoded", "--for", "1s",
                                         timeout_ms=60_000)
    history = HistoryWriter(environment.output_directory, "recorder")
    with contextlib.ExitStack() as stack:
        start_gateway(environment, stack)
        start_mount(environment, stack)
        mount_client = start_faulty_mount(environment, stack) if has_faulty_mount else None
        start = time.monotonic()
        deadline = start + duration_seconds
        bodies = [
            (workloads.run_mixed_workload,
             Client(environment, f"client{index}", timeout_ms, PAUSE_PROBABILITY), start)
            for index, timeout_ms in enumerate(workloads.CLIENT_TIMEOUTS_MS)
        ] + [
            (workloads.run_failover_probe, Client(environment, "probe")),
            (workloads.run_bursts, Client(environment, "burst")),
            (transfers.run_transfers, environment, Client(environment, "transfer")),
            (wide_files.run_wide_files, environment, Client(environment, "wide")),
            (archive.run_archive, Client(environment, "archive"), archive_paths),
            (mirror_writer.run_mirror_writer, Client(environment, "mirror")),
            (restricted_keys.run_restricted_keys, environment, Client(environment, "keys")),
            (workloads.run_status_monitor, environment,
             HistoryWriter(environment.output_directory, "status")),
            (workloads.run_load_monitor, HistoryWriter(environment.output_directory, "load")),
        ]
        if environment.has_cold_class:
            bodies.append((archive.run_conversions, environment, Client(environment, "rules")))
        if mount_client:
            bodies.append((workloads.run_faulty_mount_workload, mount_client, start))
        processes = [
            multiprocessing.get_context("fork").Process(
                target=function, args=(*arguments, deadline), name=function.__name__, daemon=True)
            for function, *arguments in bodies]
        for process in processes:
            process.start()
        history.write_event(
            "run", start=start, end=deadline, seed=environment.seed,
            quota_bytes=workloads.QUOTA_BYTES)
        print("recording", flush=True)
        yield deadline
        join_deadline = max(deadline, time.monotonic()) + 2 * interfaces.HANG_TIMEOUT_SECONDS
        for process in processes:
            process.join(max(0, join_deadline - time.monotonic()))
            history.write_event("exit", name=process.name, exit_status=process.exitcode)
            process.kill()
    environment.s3_endpoint = environment.mount_point = None


def record_final_state(environment):
    """Reads every file that may exist, once the faults have ended."""
    history = HistoryWriter(environment.output_directory, "recorder")
    start = time.monotonic()
    is_complete = wait_until(
        lambda: is_healthy(workloads.get_status(environment)), HEALTH_TIMEOUT_SECONDS)
    history.write_event("repair", start=start, is_complete=is_complete, cause="end of the run")

    events = load_events(environment.output_directory)
    reads = {}
    for event in select_events(events):
        workload = event["workload"]
        if event["kind"] == "snapshot" and workload == "records":
            reads[event["destination"]] = ("snapshot", None)
        elif workload == "namespace":
            for name in workloads.SHARED_NAMES:
                reads[f"{event['group']}/{name}"] = (workload, event["group"])
        elif workload in ("register", "records", "object", "stream", "trash", "protected"):
            reads[event["path"]] = (workload, event.get("group"))

    def read_partition(index):
        client = Client(environment, f"final{index}")
        for path, (workload, group) in list(reads.items())[index::workloads.CLIENT_COUNT]:
            if workload == "trash":
                client.execute_until_answered(workload, "undelete", path)
            client.execute_until_answered(workload, "read", path, group=group, is_final=True)

    with ThreadPoolExecutor(workloads.CLIENT_COUNT) as pool:
        list(pool.map(read_partition, range(workloads.CLIENT_COUNT)))
    client = Client(environment, "final")
    client.execute_until_answered("probe", "list", f"{client.root}/probe")
    transfers.record_final_downloads(environment, client, events)
    wide_files.record_final_reads(environment, client, events)
    process = environment.run_as_administrator(
        "fsck", client.root, "--deep", "--json", hang_timeout_seconds=600)
    history.write_event(
        "fsck", exit_status=process.returncode, message=process.stderr.decode(),
        report=json.loads(process.stdout or "{}"))
