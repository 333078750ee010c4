"""Compares the steps of an event of failover_rounds.py with docs/mirroring.md.

Each function yields (whether a promise holds, its violation) for the steps that the round reached.
"""

import json

COPY_STEPS = ("first_copy", "failback", "last_failback", "resumption", "resumed_run")
CONFLICT_MESSAGES = ("someone else has written", "is a mirror of another directory")


def has_succeeded(steps, name):
    step = steps.get(name, {})
    return "site_b" in step and step["results"][-1]["exit_status"] == 0


def reports_conflict(step):
    return any(text in result["message"] for text in CONFLICT_MESSAGES
               for result in step["results"])


def compare_copies(steps):
    for name in COPY_STEPS:
        if name in steps:
            yield not reports_conflict(steps[name]), f"step={name} reported a false conflict"
        if has_succeeded(steps, name):
            yield steps[name]["site_a"] == steps[name]["site_b"], f"sites differ after step={name}"
    for name, previous_name in (("last_failback", "failback"), ("resumption", "last_failback")):
        if has_succeeded(steps, name):
            changes = steps[name]["site_b"].items() - steps[previous_name]["site_b"].items()
            yield (json.loads(steps[name]["results"][-1]["output"])["copied_bytes"]
                   <= sum(int(digest.split()[0]) for _, digest in changes),
                   f"step={name} copied unchanged files")


def compare_failover(steps):
    if "finish" not in steps:
        return
    exit_status = steps["last_run"]["results"][-1]["exit_status"]
    instants = [steps[name]["site_a"] for name in ("last_run", "first_copy")]
    # Only a run that has failed for some files leaves a tree that cannot be completed.
    yield (exit_status == 1 or "not one instant" not in steps["finish"]["results"][-1]["message"],
           "finish-sync cannot complete the run")
    if has_succeeded(steps, "finish"):
        yield (steps["finish"]["site_b"] in instants[:1 if exit_status == 0 else 2],
               "finish-sync left no instant of the first site")


def compare_failback(steps):
    if not has_succeeded(steps, "dry_run"):
        return
    first_files, second_files = (steps["before_failback"][site] for site in ("site_a", "site_b"))
    # What the first site has received after the instant of the failover.
    conflicts = first_files.items() - steps["finish"]["site_b"].items() - second_files.items()
    yield steps["dry_run"]["site_a"] == first_files, "--dry-run changed the first site"
    listed_paths = [item["path"] for item in json.loads(steps["dry_run"]["results"][-1]["output"])
                    if item["action"] == "conflict"]
    for path, _ in sorted(conflicts):
        yield (any(f"/{item}".endswith(f"/{path}") for item in listed_paths),
               f"--dry-run does not list the conflict of path={path}")
    if "site_b" in (step := steps.get("plain_failback", {})):
        yield conflicts <= step["site_a"].items(), "a failback without --overwrite lost a write"
        if steps["last_run"]["results"][-1]["exit_status"] == steps["finish"]["change_count"] == 0:
            yield not reports_conflict(step), "the failback reported a false conflict"
    for name in ("plain_failback", "failback"):
        if has_succeeded(steps, name):
            yield (steps[name]["site_a"] == steps[name]["site_b"] == second_files,
                   f"step={name} did not copy the tree of the second site")
    if (files := steps.get("snapshot", {}).get("site_a")) is not None:
        yield files == first_files, "the snapshot lacks the files of the first site"
