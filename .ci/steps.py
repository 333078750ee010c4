"""The steps of `.ci/run`. journal/ci-duration.md has the measurements behind their order."""

import os
from dataclasses import dataclass

CORE_COUNT = len(os.sched_getaffinity(0))


@dataclass(frozen=True)
class Step:
    """A shell command that starts after its `dependencies` have passed.

    A step with a `worker_count` runs tests that have timeouts. It reserves that many workers, whose
    number the command reads from $WORKERS. Every other step mostly computes, and its `niceness`
    gives those tests priority over it. An exclusive step runs alone, after the rest.
    """

    name: str
    command: str
    dependencies: tuple[str, ...] = ()
    worker_count: int = 0
    niceness: int = 0
    is_exclusive: bool = False


def count_workers(cores_per_worker: int) -> int:
    return -(-CORE_COUNT // cores_per_worker)


# Concurrent steps must not run Ninja in one directory, so the test targets skip their builds.
MAKE = "make --keep-going --assume-old=all --assume-old=build-tests --assume-old=generate-headers"
MAKE_TESTS = f"{MAKE} JOBS=$WORKERS PYTEST_WORKERS=$WORKERS"
RELEASE = ("build-release",)
BOTH_RELEASES = ("build-release", "build-earlier-releases")

# The other unit tests run on the simulated runtime, which has one thread.
TSAN_UNIT_TESTS = [f"{name}_test" for name in ("client", "common", "http", "linux_runtime", "s3")]
TSAN_CTEST_FLAGS = f'-R "^({"|".join(TSAN_UNIT_TESTS)})"'
TSAN_TARGETS = " ".join(["rackfs", "volatile_disk_server", *TSAN_UNIT_TESTS])
TSAN_PYTEST_PATHS = "tests/cluster/*/test_{failover,histories,mount,round_trip,s3_objects}.py"

# Of the steps that can start, the earlier one in this list does, so the longest come first.
STEPS = [
    Step("build-release", "make build-tests", niceness=5),
    Step("build-asan", "make build-tests PRESET=asan", niceness=12),
    Step("build-tsan", f"make build-tests PRESET=tsan BUILD_TARGETS='{TSAN_TARGETS}'", niceness=12),
    Step("build-earlier-releases", "make build-releases", niceness=17),
    Step("asan-unit", f"{MAKE} test-unit PRESET=asan", ("build-asan",), niceness=10),
    Step("asan-simulations", f"{MAKE} test-simulations PRESET=asan", ("build-asan",), niceness=17),
    Step("simulations", f"{MAKE} test-simulations", RELEASE, niceness=17),
    Step("lint", f"{MAKE} lint", RELEASE, niceness=19),

    Step("tsan-unit", f"{MAKE_TESTS} test-unit PRESET=tsan CTEST_FLAGS='{TSAN_CTEST_FLAGS}'",
         ("build-tsan",), count_workers(8)),
    Step("asan-cluster", f"{MAKE_TESTS} test-python PRESET=asan PYTEST_PATHS=tests/cluster",
         ("build-asan",), count_workers(3)),
    Step("test", f"{MAKE_TESTS} test", RELEASE, count_workers(3)),
    # Most of these tests wait for timeouts, so about two run for each reserved worker.
    Step("known-bugs", f"{MAKE} test-known-bugs JOBS=$((4 * WORKERS - 2))", BOTH_RELEASES,
         count_workers(5)),
    Step("schedules", f"{MAKE_TESTS} test-schedules", RELEASE, count_workers(12)),
    Step("programs", f"{MAKE_TESTS} test-programs", RELEASE, count_workers(8)),
    Step("tsan-cluster",
         f'{MAKE_TESTS} test-python PRESET=tsan PYTEST_PATHS="$(echo {TSAN_PYTEST_PATHS})"',
         ("build-tsan",), count_workers(6)),
    Step("model-check", "tests/model/check.sh", worker_count=count_workers(16)),
    Step("upgrade", f"{MAKE_TESTS} test-upgrade", BOTH_RELEASES, count_workers(12)),
    Step("package", "make test-package", RELEASE, worker_count=1),
    Step("browser", f"{MAKE_TESTS} test-browser", RELEASE, worker_count=1),

    Step("timed", f"{MAKE} test-timed", RELEASE, is_exclusive=True),
    Step("known-bug-scripts", f"{MAKE} test-known-bug-scripts", BOTH_RELEASES, is_exclusive=True),
]
