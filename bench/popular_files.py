#!/usr/bin/env python3
"""Runs popular_file_benchmark for each workload and uplink oversubscription, with and without the
cache, and prints one line for each simulated run."""

import argparse
import itertools
import subprocess
from concurrent.futures import ThreadPoolExecutor

RACK_COUNT = 8
SERVERS_PER_RACK = 40
LINK_MB_PER_SECOND = 40

# The random loads take 25 to 65% of the uplinks at an oversubscription of 40.
WORKLOADS = {
    "whole-4": "4 --file-mib 192",
    "whole-32": "32 --file-mib 96",
    "whole-128": "128 --file-mib 32 --other-file-mib 16",
    "random-small": "24 --file-mib 96 --offered-mb-per-second 80",
    "random-hot": "24 --file-mib 16 --offered-mb-per-second 180",
    "random-chunk": "24 --file-mib 80 --offered-mb-per-second 160 --chunk-mib 80",
    "random-large": "8 --file-mib 1024 --offered-mb-per-second 160 --header-mib 32",
    "zipf": "24 --files 32 --file-mib 32 --offered-mb-per-second 160 --read-fraction 0.7",
    "zipf-reads": "24 --files 32 --file-mib 32 --offered-mb-per-second 200",
    # The same loads on one large file, whose blocks are rarely read twice.
    "unshared": "24 --file-mib 1024 --offered-mb-per-second 160 --read-fraction 0.7",
    "unshared-reads": "24 --file-mib 1024 --offered-mb-per-second 200",
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the path of popular_file_benchmark")
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--oversubscriptions", nargs="+", type=int, default=[1, 3, 10, 40])
    parser.add_argument("--cache-mib", nargs="+", type=int, default=[0, 64])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--jobs", type=int, default=8)
    options = parser.parse_args()

    def run_case(case: tuple[str, int, int, int]) -> str:
        workload, oversubscription, seed, cache_mib = case
        uplink_rate = SERVERS_PER_RACK * LINK_MB_PER_SECOND // oversubscription
        arguments = (
            f"--racks {RACK_COUNT} --servers-per-rack {SERVERS_PER_RACK}"
            f" --link-mb-per-second {LINK_MB_PER_SECOND} --uplink-mb-per-second {uplink_rate}"
            f" --chunk-mib 16 --cache-mib {cache_mib} --seed {seed} {WORKLOADS[workload]}"
        )
        output = subprocess.check_output([options.binary, *arguments.split()], text=True)
        return f"{workload:14} {oversubscription:2}:1 {seed=} cache_mib={cache_mib:<2} {output}"

    cases = itertools.product(
        options.workloads, options.oversubscriptions, options.seeds, options.cache_mib
    )
    with ThreadPoolExecutor(options.jobs) as executor:
        for line in executor.map(run_case, cases):
            print(line, end="", flush=True)


if __name__ == "__main__":
    main()
