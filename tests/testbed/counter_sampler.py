"""Prints the counters of the nftables table "traffic" at a fixed interval until its input ends.

Each line has the Unix times before and after the read, and the JSON output of nftables. This is a
separate process with real-time priority, so that a busy machine delays its samples little.
"""

import contextlib
import os
import select
import sys
import time

from nftables import Nftables  # type: ignore[import]


def main() -> None:
    interval_seconds = float(sys.argv[1])
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    nftables = Nftables()
    nftables.set_json_output(True)
    while not select.select([sys.stdin], [], [], -time.time() % interval_seconds)[0]:
        start_time = time.time()
        status, output, error = nftables.cmd("list counters table ip traffic")
        if status != 0:
            sys.exit(error)
        print(start_time, time.time(), output.strip(), flush=True)


if __name__ == "__main__":
    main()
