"""Linearizability, durability and read freshness under random overlapping process faults."""

import contextlib
import dataclasses
import json
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from history_checker import (NOT_FOUND, OK, UNKNOWN, Operation, apply_to_directory, apply_to_log,
                             find_violation)
from history_clients import RecordedDirectory, RecordedLog

SEED = int(os.environ.get("RACKFS_HISTORY_SEED", 1))
FAULT_COUNT = int(os.environ.get("RACKFS_HISTORY_FAULTS", 30))
CLIENT_COUNT = 8
MAX_ACTIVE_FAULT_COUNT = 3


def run_client(recorded_objects, generator, stop_event):
    while not stop_event.wait(0.01):
        # The short timeout yields retryable failures and unknown outcomes.
        generator.choice(recorded_objects).run_operation(generator, generator.choice(["1s", "20s"]))


def send_signal(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def choose_pids(cluster, generator):
    """Returns the leader, one node, one rack or all masters."""
    node = generator.choice(cluster.get_nodes())
    status = cluster.try_command("status", "--json", "--timeout=300ms")
    leader_name = json.loads(status.stdout)["leader"] if status.returncode == 0 else node.name
    [fields] = generator.choices(
        [{"name": leader_name}, {"name": node.name}, {"rack": node.rack}, {"role": "master"}],
        weights=[4, 3, 3, 1])
    return [node.pid for node in cluster.get_nodes(**fields) if node.pid]


def inject_faults(cluster, generator):
    def end_fault(signal_number, pids):
        if signal_number == signal.SIGSTOP:
            send_signal(pids, signal.SIGCONT)
        else:
            cluster.try_command("cluster", "up", cluster.directory, "--timeout=300ms")

    active_faults = []
    try:
        for _ in range(FAULT_COUNT):
            signal_number = generator.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
            active_faults.append((signal_number, choose_pids(cluster, generator)))
            send_signal(active_faults[-1][1], signal_number)
            for _ in range(len(active_faults) - generator.randrange(MAX_ACTIVE_FAULT_COUNT)):
                time.sleep(generator.uniform(0, 1))
                end_fault(*active_faults.pop(generator.randrange(len(active_faults))))
            time.sleep(generator.uniform(0, 0.5))
    finally:
        cluster.signal_nodes(signal.SIGCONT)


@pytest.mark.long
def test_histories_under_faults_are_linearizable_and_survive_a_restart(cluster):
    cluster.start_nodes("--chunkservers-per-rack=1", "--chunk-size=1MiB", settings={
        "liveness.dead_timeout": "2s", "gc.deletion_delay": "2m", "scrub.period": "5s",
        "paxos.snapshot_log_size": "64KiB"})
    log = RecordedLog(cluster, "/log")
    recorded_objects = [RecordedDirectory(cluster, "/one"), RecordedDirectory(cluster, "/two"), log]
    for recorded in recorded_objects:
        recorded.create_object()

    stop_event = threading.Event()
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        clients = [executor.submit(run_client, recorded_objects, random.Random(f"{SEED} {index}"),
                                   stop_event) for index in range(CLIENT_COUNT)]
        try:
            inject_faults(cluster, random.Random(SEED))
        finally:
            stop_event.set()
            cluster.try_command("cluster", "up", cluster.directory, "--timeout=1s")
    for client in clients:
        client.result()
    cluster.signal_nodes()
    cluster.stop_nodes()
    cluster.start_nodes()

    for recorded in recorded_objects:
        previous_count = len(recorded.history)
        recorded.read_state()
        unknown_count = sum(operation.result == UNKNOWN for operation in recorded.history)
        print(f"operation_count={len(recorded.history)} unknown_count={unknown_count}")
        assert len(recorded.history) > previous_count > 0
        assert recorded.unexpected_errors == []
        assert find_violation(recorded.history, recorded.apply_operation) is None
    assert cluster.get_report("fsck", "--deep")["lost_files"] == 0

    # The control: the same history with one acknowledged record lost.
    *earlier, final_read = log.history
    lost_id = next(operation.arguments[0] for operation in earlier
                   if operation.name == "append" and operation.result != UNKNOWN)
    altered_read = dataclasses.replace(
        final_read, result=tuple(value for value in final_read.result if value != lost_id))
    assert find_violation([*earlier, altered_read], apply_to_log) is altered_read


@pytest.mark.parametrize("start_time, result, is_valid", [
    (2.5, 1, True), (2.5, 2, True), (4, 2, True), (4, 1, False), (4, NOT_FOUND, False),
    (1.2, 2, False)])
def test_checker_rejects_stale_lost_and_premature_reads(start_time, result, is_valid):
    history = [Operation("create", ("a", 1), OK, 0, 1), Operation("overwrite", ("a", 2), OK, 2, 3),
               Operation("read", ("a",), result, start_time, start_time + 0.1)]
    assert (find_violation(history, apply_to_directory) is None) == is_valid


@pytest.mark.parametrize("first_result, second_result, is_valid", [
    ((), (), True), ((), (7,), True), ((7,), (), False), ((7,), (7, 7), False)])
def test_checker_applies_unknown_outcome_at_most_once(first_result, second_result, is_valid):
    history = [Operation("append", (7,), UNKNOWN, 0), Operation("read", (), first_result, 1, 2),
               Operation("read", (), second_result, 3, 4)]
    assert (find_violation(history, apply_to_log) is None) == is_valid
