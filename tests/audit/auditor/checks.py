"""The checks. Each takes the recorded events and yields one item for each case that it examines:
None if the guarantee holds, and otherwise a description of the violation."""

import collections
import itertools
import posixpath
import signal

from . import failover_checks, margins
from .archive import COLD_DIRECTORIES, CONVERTED_DIRECTORIES
from .history import INDEFINITE_OUTCOMES, group_events, select_events
from .interfaces import CLIENT_PAUSE_SECONDS, CLIENT_TIMEOUT_SECONDS
from .linearizability import find_unexplained_operation
from .redundancy import Redundancy
from .tree_history import TreeHistory

FAILOVER_LIMIT_SECONDS = 15
# The timeout applies to time without progress, and an operation has up to four steps.
MAX_STEP_COUNT = 4
LATENCY_LIMIT_SECONDS = MAX_STEP_COUNT * CLIENT_TIMEOUT_SECONDS
# Each is one request of the library. A command can look up its paths first.
SINGLE_REQUEST_KINDS = ("mkdir", "remove", "purge", "rename", "rename_over", "undelete")
# For starting a process and waiting for a CPU.
SCHEDULING_ALLOWANCE_SECONDS = 5
# Time that the masters get to notice that a server has returned.
RETURN_LIMIT_SECONDS = 15
RETRYABLE_EXIT_STATUS = 75
STANDARD_PARITY_COUNT = 2
# A file in the trash can share its chunk with a cold file, and is restored shortly before the end.
POSSIBLY_COLD_DIRECTORIES = {*COLD_DIRECTORIES, *CONVERTED_DIRECTORIES, "trash"}
READS = ("read", "reread")
APPENDS = ("append", "append_record")
LOGS = ("records", "stream")
DEFINITE_OUTCOMES = ("ok", "denied", "exists", "not_found")
NO_EFFECT_OUTCOMES = ("refused", "denied", "exists", "not_found")


def require(condition, description, *evidence):
    return None if condition else " ".join([description, *(str(item)[:700] for item in evidence)])


def get_final_tokens(events):
    """Maps each path that was readable at the end to its tokens."""
    return {read["path"]: read["tokens"]
            for read in select_events(events, is_final=True, outcome="ok")}


def get_directory_entries(events):
    """Yields (path, outcome of its creation, is_listed) for the probe and the bursts."""
    listings = {item["path"]: set(item["names"]) for item in select_events(
        events, workload=("probe", "burst"), kind="list", outcome="ok")}
    creations = [(item["path"], item["outcome"])
                 for item in select_events(events, workload="probe", kind="mkdir")]
    for burst in select_events(events, kind="burst", outcome="ok"):
        creations += [(f"{burst['path']}/{index}", result["outcome"])
                      for index, result in enumerate(burst["results"])]
    for path, outcome in creations:
        directory, name = posixpath.split(path)
        if directory in listings:
            yield path, outcome, name in listings[directory]


def check_durability(events):
    final_tokens = get_final_tokens(events)
    purged_paths = {item["path"] for item in select_events(events, kind="purge", workload="object")}
    for write in select_events(events, workload=("object", "protected", *LOGS), outcome="ok"):
        if "token" in write and write["path"] not in purged_paths:
            yield require(write["token"] in final_tokens.get(write["path"], ()),
                          "acknowledged write is missing at the end:", write)
    for reads in group_events(select_events(events, is_final=True), "path").values():
        yield require(reads[-1]["outcome"] in ("ok", "not_found"),
                      "file is unreadable at the end:", reads[-1])
    for path, outcome, is_listed in get_directory_entries(events):
        yield require(is_listed or outcome != "ok", "acknowledged entry is not listed:", path)


