#!/usr/bin/env python3
"""Starts a cluster of 12 racks of 6 chunkservers on shaped links, until it is interrupted."""

import argparse
import contextlib
import shlex
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "cluster"))
from shaped_cluster import run_testbed  # noqa: E402
from topology import add_topology_arguments, build_topology  # noqa: E402


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_topology_arguments(parser)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                        help="cluster setting")
    arguments = parser.parse_args()
    settings = dict(assignment.split("=", 1) for assignment in arguments.set)
    with contextlib.suppress(KeyboardInterrupt), \
            run_testbed(build_topology(arguments), settings) as cluster:
        print("The testbed is running until Ctrl-C. To use it:")
        print(f"  export RACKFS_CONFIG={cluster.config_file}")
        print(f"  {shlex.join(cluster.program)} status", flush=True)
        signal.pause()


if __name__ == "__main__":
    main()
