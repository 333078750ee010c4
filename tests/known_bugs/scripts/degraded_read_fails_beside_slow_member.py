"""A degraded read fails while one other member has a slow link, although ten members are healthy
and seven suffice.

Promises: CO16 (reads of a server that is down are decoded from k + 1 members), I11 (a link far
below its rate is left).

Trigger: the server of one cold chunk is down, and the server of another member of its stripe sends
400 kbit/s. All timeouts have their default values.

Cause: every decoder takes the first k + 1 members by index
(src/chunkserver/parity/stripe_reader.cc:104), and waits for each until the client's deadline,
without a hedge (src/chunkserver/parity/degraded_read.cc:126). `is_failing` lasts only for one
request, so each retry and each other decoder chooses the slow member again.

`control` leaves the slow link out.
"""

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
        ((path, content),) = store_encoded_files(cluster, client, "cold", 1, 96 << 20).items()
        slow_extent, absent_extent = client.require("locate", path=path)["extents"][:2]
        cluster.hosts[absent_extent["replicas"][0][0]].kill_process()
        if not is_control:
            run_command(
                *cluster.hosts[slow_extent["replicas"][0][0]].get_prefix(),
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
        time.sleep(5)
        start_time, offset, length = (
            time.monotonic(),
            absent_extent["offset"],
            absent_extent["length"],
        )
        result = client.call("read", path=path, offset=offset, length=length)
        seconds = time.monotonic() - start_time
        print("read:", result.get("code", "OK"), result.get("message", ""))
        print("status:", *cluster.run_client("status").stdout.decode().splitlines()[:6])
    is_correct = result.get("data") == content[offset:offset + length]
    return (
        int(not is_correct or seconds > MAX_SECONDS),
        f"is_correct={is_correct} seconds={seconds:.1f}",
    )


if __name__ == "__main__":
    run_reproduction(main)
