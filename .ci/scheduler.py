"""Runs the steps of steps.py concurrently. A failure skips only the steps that depend on it."""

import argparse
import os
import re
import subprocess
import sys
import time
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

from steps import CORE_COUNT, STEPS, Step

LOG_DIRECTORY = Path("build/ci")
# The cluster of a worker uses less than one core on average, and several in bursts.
MAX_WORKER_COUNT = max(1, CORE_COUNT * 3 // 4)
# Most computing steps can use every core. The others fill the cores during its serial phases.
MAX_COMPUTING_STEP_COUNT = 3
FAILURE_LINE_COUNT = 150
# The closing lines of pytest and CTest, and their lines for each failed test.
CLOSING_LINE = re.compile(r"=+ .* in [\d.]+s.* =+$|\d+% tests passed")
FAILED_TEST_LINE = re.compile(r"(FAILED|ERROR) tests/|\s+\d+ - \S+ \(")


@dataclass(frozen=True)
class Result:
    outcome: str
    start_seconds: float = 0
    duration_seconds: float = 0


def get_log_path(name: str) -> Path:
    return LOG_DIRECTORY / f"{name}.log"


def read_log_lines(name: str) -> list[str]:
    return get_log_path(name).read_text(errors="replace").splitlines()


def select_steps(names: list[str]) -> list[Step]:
    """Returns the steps in `names` with their transitive dependencies, in the order of STEPS."""
    steps = [step for step in STEPS if step.name in names]
    missing_names = [name for step in steps for name in step.dependencies if name not in names]
    return select_steps(names + missing_names) if missing_names else steps


def has_capacity(step: Step, other_steps: list[Step]) -> bool:
    if step.is_exclusive:
        return not other_steps
    worker_counts = [other.worker_count for other in [step, *other_steps]]
    if step.worker_count == 0:
        return worker_counts.count(0) <= MAX_COMPUTING_STEP_COUNT
    return sum(worker_counts) <= MAX_WORKER_COUNT


def run_step(step: Step, run_start_time: float) -> Result:
    start_time = time.monotonic()
    environment = os.environ | {
        "WORKERS": str(step.worker_count),
        "PYTEST_ADDOPTS": f"--verbose --durations=20 {os.environ.get('PYTEST_ADDOPTS', '')}"}
    with get_log_path(step.name).open("w") as log_file:
        exit_status = subprocess.call(
            ["nice", f"--adjustment={step.niceness}", "bash", "-xc", step.command],
            env=environment, stdin=subprocess.DEVNULL, stdout=log_file, stderr=subprocess.STDOUT)
    return Result("passed" if exit_status == 0 else "FAILED", start_time - run_start_time,
                  time.monotonic() - start_time)


def print_result(name: str, result: Result) -> None:
    lines = read_log_lines(name)
    tail_index = len(lines) if result.outcome == "passed" else -FAILURE_LINE_COUNT
    print(f"=== {name} {result.outcome} after {result.duration_seconds:.0f} s",
          *filter(CLOSING_LINE.match, lines[:tail_index]), *lines[tail_index:],
          sep="\n", flush=True)


def run_steps(steps: list[Step]) -> dict[str, Result]:
    """`steps` must list each step after its dependencies, and exclusive steps last."""
    start_time = time.monotonic()
    pending_steps = list(steps)
    running_steps: dict[Future[Result], Step] = {}
    results: dict[str, Result] = {}
    with ThreadPoolExecutor(len(steps)) as executor:
        while pending_steps or running_steps:
            # These reserve capacity, so that later and smaller steps cannot starve them.
            blocked_steps: list[Step] = []
            for step in list(pending_steps):
                if not all(name in results for name in step.dependencies):
                    continue
                if any(results[name].outcome != "passed" for name in step.dependencies):
                    results[step.name] = Result("SKIPPED")
                    pending_steps.remove(step)
                elif has_capacity(step, [*running_steps.values(), *blocked_steps]):
                    print(f"=== {step.name} starts at {time.monotonic() - start_time:.0f} s, "
                          f"log={get_log_path(step.name)}", flush=True)
                    running_steps[executor.submit(run_step, step, start_time)] = step
                    pending_steps.remove(step)
                else:
                    blocked_steps.append(step)
            for future in wait(running_steps, return_when=FIRST_COMPLETED).done:
                name = running_steps.pop(future).name
                results[name] = future.result()
                print_result(name, results[name])
    return results


def format_summary(results: dict[str, Result]) -> str:
    lines = [f"{'step':24}{'start_s':>8}{'duration_s':>12}  outcome"]
    for name, result in sorted(results.items(), key=lambda item: item[1].start_seconds):
        lines.append(f"{name:24}{result.start_seconds:8.0f}{result.duration_seconds:12.0f}"
                     f"  {result.outcome}")
        if result.outcome == "FAILED":
            lines += [f"    {line.strip()}" for line in read_log_lines(name)
                      if FAILED_TEST_LINE.match(line)]
            lines.append(f"    read {get_log_path(name)}; repeat with `.ci/run {name}`")
    seconds = max(result.start_seconds + result.duration_seconds for result in results.values())
    return "\n".join([*lines, f"{'total':32}{seconds:12.0f}", ""])


def main() -> int:
    all_names = [step.name for step in STEPS]
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__)
    parser.add_argument("names", metavar="STEP", nargs="*", help=", ".join(all_names))
    names = parser.parse_args().names or all_names
    if unknown_names := set(names) - set(all_names):
        parser.error(f"unknown steps {sorted(unknown_names)}; expected any of {all_names}")

    LOG_DIRECTORY.mkdir(parents=True, exist_ok=True)
    results = run_steps(select_steps(names))
    summary = format_summary(results)
    (LOG_DIRECTORY / "summary.txt").write_text(summary)
    print(summary, end="")
    return 0 if all(result.outcome == "passed" for result in results.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
