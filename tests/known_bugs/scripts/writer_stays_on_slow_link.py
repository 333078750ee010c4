"""`put` stalls for up to a minute, hangs or fails while one of five chunkservers has a slow link,
although four racks are healthy.

Promises: O7 (a writer leaves an idle link that is eight times slower than the others after 2 s),
I11.

Trigger: one chunkserver sends 100 kbit/s. With the argument `peers`, only what it receives from the
other chunkservers is limited, to 1 Mbit/s. All timeouts have their default values. Each `put` is a
new process and writes 256 MiB.

Cause: FindSlowLink (src/client/write/link_check.cc:70) waits for two complete echoes of at least 32
KiB over the slow link, behind the writer's own frames. An echo that fails or exceeds 30 s clears
the link, and the next check waits ten times as long (src/client/write/write_health.cc:65). It
measures only the paths from the client, not the two hops of the chain. With `peers`, the slow
server reports its healthy successor as silent, and the client avoids that one.

`control` leaves the slow link out.
"""

import random
import subprocess
import sys
import time

from history_harness import Cluster, run_command, run_reproduction

MAX_SECONDS = 15


def main(directory, is_control):
    with Cluster(
        directory, {"gc.deletion_delay": "1s"}, disk_bytes=2 << 30, encryption=True
    ) as cluster:
        content, host = random.randbytes(16 << 20) * 16, cluster.chunkservers[3]
        if "peers" in sys.argv and not is_control:
            run_command("tc", "qdisc", "add", "dev", host.device, "root", "handle", "1:", "htb")
            run_command(
                "tc",
                "class",
                "add",
                "dev",
                host.device,
                "parent",
                "1:",
                "classid",
                "1:1",
                "htb",
                "rate",
                "1mbit",
            )
            for peer in cluster.chunkservers:
                run_command(
                    "tc",
                    "filter",
                    "add",
                    "dev",
                    host.device,
                    "parent",
                    "1:",
                    "protocol",
                    "ip",
                    "u32",
                    "match",
                    "ip",
                    "src",
                    peer.address,
                    "flowid",
                    "1:1",
                )
        elif not is_control:
            run_command(
                *host.get_prefix(),
                "tc",
                "qdisc",
                "add",
                "dev",
                "eth0",
                "root",
                "tbf",
                "burst",
                "8k",
                "limit",
                "8k",
                "rate",
                "100kbit",
            )
        durations, failure_count = [], 0
        while len(durations) < 12 and max(durations, default=0) <= MAX_SECONDS:
            start_time = time.monotonic()
            try:
                result = cluster.run_client("put", "-", "/team/file", input=content, timeout=120)
                outcome = f"exit_status={result.returncode} {result.stderr.decode().strip()}"
            except subprocess.TimeoutExpired:
                outcome = "still running"
            durations.append(round(time.monotonic() - start_time, 1))
            failure_count += not outcome.startswith("exit_status=0")
            print("put:", durations[-1], outcome, flush=True)
            cluster.run_client("rm", "--purge", "/team/file")
    return (
        int(failure_count > 0 or max(durations) > MAX_SECONDS),
        f"failure_count={failure_count} max_seconds={max(durations)}",
    )


if __name__ == "__main__":
    run_reproduction(main)
