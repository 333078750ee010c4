"""Runs the checks on a record and prints the result."""

import collections
import itertools

from .checks import CHECKS
from .history import group_events, load_events, select_events

INTERFACES = ("library", "cli", "s3", "mount")
MAX_PRINTED_VIOLATION_COUNT = 4


def format_counts(events, key):
    counts = collections.Counter(event[key] for event in events)
    return ", ".join(f"{name} {count}" for name, count in sorted(counts.items())) or "not run"


def count_triggers(events):
    """Returns how often each mechanism has worked that a check depends on."""
    totals = collections.Counter()
    for counters in select_events(events, "counters"):
        totals.update(counters["totals"])
    runs = select_events(events, "sync", exit_status=0)
    changes = select_events(events, "tree_change")
    return {
        "bytes read from caches": totals["cache_hit_bytes"],
        "committed stripes": totals["encoded_stripes"],
        "chunks reduced to one copy": totals["reduced_chunks"],
        "stripes vacated by conversions": totals["vacated_stripes"],
        "bytes decoded for readers": totals["decoded_read_bytes"],
        "deleted replicas that only parity replaces": sum(
            len(event["paths"]) for event in select_events(events, "deleted_replicas")),
        "chunks decoded offline": sum(
            read["decoded_count"] for read in select_events(events, "offline_read")),
        "backups": len(select_events(events, "backup", exit_status=0)),
        "successful runs of sync": len(runs),
        "of which concurrent with a change": sum(
            any(run["start"] < change["start"] < run["end"] for change in changes) for run in runs),
        "attacks that were undone": sum(
            recovery["results"][-1]["exit_status"] == 0
            for recovery in select_events(events, "recovery")),
        "completed failbacks": sum(
            "resumed_run" in event["steps"] for event in select_events(events, "failover")),
    }


def describe_run(events):
    for run in select_events(events, "run"):
        yield f"seed {run['seed']}, {run['end'] - run['start']:.0f} s from time {run['start']:.1f}"
    for name in INTERFACES:
        yield f"{name}: {format_counts(select_events(events, interface=name), 'outcome')}"
    results = [item for burst in select_events(events) for item in burst.get("results", ())]
    yield f"writes in bursts: {format_counts(results, 'outcome')}"
    yield f"injected faults: {format_counts(select_events(events, 'fault'), 'kind')}"
    probes = select_events(events, workload="probe", kind="mkdir", outcome="ok")
    gap = max((second["end"] - first["end"] for first, second in itertools.pairwise(probes)),
              default=0)
    yield f"longest interval without a namespace change, including outages: {gap:.1f} s"
    repairs = select_events(events, "repair")
    seconds = max((repair["end"] - repair["start"] for repair in repairs), default=0)
    yield f"longest wait for redundancy: {seconds:.1f} s"
    dead = {name for status in select_events(events, "status") for name in status["dead_servers"]}
    yield f"servers that were reported dead: {', '.join(sorted(dead)) or 'none'}"
    layouts = group_events(select_events(events, "wide_layout"), "path").values()
    compacted_count = sum(items[0]["chunk_ids"] != items[-1]["chunk_ids"] for items in layouts)
    yield f"wide files and their snapshots: {len(layouts)}, of which compacted {compacted_count}"
    for name, count in count_triggers(events).items():
        yield f"{name}: {count or 'not run'}"
    if loads := select_events(events, "load"):
        averages = [load["average"] for load in loads]
        yield (f"load average {min(averages):.0f} to {max(averages):.0f}, longest scheduling delay "
               f"{max(load['delay_seconds'] for load in loads):.2f} s")


def report_results(output_directory):
    """Prints the report, saves it as report.txt, and returns whether every check passed."""
    events = load_events(output_directory)
    lines = list(describe_run(events))
    has_passed = bool(select_events(events, is_final=True))
    if not has_passed:
        lines.append("FAIL    the record has no final reads")
    for name, check in CHECKS.items():
        cases = list(check(events))
        violations = [case for case in cases if case]
        verdict = "FAIL" if violations else "pass" if cases else "not run"
        lines.append(f"{verdict:8}{name}: {len(violations)} violations in {len(cases)} cases")
        lines += [f"          {item}" for item in violations[:MAX_PRINTED_VIOLATION_COUNT]]
        has_passed = has_passed and not violations
    text = "\n".join(lines) + "\n"
    (output_directory / "report.txt").write_text(text)
    print(text, end="")
    return has_passed
