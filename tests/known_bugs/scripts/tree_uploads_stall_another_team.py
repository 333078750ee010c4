"""One team runs 32 `put -r` of small files on 100 Mbit/s links, and another appends 4 KiB records.

The control stores as many files with one command.
"""

import os
import subprocess
import time

from limits_harness import (
    BINARY,
    IS_CONTROL,
    RequestLoad,
    get_percentile,
    run_scenario,
    start_cluster,
)

LINK_RATE = 12.5e6
UPLOAD_COUNT = 1 if IS_CONTROL else 32
FILE_COUNT = 6400
FILE_BYTES = 60_000
MAX_LATENCY_S = 5


def measure_scenario():
    with start_cluster(3, 1, link_rates=(LINK_RATE, 10 * LINK_RATE)) as cluster:
        for team in ("heavy", "light"):
            config_path = cluster.directory / f"{team}.toml"
            cluster.run_command("team", "add", team, "--client-config", config_path)
        config_option = f"--config={cluster.directory / 'heavy.toml'}"
        tree = cluster.directory / "tree"
        tree.mkdir()
        for index in range(FILE_COUNT // UPLOAD_COUNT):
            (tree / str(index)).write_bytes(os.urandom(FILE_BYTES))
        load = RequestLoad(cluster, 4, 5 * 4096, 4096, 0, team="light")
        uploads = [
            subprocess.Popen([BINARY, "put", "-r", tree, f"/heavy/{index}", config_option])
            for index in range(UPLOAD_COUNT)
        ]
        time.sleep(20)
        for upload in uploads:
            upload.kill()
            upload.wait()
        requests = load.collect_requests()
        latency = get_percentile([request.latency for request in requests], 99)
        failed_count = sum(request.outcome != "ok" for request in requests)
        return latency > MAX_LATENCY_S or failed_count > len(requests) / 10, (
            f"the appends had a p99 of {latency:.1f} s; {failed_count} of {len(requests)} failed"
        )


run_scenario(measure_scenario)