def check_read_integrity(events):
    writes = {item["token"]: item for item in select_events(events) if "token" in item}
    for read in select_events(events, kind=READS):
        if "tokens" not in read:
            continue
        partial_write = writes.get(read.get("partial_token"), {})
        may_be_partial = read["outcome"] != "ok" or (
            partial_write.get("kind") == "append"
            and partial_write["outcome"] in INDEFINITE_OUTCOMES)
        yield require(
            (may_be_partial or "partial_token" not in read)
            and "corrupt_offset" not in read
            and all(token in writes and writes[token]["start"] < read["end"]
                    for token in read["tokens"]),
            "read returned bytes that were not written:", read)


def check_append_visibility(events):
    """A read, or a snapshot, of an appended file is a prefix that has all earlier appends."""
    final_tokens = get_final_tokens(events)
    for path, operations in group_events(select_events(events, workload=LOGS), "path").items():
        views = select_events(operations, kind="read", outcome="ok")
        views += [{**item, "tokens": []}
                  for item in select_events(operations, kind="read", outcome="not_found")]
        views += [{**item, "tokens": final_tokens.get(item["destination"], [])}
                  for item in select_events(operations, kind="snapshot", outcome="ok")]
        appends = select_events(operations, kind=APPENDS)
        for view in views:
            tokens = view["tokens"]
            expected = {item["token"] for item in appends
                        if item["outcome"] == "ok" and item["end"] < view["start"]}
            expected.update(max((item["tokens"] for item in views if item["end"] < view["start"]),
                                key=len, default=()))
            later = {item["token"] for item in appends if item["start"] > view["end"]}
            yield require(
                expected <= set(tokens) and later.isdisjoint(tokens)
                and tokens == final_tokens.get(path, [])[:len(tokens)],
                f"stale or divergent view, missing={sorted(expected - set(tokens))}:", view)


def check_exactly_once(events):
    final_tokens = get_final_tokens(events)
    appends = select_events(events, workload=LOGS, kind=APPENDS)
    for path, operations in group_events(appends, "path").items():
        tokens = final_tokens.get(path, [])
        sizes = {item["token"]: item["size"] for item in operations}
        offsets = dict(zip(tokens, itertools.accumulate(
            (sizes.get(token, 0) for token in tokens), initial=0)))
        counts = collections.Counter(tokens)
        for append in operations:
            offset = offsets.get(append["token"])
            count = counts[append["token"]]
            yield require(count <= 1 and append.get("offset", offset) == offset,
                          f"append has count={count} offset={offset}:", append)
    for path, outcome, _ in get_directory_entries(events):
        yield require(outcome != "exists", "the only creation of a path found it existing:", path)


def check_linearizability(events):
    operations = select_events(events, workload=("namespace", "register", "object"))
    for group, history in group_events(operations, "group").items():
        operation = find_unexplained_operation(history)
        yield require(operation is None, f"group={group} has no order that explains", operation)


def check_refusal_has_no_effect(events):
    observed = {token for read in select_events(events, kind=READS)
                for token in (*read.get("tokens", ()), read.get("partial_token"))}
    for write in select_events(events, outcome=NO_EFFECT_OUTCOMES):
        if "token" in write:
            yield require(write["token"] not in observed, "refused write was read:", write)
    for path, outcome, is_listed in get_directory_entries(events):
        if outcome in NO_EFFECT_OUTCOMES:
            yield require(not is_listed, "refused entry is listed:", path)


def check_transfers(events):
    for upload in select_events(events, "upload"):
        downloads = select_events(events, "download", path=upload["path"])
        attempts = [upload["paused_result"], *upload["results"]]
        exit_statuses = [result["exit_status"] for result in attempts]
        for result in attempts + [result for item in downloads for result in item["results"]]:
            yield require(result["exit_status"] in (0, 1, RETRYABLE_EXIT_STATUS),
                          "transfer hung or crashed:", upload["path"], result)
        permitted = [] if set(exit_statuses) == {RETRYABLE_EXIT_STATUS} else [upload["tokens"]]
        if exit_statuses[0] != RETRYABLE_EXIT_STATUS and exit_statuses[-1] != 0:
            permitted.append(upload["later_tokens"])
        for download in downloads:
            if "tokens" in download:
                is_intact = download.keys().isdisjoint(("partial_token", "corrupt_offset"))
                yield require(is_intact and download["tokens"] in permitted,
                              "downloaded file differs from the uploaded one:", download)
            else:
                is_required = download["is_final"] and 0 in exit_statuses
                yield require(not is_required and download["results"][-1]["exit_status"] != 0,
                              "acknowledged transfer left no file:", download)


