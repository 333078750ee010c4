"""Random changes at both sites, with runs of `rackfs sync` that are killed or suspended."""

import contextlib
import random
import signal
import subprocess

import pytest

from local_cluster import COMMAND_TIMEOUT_SECONDS
from mirrors import SMALL_CLUSTER_OPTIONS, Mirror
from test_sync_faults import SEEDS, RandomWriter

pytestmark = pytest.mark.long

ROUND_COUNT = 8


@pytest.fixture
def mirror(cluster, second_cluster):
    for site in (cluster, second_cluster):
        site.start_nodes(*SMALL_CLUSTER_OPTIONS)
    cluster.run_command("mkdir", "/tree")
    new_mirror = Mirror(cluster, "/tree", second_cluster, "/tree")
    new_mirror.run_sync("--delete")
    return new_mirror


def get_state(mirror):
    return mirror.destination.get_report("stat", "/tree")["attributes"]["mirror.state"]


@contextlib.contextmanager
def suspend_run(mirror, generator):
    """Yields a run that is stopped soon after a random number of changes of `mirror.state`."""
    states = {get_state(mirror)}
    state_count = generator.randint(1, 3)
    with mirror.source.start_command(*mirror.arguments, "--delete", "--timeout=10m",
                                     stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as process:
        try:
            while True:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(generator.uniform(0.001, 0.01))
                process.send_signal(signal.SIGSTOP)
                states.add(get_state(mirror))
                if len(states) >= state_count or process.poll() is not None:
                    break
                process.send_signal(signal.SIGCONT)
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("seed", SEEDS)
def test_destination_of_a_killed_run_can_reach_an_instant_alone(mirror, seed):
    generator = random.Random(seed)
    writer = RandomWriter(mirror.source, "/tree", random.Random(generator.random()))
    instants = [mirror.describe_source()]
    for _ in range(ROUND_COUNT):
        writer.change_tree(12)
        instants.append(mirror.describe_source())
        with suspend_run(mirror, generator):
            pass
        if generator.random() < 0.7:
            mirror.destination.run_command("finish-sync", "/tree")
            assert mirror.describe_destination() in instants
    mirror.run_sync("--delete")
    mirror.check_equal_trees()


@pytest.mark.parametrize("seed", SEEDS)
def test_suspended_run_changes_nothing_after_a_later_one(mirror, seed):
    generator = random.Random(seed)
    writer = RandomWriter(mirror.source, "/tree", random.Random(generator.random()))
    for _ in range(ROUND_COUNT):
        writer.change_tree(8)
        with suspend_run(mirror, generator) as process:
            writer.change_tree(8)
            mirror.run_sync("--delete")
            trashed_paths = mirror.list_trashed_paths()
            process.send_signal(signal.SIGCONT)
            assert process.wait(COMMAND_TIMEOUT_SECONDS) == 0, process.stderr.read()
        mirror.check_equal_trees()
        assert mirror.list_trashed_paths() == trashed_paths


@pytest.mark.parametrize("seed", SEEDS)
def test_run_destroys_no_file_that_is_written_beside_it(mirror, seed):
    generator = random.Random(seed)
    writer = RandomWriter(mirror.source, "/tree", random.Random(generator.random()))
    for number in range(ROUND_COUNT):
        writer.change_tree(12)
        marker = f"written at the destination in round {number}".encode()
        with suspend_run(mirror, generator) as process:
            paths = [entry["path"] for entry in mirror.destination.get_report("ls", "-r", "/tree")]
            path = generator.choice([*paths, "/tree/a", "/tree/b"])
            command = generator.choice([("append",), ("put", "--overwrite")])
            result = mirror.destination.try_command(*command, "-", path, stdin=marker)
            process.send_signal(signal.SIGCONT)
            assert process.wait(COMMAND_TIMEOUT_SECONDS) in (0, 1)
        mirror.source.try_command(*mirror.arguments, "--delete")
        assert result.returncode != 0 or any(
            content and content.endswith(marker)
            for *_, content in mirror.describe_destination().values())
        mirror.run_sync("--delete", "--overwrite")
        mirror.check_equal_trees()
