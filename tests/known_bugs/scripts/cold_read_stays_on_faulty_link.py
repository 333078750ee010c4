"""A read of a cold file never leaves a chunkserver with a faulty link, although eleven of twelve
members are healthy.

Promises: I11 (a link far below its rate is left in a time independent of load), R10, CO9 (every
interface works on cold files as on others), CO16.

Trigger: one chunkserver's link carries its heartbeats but little data. It sends 400 kbit/s, or with
the argument `mtu` drops packets above 1,400 bytes, as after an MTU mismatch. All timeouts have
their default values.

Cause: the masters list decoders only for a silent server or on the client's request, and the client
requests them only after two failures (src/client/read/extent_reader.cc:111), never for a slow read.
A decoder then tries the same replica first, for each slice, with the client's whole deadline
(src/chunkserver/parity/degraded_read.cc:71 and 126).

`control` stores the file in the standard class, with the same fault.
"""

import subprocess
import sys
import time

from history_harness import (
    Client,
    Cluster,
    build_shim,
    run_command,
    run_reproduction,
    store_encoded_files,
)

SETTINGS = {
    "chunk.size": "16MiB",
    "chunk.idle_timeout": "2s",
    "gc.deletion_delay": "1s",
    "parity.interval": "2s",
}
MAX_SECONDS = 30


def main(directory, is_control):
    with Cluster(directory, SETTINGS, 5, 3, encryption=True) as cluster:
        client = Client(build_shim(directory), cluster.team_config)
        ((path, content),) = store_encoded_files(
            cluster, client, "standard" if is_control else "cold", 1, 96 << 20
        ).items()
        host = cluster.hosts[client.require("locate", path=path)["extents"][1]["replicas"][0][0]]
        if "mtu" not in sys.argv:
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
                "20k",
                "rate",
                "400kbit",
            )
        else:
            run_command(
                "nft",
                "-f",
                "-",
                text=True,
                input=(
                    "table ip mtu { chain input { type filter hook prerouting priority 0;\n"
                    f"ip saddr {host.address} meta length > 1400 drop; }}; }}\n"
                ),
            )
        time.sleep(10)
        start_time = time.monotonic()
        try:
            result = cluster.run_client("cat", path, timeout=90)
            output, outcome = (
                result.stdout,
                f"exit_status={result.returncode} {result.stderr.decode().strip()}",
            )
        except subprocess.TimeoutExpired as error:
            output, outcome = error.stdout or b"", "still running"
        seconds = time.monotonic() - start_time
        print("cat:", outcome)
        print("status:", cluster.run_client("status").stdout.decode().splitlines()[0])
    return (
        int(output != content or seconds > MAX_SECONDS),
        f"read_bytes={len(output)} of {len(content)} seconds={seconds:.1f}",
    )


if __name__ == "__main__":
    run_reproduction(main)