def replace_blocks(tokens, write, block_count):
    """Returns `tokens` after the first `block_count` blocks of `write`."""
    index = write["block_index"]
    return [*tokens[:index], *write["tokens"][:block_count], *tokens[index + block_count:]]


def list_wide_versions(writes, path, time):
    """Returns the lists of tokens that `path` may have at `time`, and None if it may be absent.

    Only the last change of a file can be unacknowledged."""
    versions = [None]
    for write in select_events(writes, "wide_write", path=path):
        if write["end"] > time or write["exit_status"] == RETRYABLE_EXIT_STATUS:
            break
        if "source" in write:
            later_versions = list_wide_versions(writes, write["source"], write["end"])
        elif versions[0] is None:
            later_versions = [write["tokens"]]
        else:
            later_versions = [replace_blocks(versions[0], write, block_count)
                              for block_count in range(1, len(write["tokens"]) + 1)]
        versions = later_versions[-1:] if write["exit_status"] == 0 else versions + later_versions
    return versions


def check_wide_files(events):
    writes = select_events(events, "wide_write")
    reads = select_events(events, "wide_read")
    for command in writes + reads:
        yield require(command["exit_status"] in (0, 1, RETRYABLE_EXIT_STATUS),
                      "command hung or crashed:", command)
    for read in reads:
        versions = list_wide_versions(writes, read["path"], read["end"])
        tokens = read["tokens"]
        is_whole = read["exit_status"] == 0 and read.keys().isdisjoint(
            ("partial_token", "corrupt_offset"))
        is_correct = any(tokens == (version if is_whole else (version or [])[:len(tokens)])
                         for version in versions)
        if not is_whole and (read["exit_status"] == 0 or "corrupt_offset" in read):
            # Only an unacknowledged stream can have stopped inside a block.
            is_correct &= any(version and len(tokens) < len(version) and (
                version[len(tokens)] not in (versions[0] or version)) for version in versions)
        yield require(is_correct, "read returned another content than was written:", read)
        if read["is_final"] and None not in versions:
            yield require(read["exit_status"] == 0, "file is unreadable at the end:", read)


def check_failover_time(events):
    """Bounds each interval without a namespace change. A new fault restarts the interval."""
    if select_events(events, "expected_outage"):
        return
    faults = select_events(events, "fault")
    outages = [fault for fault in faults if fault.get("is_outage")]
    for run in select_events(events, "run"):
        times = [item["end"] for item in select_events(
            events, workload="probe", kind="mkdir", outcome="ok")]
        times += [fault["start"] for fault in faults if fault.get("affects_masters")]
        times += [fault["end"] for fault in outages]
        times = sorted(time for time in [run["start"], *times, run["end"]] if time <= run["end"])
        for start, end in itertools.pairwise(times):
            if not any(fault["start"] <= start < fault["end"] for fault in outages):
                yield require(end - start <= FAILOVER_LIMIT_SECONDS,
                              f"no namespace change from {start:.1f} for {end - start:.1f} s")


def check_repair(events):
    for repair in select_events(events, "repair"):
        yield require(repair["is_complete"], "redundancy did not return in time:", repair)
    for fsck in select_events(events, "fsck"):
        report = fsck["report"]
        yield require(
            fsck["exit_status"] == report.get("under_replicated_files") == report.get("lost_files")
            == 0, "fsck --deep reports damage:", fsck)


