#!/usr/bin/python3
"""Records what clients send and receive under faults, and checks it against the guarantees.

Without --config, it starts a cluster in private namespaces under $TMPDIR and injects the faults,
which needs root. With --config, it uses that cluster, and the caller injects any faults. It then
leaves two teams named audit-* and their files there.
"""

import argparse
import os
import re
import secrets
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from auditor import recorder
from auditor.administrator import Administrator, repeat_in_background
from auditor.client import Environment
from auditor.disk_audit import record_disk_audit
from auditor.failover_rounds import FailoverRounds
from auditor.fault_injector import FaultInjector
from auditor.history import HistoryWriter
from auditor.local_cluster import LAYOUTS, MIRROR_LAYOUT, LocalCluster
from auditor.mirror_rounds import MirrorRounds
from auditor.report import report_results
from auditor.restricted_keys import record_attack
from auditor.workloads import get_status

DEFAULT_BINARY = Path(__file__).resolve().parents[2] / "build/release/rackfs"


def parse_duration(text):
    match = re.fullmatch(r"(\d+)([smh])", text)
    if not match:
        raise argparse.ArgumentTypeError(f"expected a duration such as 90s or 30m, got {text!r}")
    return int(match[1]) * {"s": 1, "m": 60, "h": 3600}[match[2]]


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration", type=parse_duration, default="30m")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--layout", choices=LAYOUTS, default="zones",
                        help="9 racks in 3 zones, 10 racks, or 5 racks without the cold class")
    parser.add_argument("--binary", type=Path, help="rackfs, with audit_driver beside it",
                        default=os.environ.get("RACKFS_BINARY", DEFAULT_BINARY))
    parser.add_argument("--output", type=Path, help="new directory for the record and the report")
    parser.add_argument("--config", type=Path, help="administrator's client.toml of a cluster")
    parser.add_argument("--expect-outage", action="store_true",
                        help="with --config: the masters will lose their majority, so do not "
                             "check the failover time")
    parser.add_argument("--check", type=Path, metavar="DIRECTORY", help="only check this record")
    return parser.parse_args()


def enter_namespaces():
    """Restarts this program as process 1, whose end releases every process, mount and rule."""
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child",
                              sys.executable, *sys.argv])


def audit_local_cluster(environment, layout, duration_seconds):
    history = HistoryWriter(environment.output_directory, "faults")
    cluster, destination = (
        LocalCluster(environment.binary, cluster_layout, environment.private_directory / name,
                     environment.output_directory / name, history,
                     min(60, max(15, duration_seconds // 10)))
        for name, cluster_layout in (("cluster", layout), ("destination", MIRROR_LAYOUT)))
    environment.administrator_config = cluster.config
    environment.has_cold_class = layout.has_cold_class
    with cluster, destination:
        if not recorder.wait_until(lambda: recorder.is_healthy(get_status(environment)), 60):
            raise RuntimeError(f"the cluster did not start; see {environment.output_directory}")
        injector = FaultInjector(environment, cluster, history)
        administrator = Administrator(environment, cluster)
        mirror = MirrorRounds(environment, destination)
        failover = FailoverRounds(environment, cluster, destination)
        with (recorder.record_workloads(
                  environment, duration_seconds, has_faulty_mount=True) as deadline,
              administrator.repeat_backups(), repeat_in_background(cluster.read_counters, 1),
              ThreadPoolExecutor(2) as pool):
            rounds = [pool.submit(item.run_rounds, deadline) for item in (mirror, failover)]
            injector.inject_faults(deadline)
        for result in rounds:
            result.result()
        mirror.record_round(is_required=True)
        failover.record_round(is_required=True)
        record_attack(environment, "last_attack", is_required=True)
        if layout.has_cold_class:
            cluster.read_counters()
            administrator.restore_masters()
            mirror.record_round(is_after_restore=True)
            mirror.record_round("--accept-restore", is_required=True)
            with administrator.repeat_backups():
                administrator.record_encoding()
        cluster.read_counters()
        injector.destroy_rack()
        recorder.record_final_state(environment)
        cluster.record_counters()
        record_disk_audit(environment, cluster, administrator, history)


def record_run(arguments):
    """Returns the directory of the record."""
    if not arguments.config:
        enter_namespaces()
    output_directory = arguments.output or Path(tempfile.mkdtemp(prefix="rackfs-audit-record-"))
    output_directory.mkdir(parents=True, exist_ok=True)
    if any(output_directory.iterdir()):
        sys.exit(f"--output {output_directory} is not empty")
    print(f"record: {output_directory}", flush=True)
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    binary = arguments.binary.resolve()
    driver = binary.with_name("audit_driver")
    with tempfile.TemporaryDirectory(prefix="rackfs-audit-") as private_directory:
        environment = Environment(
            binary, driver if driver.exists() else None, arguments.config, output_directory,
            Path(private_directory), f"audit-{secrets.token_hex(3)}", arguments.seed)
        if arguments.config:
            if arguments.expect_outage:
                HistoryWriter(output_directory, "faults").write_event("expected_outage")
            with recorder.record_workloads(environment, arguments.duration):
                pass
            recorder.record_final_state(environment)
        else:
            audit_local_cluster(environment, LAYOUTS[arguments.layout], arguments.duration)
    return output_directory


def main():
    arguments = parse_arguments()
    return 0 if report_results(arguments.check or record_run(arguments)) else 1


if __name__ == "__main__":
    sys.exit(main())
