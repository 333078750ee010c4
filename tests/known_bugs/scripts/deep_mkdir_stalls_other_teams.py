"""One client of one team must not stall the masters for the other teams.

One library client creates paths of 128 levels with their parents, 256 at a time. Each costs
milliseconds to apply, but one unit in the fair queue, and 128 of them are one log entry. Another
team runs `stat` meanwhile. With `control`, the paths have four levels.
"""

import statistics
import subprocess
import time

from master_harness import IS_CONTROL, run_main, start_cluster

MAX_MEDIAN_SECONDS = 0.2


def main():
    with start_cluster() as cluster:
        load_file = cluster.compile_client("namespace_load.cc")
        busy_team, other_team = cluster.add_team("a"), cluster.add_team("b")
        load = cluster.start_process(
            [load_file, "mkdir", 20, 4 if IS_CONTROL else 128, busy_team],
            stdout=subprocess.PIPE,
            text=True,
        )
        time.sleep(1)
        latencies = {"mkdir": [], "stat": []}
        while load.poll() is None:
            path = f"/b/{len(latencies['stat'])}"
            for command, values in latencies.items():
                start_time = time.monotonic()
                cluster.run_command(command, path, config_file=other_team)
                values.append(time.monotonic() - start_time)
        print("busy team:", load.stdout.read().strip())
        print(
            "other team:",
            "; ".join(
                f"{command} count={len(values)} median={statistics.median(values):.3f} s"
                f" max={max(values):.3f} s"
                for command, values in latencies.items()
            ),
        )
        return int(max(map(statistics.median, latencies.values())) > MAX_MEDIAN_SECONDS)


if __name__ == "__main__":
    run_main(main)
