"""Reads of a popular file with three intact replicas stall for a minute or more while the link of
one of them is slow.

Promises: I11 (a link far below its rate is left), R10 (a slow read is also sent to another
replica), H6.

Trigger: six clients read one file, so their reads are redirected to cache servers. The link of one
chunkserver with a replica then falls to 400 kbit/s. The clients then also read the whole file, in
turn. All settings have their default values.

Cause: every cache server fetches a given 4 MiB run from the same replica
(src/chunkserver/cache/replica_fetch.cc:68), and extends that fetch to the reader's whole deadline
while bytes arrive (line 76), so it never tries the second replica. The reader turns the timeout
into an overload (src/client/read/hedged_read.cc:164) and retries through the cache servers instead
of the replicas, for as long as any other read of that client hits the cache.

`control` leaves the other readers out, with the same slow link.
"""

import random
import threading
import time

from history_harness import Client, Cluster, build_shim, run_command, run_reproduction

# Above the 5.5 s for which readers are known to wait for a slow cache server.
MAX_SECONDS = 10
SETTINGS = {"network.host_bandwidth": "1Gbit", "disk.bandwidth": "150MB/s"}


def main(directory, is_control):
    with Cluster(directory, SETTINGS, 5, 3, encryption=True) as cluster:
        shim, content, is_finished = (
            build_shim(directory),
            random.randbytes(32 << 20),
            threading.Event(),
        )
        clients = [Client(shim, cluster.team_config) for _ in range(6)]
        clients[0].require("put", content, path="/team/file")

        def read_head(client):
            while not is_finished.wait(0.02):
                client.call("read", path="/team/file", length=1 << 20)

        threads = [
            threading.Thread(target=read_head, args=[client])
            for client in clients * (not is_control)
        ]
        for thread in threads:
            thread.start()
        time.sleep(3)
        # The first run of the file is fetched from the first replica, and the second run from the
        # second.
        host = cluster.hosts[
            clients[0].require("locate", path="/team/file")["extents"][0]["replicas"][1][0]
        ]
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
        durations, is_correct = [], True
        while len(durations) < 8 and sum(durations) < 70:
            start_time = time.monotonic()
            result = clients[len(durations) % len(clients)].call("read", path="/team/file")
            durations.append(round(time.monotonic() - start_time, 1))
            is_correct &= result.get("data") == content
            print("read:", durations[-1], result.get("code", "OK"), result.get("message", ""))
        is_finished.set()
        for thread in threads:
            thread.join()
        print("status:", cluster.run_client("status").stdout.decode().splitlines()[0])
    return (
        int(not is_correct or max(durations) > MAX_SECONDS),
        f"is_correct={is_correct} max_seconds={max(durations)}",
    )


if __name__ == "__main__":
    run_reproduction(main)