def check_three_racks(events):
    for audit in select_events(events, "disk_audit"):
        redundancy = Redundancy(audit)
        for extent in audit["extents"]:
            if extent["has_one_copy"]:
                continue
            replicas = redundancy.select_intact_replicas(extent)
            checksums = {(replica["length"], replica["crc32c"]) for replica in replicas}
            yield require(
                len({replica["rack"] for replica in replicas}) >= 3
                and len(checksums) == len(dict(checksums)),
                "extent lacks equal, intact replicas in three racks:", extent,
                audit["replicas"].get(extent["chunk_id"]))


def check_cold_stripes(events):
    for audit in select_events(events, "disk_audit"):
        redundancy = Redundancy(audit)
        extents = {item["chunk_id"]: item for item in audit["extents"] if item["has_one_copy"]}
        safe_chunk_ids = set()
        for chunk_id, extent in extents.items():
            stripes = redundancy.get_stripes(extent)
            for stripe in stripes:
                if chunk_id not in safe_chunk_ids and redundancy.survives_cold_failures(stripe):
                    safe_chunk_ids.update(member["chunk_id"] for member in stripe["members"])
            yield require(chunk_id in safe_chunk_ids,
                          "chunk with one copy has no stripe that survives the promised failures:",
                          extent, *map(redundancy.list_member_servers, stripes))


def check_parity_stripes(events):
    """Compares the disks with the server failures that `status` says encoded data survives."""
    for audit in select_events(events, "disk_audit"):
        redundancy = Redundancy(audit)
        server_count = min(3, audit["tolerated_server_failures"])
        for stripe in audit["stripes"]:
            if stripe["parity_count"] == STANDARD_PARITY_COUNT:
                yield require(redundancy.survives_servers(stripe, server_count),
                              f"stripe does not survive {server_count} servers:",
                              redundancy.list_member_servers(stripe), stripe)


def check_offline_read(events):
    final_tokens = get_final_tokens(events)
    for read in select_events(events, "offline_read"):
        yield require(
            read.get("tokens") == final_tokens[read["path"]] and "corrupt_offset" not in read,
            "the disks do not hold the content of the final read:", read)


def check_storage_classes(events):
    directories = POSSIBLY_COLD_DIRECTORIES if select_events(events, "storage_rule") else ()
    for audit in select_events(events, "disk_audit"):
        for extent in audit["extents"]:
            if not any(f"/{name}/" in extent["path"] for name in directories):
                yield require(not extent["has_one_copy"], "standard file has one copy:", extent)
    for wait in select_events(events, "encoding"):
        yield require(wait["exit_status"] == 0, "wait-healthy --encoded did not succeed:", wait)
    for directory in select_events(events, "encoded_directory"):
        yield require(directory["bytes_without_parity"] == 0 and (
            directory["rule"].startswith("cold") or directory["usage"]["cold_bytes"] == 0),
            "wait-healthy --encoded returned early:", directory)


def check_no_false_report(events):
    for audit in select_events(events, "disk_audit"):
        redundancy = Redundancy(audit)
        racks = {replica["rack"] for items in audit["replicas"].values() for replica in items}
        extents = {item["chunk_id"]: item for item in audit["extents"]}.values()
        for report in select_events(events, "degraded_report"):
            safety = report["safety"]
            stopped_racks = racks.difference(report["running_racks"])
            failures = itertools.combinations(report["running_racks"], min(
                safety["tolerated_rack_failures"], len(report["running_racks"])))
            yield require(
                not safety["is_all_data_readable"] or all(
                    redundancy.is_readable(extent, stopped_racks.union(failed_racks))
                    for failed_racks in failures for extent in extents),
                "the running racks do not survive the reported failures:", report)


