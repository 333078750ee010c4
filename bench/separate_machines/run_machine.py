#!/usr/bin/python3
"""Runs the main job of rackfs on separate machines with synchronized clocks.

1. Run `configure`, and copy DEPLOYMENT and the checkout to every machine.
2. Start `serve` as root on the masters and servers, and `load` on the clients.
3. When the clients ask for it, cut the network and the power of the last rack.
4. When the clients have exited, send SIGTERM to `serve`, which then audits its disk.
5. Run `report` on the output directories of all machines. It prints a line of JSON for each phase.
"""

import argparse
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[2] / directory)
                for directory in ("bench/main_job", "tests/cluster", "tests/testbed")]
from deployment import configure_deployment  # noqa: E402
from machine_client import run_client  # noqa: E402
from machine_report import print_reports  # noqa: E402
from machine_server import run_server  # noqa: E402


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    subparsers = parser.add_subparsers(required=True)
    commands = {}
    for name, action in {"configure": configure_deployment, "serve": run_server,
                         "load": run_client, "report": print_reports}.items():
        commands[name] = subparsers.add_parser(
            name, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        commands[name].add_argument("deployment", type=Path, metavar="DEPLOYMENT")
        commands[name].set_defaults(action=action)
    for name in ("serve", "load"):
        commands[name].add_argument("address", help="of this machine, as given to `configure`")
        commands[name].add_argument("output_directory", type=Path)
    commands["report"].add_argument("output_directories", nargs="+", type=Path)

    add = commands["configure"].add_argument
    add("checkout", help="a built checkout of rackfs, at this path on every machine")
    add("--racks", nargs="+", required=True, metavar="ADDRESS,...",
        type=lambda text: text.split(","), help="the equally many servers of each rack")
    add("--masters", nargs=5, required=True, metavar="ADDRESS", help="join the first racks")
    add("--clients", nargs="+", required=True, metavar="ADDRESS",
        help="join all racks but the last in turn")
    add("--data-directory", required=True, help="an empty directory on each master and server")
    add("--link-mbit", type=int, default=1000, help="rate of a server's link")
    add("--disk-mb-per-second", type=float, default=150, help="sequential rate of a disk")
    add("--seek-ms", type=float, default=8, help="seek time of a disk")
    add("--file-mib", type=int, default=1024, help="size of each file, a multiple of 4")
    add("--files-per-team", type=int, default=4, help="for each of eight teams")
    add("--fault-free", nargs="*", default=[], type=int, metavar="MB_PER_SECOND",
        help="offered loads of the steps before the fault")
    add("--step-seconds", type=float, default=30, help="length of a step")
    add("--degraded", type=int, required=True, metavar="MB_PER_SECOND",
        help="offered load until the lost rack is repaired")
    add("--seed", type=int, default=1, help="of the arrivals")
    add("--set", action="append", default=[], dest="settings", metavar="KEY=VALUE",
        help="setting of rackfs")
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse_arguments()
    arguments.action(arguments)
