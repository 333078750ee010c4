"""Every check passes on a correct record, and fails on each doctored copy that targets it."""

import pytest

from auditor.checks import CHECKS
from auditor.content import decode_blocks, encode_block
from auditor.history import HistoryWriter
from auditor.report import report_results


def create_record():
    """Returns sequential events by name. The event with index N runs from N to N + 0.5."""
    events = {}

    def add_event(name, event_type, /, **fields):
        events[name] = {
            "type": event_type, "start": len(events), "end": len(events) + 0.5, **fields}

    def add_operation(name, workload, kind, path, outcome="ok", **fields):
        add_event(name, "operation", workload=workload, kind=kind, path=path, outcome=outcome,
                  interface="library", size=100, group=workload, **fields)

    def add_final_read(workload, path, tokens):
        add_operation(f"final {path}", workload, "read", path, tokens=tokens, is_final=True)

    add_event("run", "run", end=20, seed=1, quota_bytes=150)
    add_operation("object", "object", "create", "/object", token="o1")
    add_operation("refused", "object", "replace", "/object", "refused", token="o2")
    add_operation("create", "namespace", "create", "/n/a", token="n1")
    add_operation("late", "namespace", "replace", "/n/a", "unknown", token="n2")
    add_operation("early read", "namespace", "read", "/n/a", tokens=["n1"])
    add_operation("rename", "namespace", "rename", "/n/a", destination="/n/b")
    add_operation("list", "namespace", "list", "/n", names=["b"])
    add_operation("late read", "namespace", "read", "/n/b", tokens=["n2"])
    add_operation("last read", "namespace", "read", "/n/b", tokens=["n2"])
    add_operation("probe", "probe", "mkdir", "/probe/1")
    add_operation("refused probe", "probe", "mkdir", "/probe/2", "refused")
    add_operation("probe list", "probe", "list", "/probe", names=["1"])
    add_operation("record 1", "records", "append_record", "/log", token="r1", offset=0)
    add_operation("snapshot", "records", "snapshot", "/log", destination="/copy")
    add_operation("record 2", "records", "append_record", "/log", token="r2", offset=100)
    add_operation("log read", "records", "read", "/log", tokens=["r1", "r2"])
    for rule in ("isolation", "retention"):
        add_operation(f"{rule} file", "protected", "create", f"/{rule}/file", token=rule)
        add_operation(rule, rule, "remove", f"/{rule}/file", "denied")
        add_final_read("protected", f"/{rule}/file", [rule])
    add_operation("within quota", "quota", "replace", "/other/1", token="q1")
    add_operation("over quota", "quota", "replace", "/other/2", "denied", token="q2")
    add_operation("trash", "trash", "create", "/trash", token="t1")
    add_operation("burst", "burst", "burst", "/burst",
                  results=[{"outcome": "ok", "seconds": 1}, {"outcome": "refused", "seconds": 1}])
    add_operation("burst list", "burst", "list", "/burst", names=["0"])
    add_event("fault", "fault", kind="kill", nodes=["server1"])
    add_event("status", "status", dead_servers=["server1"], chunks={"lost": 0})
    add_event("scrub", "scrub", damaged_paths=[])
    add_event("repair", "repair", is_complete=True)
    add_event("exit", "exit", name="client", exit_status=0)
    add_final_read("object", "/object", ["o1"])
    add_final_read("records", "/log", ["r1", "r2"])
    add_final_read("snapshot", "/copy", ["r1"])
    add_final_read("trash", "/trash", ["t1"])
    add_event("fsck", "fsck", exit_status=0, report={"under_replicated_files": 0, "lost_files": 0})
    add_event("disks", "disk_audit", tolerated_server_failures=3, **create_disks())
    add_event("report", "degraded_report", running_racks=list("12456789"),
              safety={"is_all_data_readable": True, "tolerated_rack_failures": 1})
    add_event("offline read", "offline_read", path="/object", tokens=["o1"], decoded_count=1)
    add_event("rule", "storage_rule", path="/archive/cold")
    add_event("encoded", "encoded_directory", rule="standard", usage={"cold_bytes": 0},
              bytes_without_parity=0)
    add_event("zone outage", "fault", kind="zone_outage", nodes=["server3"], end=200)
    add_event("zone status", "status", dead_servers=[], chunks={"lost": 0})
    add_operation("zone read", "archive", "read", "/archive/a", start=150, end=151)
    add_event("restore", "restore", exit_status=0)
    add_operation("frozen change", "frozen", "mkdir", "/frozen", "refused")
    add_operation("frozen list", "frozen", "list", "/archive")

    def add_change(name, changes, is_acknowledged=True):
        add_event(name, "tree_change", changes=changes, is_acknowledged=is_acknowledged)

    def add_sync(name, exit_status, files, **fields):
        add_event(name, "sync", **{"exit_status": exit_status, "message": "", "fault": None,
                                   "downloads": [{"exit_status": 0}],
                                   **create_mirror(**files), **fields})

    add_change("first file", {"a": ["m1"]})
    add_change("second file", {"b": ["m2"]})
    sync_start = len(events)
    add_change("append to a", {"a": ["m1", "m3"]})
    add_change("rename of a", {"a": None, "c": ["m1", "m3"]})
    add_sync("sync", 0, {"a": ["m1", "m3"], "b": ["m2"]}, start=sync_start)
    add_sync("killed sync", -9, {"a": ["m1"], "b": ["m2"]}, fault="kill")
    add_change("unknown removal", {"b": None}, is_acknowledged=False)
    add_sync("final sync", 0, {"b": ["m2"], "c": ["m1", "m3"]}, is_required=True)
    add_sync("refused sync", 1, {}, is_after_restore=True, message="the cluster was restored")
    add_change("later file", {"b": ["m4"]})
    add_event("upload", "upload", path="/large", tokens=["l1", "l2"], later_tokens=["l3", "l4"],
              results=[{"exit_status": 0}], paused_result={"exit_status": 75})
    add_event("failed download", "download", path="/large", is_final=False,
              results=[{"exit_status": 75}])
    add_event("download", "download", path="/large", is_final=True, tokens=["l1", "l2"],
              results=[{"exit_status": 0}])

    def add_wide_event(name, event_type, path, exit_status=0, **fields):
        add_event(name, event_type, path=path, exit_status=exit_status, **fields)

    add_wide_event("wide creation", "wide_write", "/w", block_index=0, tokens=["w1", "w2"])
    add_wide_event("wide append", "wide_write", "/w", block_index=2, tokens=["w3"])
    add_wide_event("wide snapshot", "wide_write", "/s", source="/w")
    add_wide_event("wide overwrite", "wide_write", "/w", block_index=1, tokens=["w4"])
    add_wide_event("wide read", "wide_read", "/w", is_final=False, tokens=["w1", "w4", "w3"])
    add_wide_event("stopped overwrite", "wide_write", "/w", 1, block_index=1, tokens=["w5", "w6"])
    add_wide_event("torn read", "wide_read", "/w", is_final=True, tokens=["w1", "w5"],
                   corrupt_offset=200)
    add_wide_event("snapshot read", "wide_read", "/s", is_final=True, tokens=["w1", "w2", "w3"])

    add_event("restart", "destination_restart", end=90)
    add_sync("later sync", 1, {}, downloads=[{"exit_status": 75, "start": 91}, {"exit_status": 0}])
    add_event("encoding", "encoding", exit_status=0)
    add_operation("restriction file", "protected", "create", "/restriction/file", token="k1")
    add_operation("restriction", "restriction", "purge", "/restriction/file", "denied")
    add_final_read("protected", "/restriction/file", ["k1"])
    add_event("key creation", "forbidden_command", exit_status=1)
    add_event("recovery", "recovery", path="/attack", expected_files={"a": "1 x"}, downloads=[],
              files={"a": "1 x", "b": "1 y"}, results=[{"exit_status": 0}], is_required=True)
    add_event("failover", "failover", path="/tree", is_required=True, **create_failover())
    add_event("slow link", "fault", kind="slow_sending", nodes=["server4"], is_slow=True,
              start=300, end=320)
    add_operation("slow read", "slow", "read", "/slow", start=301, end=304, timeout_ms=10_000)
    add_event("slow status", "status", dead_servers=[], chunks={"lost": 0}, end=305,
              faults=[{"server": "server4"}])
    add_event("silence", "fault", kind="pause", nodes=[], start=350, end=420)
    add_event("first state", "state_sample", start=400, end=401, **create_state())
    # The replica of s0 in rack 0 has moved within its zone, and s3 has been purged.
    add_event("second state", "state_sample", start=405, end=406,
              **create_state(s0="1.0 3.0 6.0", chunks={"s0": 3, "s1": 3, "s2": 3, "c0": 1, "n": 3}))
    return events