def check_margins(events):
    """No trim, move, reduction, replacement or deletion lowers what a chunk in use survives."""
    faults = margins.FaultRecord(events)
    for first, second, chunk_ids in margins.list_sample_pairs(events):
        interval = f"from {first['start']:.1f} to {second['end']:.1f}"
        for chunk_id, failures, evidence in margins.compare_margins(
                faults, first, second, chunk_ids):
            yield require(not failures, f"chunk_id={chunk_id} has lost a margin {interval}:",
                          failures, *evidence)
        replicas = margins.list_unstored_replicas(faults, first, second)
        yield require(not replicas, f"good replicas have no file {interval}:", replicas)


def check_reported_margins(events):
    faults = margins.FaultRecord(events)
    for first, second, chunk_ids in margins.list_sample_pairs(events):
        if first["status"]:
            for failure, chunk in margins.compare_report(faults, first, second, chunk_ids):
                yield require(chunk is None, f"the disks do not survive failure={failure}:", chunk,
                              first["status"])


def is_refused_for_other_clients(operation, bursts):
    """A concurrent writer fails a replacement, and a burst overloads the cluster."""
    return operation["outcome"] == "refused" and (
        "has changed" in operation["message"] or "overloaded" in operation["message"] and any(
            burst["start"] < operation["end"] and operation["start"] < burst["end"]
            for burst in bursts))


def check_slow_server(events):
    """Clients with the full timeout get answers within it, and `status` names the server."""
    bursts = select_events(events, kind="burst")
    for fault in select_events(events, "fault", is_slow=True):
        for operation in select_events(events, interface=("library", "cli"),
                                       timeout_ms=CLIENT_TIMEOUT_SECONDS * 1000):
            if (fault["start"] < operation["start"] < fault["end"] and operation["kind"] != "burst"
                    and "pause_after_seconds" not in operation
                    # The second cluster has faults of its own.
                    and operation.get("identity") != "site_b"):
                # An operation that outlasts the fault can meet the next one.
                is_answered = (
                    fault["end"] < operation["end"] or operation["outcome"] in DEFINITE_OUTCOMES
                    or is_refused_for_other_clients(operation, bursts))
                seconds = min(operation["end"], fault["end"]) - operation["start"]
                yield require(
                    seconds <= CLIENT_TIMEOUT_SECONDS and is_answered,
                    f"operation failed or took {seconds:.1f} s beside kind={fault['kind']}:",
                    operation)
        named_servers = {
            item["server"] for status in select_events(events, "status")
            for item in status.get("faults", ()) if fault["start"] < status["end"] < fault["end"]}
        yield require(named_servers.issuperset(fault["nodes"]),
                      "status did not name the server:", fault)


def check_zone_outage(events):
    """Once a failover has had its time, clients with the full timeout succeed."""
    for outage in select_events(events, "fault", kind="zone_outage"):
        start = outage["start"] + FAILOVER_LIMIT_SECONDS
        for operation in select_events(events, interface=("library", "cli")):
            if (start < operation["start"] and operation["end"] < outage["end"]
                    and (operation["workload"] == "mirror" or "/archive/" in operation["path"])):
                yield require(operation["outcome"] in ("ok", "not_found"),
                              "operation failed while only a zone was down:", operation)
        for status in select_events(events, "status"):
            if outage["start"] < status["end"] < outage["end"]:
                yield require(set(outage["nodes"]).isdisjoint(status["dead_servers"]),
                              "server is dead before liveness.zone_timeout:", status)


def check_restore(events):
    """The other checks cover the content, because the final reads follow the restore."""
    for step in select_events(events, "restore"):
        yield require(step["exit_status"] == 0, "step of the restore failed:", step)
    for operation in select_events(events, workload="frozen", kind="mkdir"):
        yield require(operation["outcome"] != "ok", "frozen cluster was changed:", operation)
    for operation in select_events(events, workload="frozen", kind="list")[-1:]:
        yield require(operation["outcome"] == "ok", "frozen cluster is unreadable:", operation)
    for run in select_events(events, "sync", is_after_restore=True):
        yield require(run["exit_status"] == 1 and "was restored" in run["message"],
                      "sync did not stop for a restored source:", run)


