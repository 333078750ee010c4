#!/usr/bin/python3
"""Shows where the time goes in a fleet whose machines are each a master, a whole rack or a client.

1. Run `bundle` for each build, and copy the bundles and this repository to every machine.
2. Start `run` as root on every machine, with the same start time, at least 30 s ahead. Their clocks
   must be synchronized, because each follows the profile's timetable on its own, faults included.
3. Run `report` on the output files of all machines.
"""

import argparse
import json
import lzma
import resource
import signal
import sys
import tempfile
import threading
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[2] / directory)
                for directory in ("bench/main_job", "tests/cluster", "tests/testbed")]
from fleet_bundle import activate_bundle, create_bundle  # noqa: E402
from fleet_client import FleetClient  # noqa: E402
from fleet_plan import Machine, load_profile  # noqa: E402
from fleet_report import FleetReport  # noqa: E402
from fleet_server import FleetServer, summarize_logs  # noqa: E402
from machine_sampler import sample_machine  # noqa: E402
from operations import Report  # noqa: E402


def run_machine(arguments: argparse.Namespace) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped by SIGTERM"))
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    bundle, profile = arguments.bundle.resolve(), load_profile(arguments.profile)
    activate_bundle(bundle)
    with tempfile.TemporaryDirectory(prefix="fleet", dir=arguments.state_directory) as directory:
        machine = Machine(profile, bundle, arguments.addresses,
                          arguments.addresses.index(arguments.address), arguments.start_time,
                          Path(directory))
        usage: list[Report] = []
        threading.Thread(target=sample_machine, args=(machine, usage), daemon=True).start()
        is_client = profile.get_role(machine.index)[0] == "client"
        result = (FleetClient(machine).run_timetable() if is_client
                  else FleetServer(machine).run_timetable())
        result |= {"index": machine.index, "usage": usage,
                   "logs": summarize_logs(machine.state_directory)}
        arguments.output.write_bytes(lzma.compress(json.dumps(result).encode(), preset=2))


def print_report(arguments: argparse.Namespace) -> None:
    results = [json.loads(lzma.decompress(path.read_bytes())) for path in arguments.outputs]
    FleetReport(load_profile(arguments.profile), results).print_tables()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    subparsers = parser.add_subparsers(required=True)
    bundle, run, report = map(subparsers.add_parser, ("bundle", "run", "report"))
    bundle.add_argument("checkout", type=Path, help="with `rackfs` and `rackfs_library` built")
    bundle.add_argument("bundle", type=Path, help="a new directory")
    bundle.set_defaults(action=lambda options: create_bundle(options.checkout, options.bundle))
    for command in (run, report):
        command.add_argument("profile", type=Path, help="a file like proportional.toml")
    run.add_argument("bundle", type=Path)
    run.add_argument("output", type=Path, help="the file for this machine's results")
    run.add_argument("--address", required=True, help="of this machine")
    run.add_argument("--addresses", nargs="+", required=True,
                     help="of the five masters, the racks and the clients, in this order")
    run.add_argument("--start-time", type=float, required=True, help="in Unix seconds")
    run.add_argument("--state-directory", default="/var/tmp", help="on the machine's disk")
    run.set_defaults(action=run_machine)
    report.add_argument("outputs", type=Path, nargs="+")
    report.set_defaults(action=print_report)
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse_arguments()
    arguments.action(arguments)