def create_state(stripes=("s", "c"), chunks=None, unstored=(), safety=(2, 2, 1), **moved_chunks):
    """Returns a sample with the stripes of create_disks(), and the chunk n without parity.

    A server is named RACK.INDEX. `safety` has the reported servers, racks and zones."""
    servers = {f"{rack}.{index}": {"rack": str(rack), "zone": str(rack // 3), "is_dead": False}
               for rack in range(9) for index in range(4)}
    holders = {"s0": "0.0 3.0 6.0", "s1": "0.1 3.1 6.1", "s2": "0.1 3.1 6.1", "s3": "0.3 3.3 6.3",
               **{f"c{index}": f"{index // 2}.{index % 2}" for index in range(18)},
               "n": "2.0 5.0 8.0", **moved_chunks}

    def group_chunks(excluded_ids):
        return {name: [chunk_id for chunk_id, names in holders.items()
                       if name in names.split() and chunk_id not in excluded_ids]
                for name in servers}

    return {
        "epoch": 1, "servers": servers,
        "listed": group_chunks(()), "unusable": {}, "stored": group_chunks(unstored),
        "chunks": chunks or {"s0": 3, "s1": 3, "s2": 3, "s3": 3, "c0": 1, "n": 3},
        "stripes": {prefix: {"members": [item for item in holders if item.startswith(prefix)],
                             "parity_count": {"s": 2, "c": 8}[prefix]} for prefix in stripes},
        "status": {
            "start": 400.5, "end": 401, "parity": {"tolerated_server_failures": 3},
            "safety": {"is_all_data_readable": True, **{
                f"tolerated_{kind}_failures": count
                for kind, count in zip(("server", "rack", "zone"), safety)}}}}


def create_failover(altered_step=None, **fields):
    """The first site writes "a" after a killed run, and the second site then writes "b"."""
    def create_step(site_a, site_b, exit_status=0, message="", output='{"copied_bytes": 0}'):
        return {"site_a": site_a, "site_b": site_b, "downloads": [], "change_count": 1,
                "results": [{"exit_status": exit_status, "message": message, "output": output}]}

    copied, later, conflicting = ({"a": f"1 {digest}"} for digest in "xyz")
    failed_over = {**later, "b": "1 x"}
    arguments = {
        "first_copy": {"site_a": copied, "site_b": copied},
        "last_run": {"site_a": later, "exit_status": -9},
        "finish": {"site_b": later},
        "before_failback": {"site_a": conflicting},
        "dry_run": {"site_a": conflicting, "output": '[{"action": "conflict", "path": "a"}]'},
        "snapshot": {"site_a": conflicting},
        "plain_failback": {"site_a": conflicting, "exit_status": 1,
                           "message": "someone else has written"},
        "failback": {}, "last_failback": {}, "resumption": {}, "resumed_run": {}}
    arguments.get(altered_step, {}).update(fields)
    return {"steps": {name: create_step(**{"site_a": failed_over, "site_b": failed_over, **items})
                      for name, items in arguments.items()}}


def create_mirror(**tokens_by_path):
    return {"files": {path: {"tokens": tokens} for path, tokens in tokens_by_path.items()}}


def create_disks(altered_chunk_ids=(), cold_path="/archive/cold/a", **last_replica_fields):
    """Returns RS(2,2) of chunks s0 to s3 in 3 racks, and RS(10,8) of c0 to c17 in 3 zones."""
    def create_replica(rack_index, server):
        return {"rack": str(rack_index + 1), "zone": f"zone{rack_index // 3}", "length": 100,
                "server": f"{rack_index}.{server}", "crc32c": "ab", "is_intact": True}

    def create_stripe(prefix, parity_count):
        return {"parity_count": parity_count, "members": [
            {"chunk_id": chunk_id, "end_offset": 100, "crc32c": "ab"}
            for chunk_id in replicas if chunk_id.startswith(prefix)]}

    replicas = {f"s{index}": [create_replica(rack_index, index if rack_index == 2 else 0)
                              for rack_index in range(3)] for index in range(4)}
    replicas.update({f"c{index}": [create_replica(*divmod(index, 2))] for index in range(18)})
    for chunk_id in altered_chunk_ids:
        replicas[chunk_id][-1].update(last_replica_fields)
    return {
        "replicas": replicas, "stripes": [create_stripe("s", 2), create_stripe("c", 8)],
        "extents": [
            {"path": "/archive/standard/a", "chunk_id": "s0", "end_offset": 100,
             "has_one_copy": False},
            {"path": cold_path, "chunk_id": "c0", "end_offset": 100, "has_one_copy": True}]}


# The check that must fail, the name of an event, and the fields that are replaced in it.
ALTERATIONS = [
    ("wide_files", "wide read", {"tokens": ["w1", "w2", "w3"]}),
    ("wide_files", "wide read", {"tokens": ["w1", "w4"]}),
    ("wide_files", "wide read", {"tokens": ["w1"], "corrupt_offset": 100}),
    ("wide_files", "wide read", {"tokens": ["w4"], "exit_status": 75}),
    ("wide_files", "wide read", {"exit_status": None}),
    ("wide_files", "torn read", {"tokens": []}),
    ("wide_files", "stopped overwrite", {"exit_status": 75}),
    ("wide_files", "snapshot read", {"tokens": ["w1", "w4", "w3"]}),
    ("wide_files", "snapshot read", {"tokens": [], "exit_status": 75}),
    ("transfers", "download", {"tokens": ["l1", "l4"]}),
    ("transfers", "download", {"tokens": ["l3", "l4"]}),
    ("transfers", "download", {"corrupt_offset": 200}),
    ("transfers", "failed download", {"is_final": True}),
    ("transfers", "upload", {"results": [{"exit_status": 75}]}),
    ("transfers", "upload", {"paused_result": {"exit_status": None}}),
    ("durability", "final /object", {"outcome": "not_found"}),
    ("durability", "final /copy", {"outcome": "unknown"}),
    ("durability", "final /log", {"tokens": ["r1"]}),
    ("durability", "probe list", {"names": []}),
    ("durability", "burst list", {"names": []}),
    ("read_integrity", "log read", {"corrupt_offset": 100}),
    ("read_integrity", "log read", {"partial_token": "r2"}),
    ("read_integrity", "log read", {"tokens": ["never written"]}),
    ("read_integrity", "early read", {"tokens": ["r1"]}),
    ("append_visibility", "log read", {"tokens": ["r1"]}),
    ("append_visibility", "log read", {"tokens": ["r2", "r1"]}),
    ("append_visibility", "log read", {"outcome": "not_found"}),
    ("append_visibility", "final /copy", {"tokens": ["r1", "r2"]}),
    ("exactly_once", "final /log", {"tokens": ["r1", "r2", "r1"]}),
    ("exactly_once", "record 2", {"offset": 0}),
    ("exactly_once", "probe", {"outcome": "exists"}),
    ("linearizability", "last read", {"tokens": ["n1"]}),
    ("linearizability", "list", {"names": ["a", "b"]}),
    ("linearizability", "rename", {"outcome": "not_found"}),
    ("linearizability", "create", {"outcome": "exists"}),
    ("linearizability", "late", {"outcome": "refused"}),
    ("refusal_has_no_effect", "final /object", {"tokens": ["o2"]}),
    ("refusal_has_no_effect", "probe list", {"names": ["1", "2"]}),
    ("refusal_has_no_effect", "burst list", {"names": ["0", "1"]}),
    ("failover_time", "probe", {"end": 15.1}),
    ("failover_time", "probe", {"outcome": "refused"}),
    ("repair", "repair", {"is_complete": False}),
    ("repair", "fsck", {"report": {"under_replicated_files": 1, "lost_files": 0}}),
    ("three_racks", "disks", create_disks(["s0"], rack="1")),
    ("three_racks", "disks", create_disks(["s0"], length=99)),
    ("three_racks", "disks", create_disks(["s0"], is_intact=False)),
    ("three_racks", "disks", create_disks(["s0"], crc32c="cd")),
    ("parity_stripes", "disks", create_disks(["s1", "s2"], server="2.0")),
    ("parity_stripes", "disks", create_disks(["s2", "s3"], crc32c="cd")),
    ("cold_stripes", "disks", {"stripes": []}),
    ("cold_stripes", "disks", create_disks(["c17"], is_intact=False)),
    ("cold_stripes", "disks", create_disks(["c17"], crc32c="cd")),
    ("cold_stripes", "disks", create_disks(["c17"], zone="zone0")),
    ("cold_stripes", "disks", create_disks(["c17"], server="8.0")),
    ("offline_read", "offline read", {"tokens": []}),
    ("offline_read", "offline read", {"corrupt_offset": 100}),
    ("storage_classes", "disks", create_disks(cold_path="/archive/standard/b")),
    ("storage_classes", "disks", create_disks(cold_path="/team/records/0")),
    ("storage_classes", "rule", {"type": "other"}),
    ("storage_classes", "encoded", {"usage": {"cold_bytes": 1}}),
    ("storage_classes", "encoded", {"bytes_without_parity": 1}),
    ("zone_outage", "zone read", {"outcome": "refused"}),
    ("zone_outage", "zone status", {"dead_servers": ["server3"]}),
    ("restore", "restore", {"exit_status": 1}),
    ("restore", "frozen change", {"outcome": "ok"}),
    ("restore", "frozen list", {"outcome": "refused"}),
    ("restore", "refused sync", {"exit_status": 0}),
    ("mirror", "sync", create_mirror(a=["m1"])),
    ("mirror", "sync", create_mirror(a=["m1", "m3"], b=["m2"], c=["m1", "m3"])),
    ("mirror", "sync", create_mirror(c=["m1", "m3"])),
    ("mirror", "sync", {"exit_status": None}),
    ("mirror", "killed sync", create_mirror(c=["m2", "m3"])),
    ("mirror", "killed sync", create_mirror(b=["m4"])),
    ("mirror", "killed sync", create_mirror(c=["m1"])),
    ("mirror", "killed sync", create_mirror(a=["m2"])),
    ("mirror", "killed sync", {"files": {"c": {"tokens": ["m1"], "partial_token": "m3"}}}),
    ("mirror", "killed sync", {"files": None}),
    ("mirror", "killed sync", {"exit_status": 1, "message": "someone else has written"}),
    ("mirror", "final sync", create_mirror(b=["m2"], c=["m1"])),
    ("mirror", "final sync", {"exit_status": 75}),
    ("scrub", "scrub", {"damaged_paths": ["/replica"]}),
    ("no_false_death", "status", {"dead_servers": ["server2"]}),
    ("no_false_death", "status", {"end": 100}),
    ("no_false_report", "report", {"running_racks": list("1456789")}),
    ("no_false_report", "report", {"running_racks": list("23456")}),
    ("no_reported_loss", "status", {"chunks": {"lost": 1}}),
    ("no_hang", "refused", {"end": 100}),
    ("no_hang", "refused", {"outcome": "hang"}),
    ("no_hang", "burst", {"results": [{"outcome": "refused", "seconds": 41}]}),
    ("documented_errors", "refused", {"outcome": "undocumented"}),
    ("documented_errors", "refused", {"outcome": "denied"}),
    ("documented_errors", "burst", {"results": [{"outcome": "undocumented", "seconds": 1}]}),
    ("no_crash", "exit", {"exit_status": -6}),
    ("team_isolation", "isolation", {"outcome": "ok"}),
    ("team_isolation", "isolation", {"tokens": ["isolation"]}),
    ("retention", "retention", {"outcome": "ok"}),
    ("retention", "final /retention/file", {"outcome": "not_found"}),
    ("quota", "over quota", {"outcome": "ok"}),
    ("trash", "final /trash", {"outcome": "not_found"}),
    ("no_hang", "slow read", {"timeout_ms": 100, "end": 307}),
    ("no_hang", "slow read", {"kind": "mkdir", "end": 317}),
    ("storage_classes", "encoding", {"exit_status": 75}),
    ("mirror", "restart", {"end": 70}),
    ("mirror", "later sync", {"downloads": [{"exit_status": None, "start": 91}]}),
    ("margins", "second state", create_state(s0="0.1 3.1 6.1")),
    ("margins", "second state", create_state(stripes=("c",))),
    ("margins", "second state", create_state(stripes=("s",))),
    ("margins", "second state", create_state(n="2.0 5.0")),
    ("margins", "second state", create_state(n="2.0 2.1 8.0")),
    ("margins", "second state", create_state(c17="0.2")),
    ("margins", "second state", create_state(c17="8.0")),
    ("margins", "second state", create_state(c17="")),
    ("margins", "first state", create_state(unstored=("s1",))),
    ("reported_margins", "first state", create_state(s0="0.1 3.1 6.1")),
    ("reported_margins", "first state", create_state(n="2.0 2.1 8.0")),
    ("reported_margins", "first state", create_state(n="0.0 1.0 2.0")),
    ("reported_margins", "first state", create_state(safety=(3, 2, 1))),
    ("reported_margins", "first state", create_state(unstored=("c7", "c8", "c9"))),
    ("reported_margins", "silence", {"nodes": ["2.0"]}),
    ("slow_server", "slow read", {"outcome": "refused", "message": "the cluster is overloaded"}),
    ("slow_server", "slow read", {"outcome": "unknown"}),
    ("slow_server", "slow read", {"end": 311.5}),
    ("slow_server", "slow read", {"end": 325}),
    ("slow_server", "slow status", {"faults": [{"server": "server5"}]}),
    ("slow_server", "slow status", {"end": 321}),
    ("restricted_keys", "restriction", {"outcome": "ok"}),
    ("restricted_keys", "restriction", {"tokens": ["k1"]}),
    ("restricted_keys", "final /restriction/file", {"tokens": ["k1", "k2"]}),
    ("restricted_keys", "key creation", {"exit_status": 0}),
    ("key_recovery", "recovery", {"files": {"a": "1 y"}}),
    ("key_recovery", "recovery", {"files": {"b": "1 x"}}),
    ("key_recovery", "recovery", {"results": [{"exit_status": 1}]}),
    ("key_recovery", "recovery", {"results": [{"exit_status": None}], "is_required": False}),
    ("failback", "failover", create_failover("finish", site_b={})),
    ("failback", "failover", create_failover("finish", exit_status=1, message="not one instant")),
    ("failback", "failover", create_failover("last_run", exit_status=-11)),
    ("failback", "failover", create_failover("dry_run", output="[]")),
    ("failback", "failover", create_failover("dry_run", site_a={})),
    ("failback", "failover", create_failover("snapshot", site_a={})),
    ("failback", "failover", create_failover("plain_failback", site_a={"a": "1 y", "b": "1 x"})),
    ("failback", "failover", create_failover("failback", site_a={}, site_b={})),
    ("failback", "failover", create_failover("last_failback", output='{"copied_bytes": 1}')),
    ("failback", "failover", create_failover("resumption", message="someone else has written")),
    ("failback", "failover", create_failover("resumed_run", site_b={})),
    ("failback", "failover", create_failover("resumed_run", exit_status=75)),
]


@pytest.mark.parametrize("check_name", CHECKS)
def test_check_examines_and_accepts_correct_record(check_name):
    assert set(CHECKS[check_name](list(create_record().values()))) == {None}


@pytest.mark.parametrize("check_name, event_name, fields", ALTERATIONS)
def test_check_rejects_doctored_record(check_name, event_name, fields):
    record = create_record()
    record[event_name].update(fields)
    assert any(CHECKS[check_name](list(record.values())))


def test_replica_that_a_fault_has_taken_lowers_no_margin():
    record = create_record()
    record["second state"].update(create_state(n="2.0 5.0"))
    record["silence"].update(nodes=["8.0"], start=390, end=391)
    assert not any(CHECKS["margins"](list(record.values())))


def test_fault_after_a_move_lowers_no_margin():
    record = create_record()
    record["second state"].update(create_state(n="2.0 5.0"), unusable={"8.1": ["n"]})
    assert any(CHECKS["margins"](list(record.values())))
    record["silence"].update(nodes=["8.1"], start=403, end=404)
    assert not any(CHECKS["margins"](list(record.values())))


def test_failover_time_is_not_checked_across_an_outage_of_unknown_length():
    events = [*create_record().values(), {"type": "expected_outage"}]
    assert not list(CHECKS["failover_time"](events))


def test_saved_record_remembers_an_expected_outage(tmp_path):
    HistoryWriter(tmp_path, "faults").write_event("expected_outage")
    for event in create_record().values():
        HistoryWriter(tmp_path, "record").write_event(event.pop("type"), **event)
    assert report_results(tmp_path)
    assert "not run failover_time" in (tmp_path / "report.txt").read_text()


def test_every_check_has_an_alteration():
    assert {check_name for check_name, _, _ in ALTERATIONS} == set(CHECKS)


@pytest.mark.parametrize("exit_status, has_passed", [(0, True), (1, False)])
def test_report_fails_if_any_check_fails(tmp_path, exit_status, has_passed):
    record = create_record()
    record["exit"]["exit_status"] = exit_status
    for event in record.values():
        HistoryWriter(tmp_path, "record").write_event(event.pop("type"), **event)
    assert report_results(tmp_path) == has_passed


def test_report_fails_on_empty_record(tmp_path):
    assert not report_results(tmp_path)


def test_decoder_distinguishes_truncation_from_corruption():
    data = encode_block("first", 100) + encode_block("second", 100)
    assert decode_blocks(data) == {"tokens": ["first", "second"]}
    assert decode_blocks(data[:-1]) == {"tokens": ["first"], "partial_token": "second"}
    for offset in range(100, 200):
        damaged = data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1:]
        assert decode_blocks(damaged)["tokens"] == ["first"]