def check_mirror(events):
    tree = TreeHistory(select_events(events, "tree_change"))
    restarts = select_events(events, "destination_restart")
    for run in select_events(events, "sync"):
        exit_statuses = {0} if run.get("is_required") else {0, 1, RETRYABLE_EXIT_STATUS}
        if run["fault"] == "kill":
            exit_statuses.add(-signal.SIGKILL)
        yield require(
            run["exit_status"] in exit_statuses and run["files"] is not None
            and "someone else has written" not in run["message"],
            "sync hung, crashed, or left an unusable destination:", run)
        for download in run["downloads"]:
            yield require(
                download["exit_status"] == 0 or (
                    download["exit_status"] in (1, RETRYABLE_EXIT_STATUS) and any(
                        0 <= download["start"] - restart["end"] <= FAILOVER_LIMIT_SECONDS
                        for restart in restarts)),
                "download of the mirror hung, or failed without a recent restart:", download)
        if run["files"] is None:
            continue
        for path, blocks in run["files"].items():
            yield require(
                list(blocks) == ["tokens"] and tree.has_version(path, blocks["tokens"], run["end"]),
                f"path={path} has no whole version of that path of the source:", blocks, run)
        if run["exit_status"] == 0:
            files = {path: blocks["tokens"] for path, blocks in run["files"].items()}
            yield require(tree.has_state(files, run["start"], run["end"]),
                          "destination equals no instant of the run:", run)


def require_normal_exits(results, path):
    for result in results:
        yield require(result["exit_status"] in (0, 1, RETRYABLE_EXIT_STATUS),
                      f"command hung or crashed for path={path}:", result)


def check_failback(events):
    for event in select_events(events, "failover"):
        steps, path = event["steps"], event["path"]
        for name, step in steps.items():
            results = [result for result in step["results"]
                       if (name, result["exit_status"]) != ("last_run", -signal.SIGKILL)]
            yield from require_normal_exits(results + step["downloads"], path)
        for compare_steps in (failover_checks.compare_copies, failover_checks.compare_failover,
                              failover_checks.compare_failback):
            for condition, description in compare_steps(steps):
                yield require(condition, f"{description}: path={path}")
        if event["is_required"]:
            yield require(failover_checks.has_succeeded(steps, "resumed_run"),
                          "round without a fault stopped:", path, *list(steps.items())[-1:])


def check_no_reported_loss(events):
    """The faults stay within the fault model, so no chunk is ever beyond recovery."""
    for status in select_events(events, "status"):
        yield require(status["chunks"]["lost"] == 0, "status reports lost chunks:", status)


def check_scrub(events):
    for scrub in select_events(events, "scrub"):
        yield require(not scrub["damaged_paths"], "damage outlasted the scrub period:", scrub)


def check_no_false_death(events):
    faults = select_events(events, "fault")
    for status in select_events(events, "status") if faults else ():
        impaired = {name for fault in faults for name in fault["nodes"]
                    if fault["start"] <= status["end"] <= fault["end"] + RETURN_LIMIT_SECONDS}
        yield require(impaired.issuperset(status["dead_servers"]),
                      "a server without a fault is dead:", status)


def get_latency_limit(operation):
    """An operation of S3 or a mount is several calls, and one of a burst waits for the others."""
    if (operation["interface"] not in ("library", "cli") or operation["kind"] == "burst"
            or "timeout_ms" not in operation):
        return LATENCY_LIMIT_SECONDS
    step_count = MAX_STEP_COUNT
    if operation["kind"] in SINGLE_REQUEST_KINDS:
        step_count = 1 if operation["interface"] == "library" else 2
    pause_seconds = CLIENT_PAUSE_SECONDS if "pause_after_seconds" in operation else 0
    return min(LATENCY_LIMIT_SECONDS, step_count * operation["timeout_ms"] / 1000 + pause_seconds
               + SCHEDULING_ALLOWANCE_SECONDS)


def check_no_hang(events):
    for operation in select_events(events):
        seconds = operation["end"] - operation["start"]
        if "results" in operation:
            seconds = max(result["seconds"] for result in operation["results"])
        yield require(seconds <= get_latency_limit(operation) and operation["outcome"] != "hang",
                      f"operation took {seconds:.1f} s:", operation)


def check_documented_errors(events):
    for operation in select_events(events):
        is_forbidden = operation["workload"] in ("isolation", "retention", "quota", "restriction")
        outcomes = ("undocumented",) if is_forbidden else ("undocumented", "denied")
        failures = [item for item in operation.get("results", [operation])
                    if item["outcome"] in outcomes]
        yield require(not failures, "error is neither retryable nor documented:", *failures[:1])


def check_no_crash(events):
    for process in select_events(events, "exit"):
        yield require(process["exit_status"] == 0, "process crashed or did not end:", process)


def require_protection(events, rule):
    for attempt in select_events(events, workload=rule):
        yield require(attempt["outcome"] != "ok" and not attempt.get("tokens"),
                      "forbidden operation succeeded:", attempt)
    final_tokens = get_final_tokens(events)
    for write in select_events(events, workload="protected", kind="create"):
        if f"/{rule}/" in write["path"]:
            yield require(final_tokens.get(write["path"]) == [write["token"]],
                          "protected file has changed:", write)


def check_team_isolation(events):
    return require_protection(events, "isolation")


def check_retention(events):
    return require_protection(events, "retention")


def check_restricted_keys(events):
    yield from require_protection(events, "restriction")
    for command in select_events(events, "forbidden_command"):
        yield require(command["exit_status"] in (1, RETRYABLE_EXIT_STATUS),
                      "restricted key was not refused:", command)


def check_key_recovery(events):
    """Files that only the attacker has had may stay, so other paths are not compared."""
    for recovery in select_events(events, "recovery"):
        results, files = recovery["results"], recovery["files"]
        yield from require_normal_exits(results + recovery["downloads"], recovery["path"])
        if results[-1]["exit_status"] == 0 and files is not None:
            missing_files = recovery["expected_files"].items() - files.items()
            yield require(not missing_files, "recovery did not restore:", missing_files, recovery)
        else:
            yield require(not recovery["is_required"], "recovery without a fault failed:", results)


def check_quota(events):
    used_bytes = 0
    for run in select_events(events, "run"):
        for write in select_events(events, workload="quota"):
            used_bytes += write["size"] if write["outcome"] == "ok" else 0
            yield require(used_bytes <= run["quota_bytes"] or write["outcome"] != "ok",
                          f"used_bytes={used_bytes} exceeds the quota:", write)


def check_trash(events):
    final_tokens = get_final_tokens(events)
    for write in select_events(events, workload="trash", kind="create", outcome="ok"):
        yield require(final_tokens.get(write["path"]) == [write["token"]],
                      "undelete did not restore:", write)


CHECKS = {
    function.__name__.removeprefix("check_"): function for function in (
        check_durability, check_read_integrity, check_append_visibility, check_exactly_once,
        check_linearizability, check_refusal_has_no_effect, check_failover_time, check_repair,
        check_three_racks, check_scrub, check_no_false_death, check_no_hang,
        check_documented_errors, check_no_crash, check_team_isolation, check_retention,
        check_quota, check_trash, check_transfers, check_no_false_report, check_wide_files,
        check_parity_stripes, check_cold_stripes, check_offline_read, check_storage_classes,
        check_zone_outage, check_restore, check_mirror, check_no_reported_loss, check_margins,
        check_reported_margins, check_slow_server, check_restricted_keys, check_key_recovery,
        check_failback)
}
