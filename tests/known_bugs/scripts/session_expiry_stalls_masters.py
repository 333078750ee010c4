"""The expiry of one team's sessions must not stall the masters beyond the election timeout.

A process with 256 clients, each with the permitted 10,000 unfinished files, is killed. One log
entry expires all of its sessions and releases 2.56 million files. Another team runs `mkdir`
meanwhile. With `control`, the process keeps running. Needs 3 GB of memory.
"""

import subprocess
import time

from master_harness import IS_CONTROL, HarnessError, run_main, start_cluster

ELECTION_TIMEOUT_SECONDS = 0.8


def main():
    with start_cluster(settings={"session.timeout": "10s"}) as cluster:
        busy_team, other_team = cluster.add_team("a"), cluster.add_team("b")
        load = cluster.start_process(
            [cluster.compile_client("namespace_load.cc"), "staging", 256, 10_000, busy_team],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        if "failure_count=0" not in load.stdout.readline():
            raise HarnessError("some staging files were not created")
        if not IS_CONTROL:
            load.kill()
        time.sleep(5)
        initial_change_count = len(cluster.find_log_lines("consensus state"))
        latencies, end_time = [], time.monotonic() + 20
        while (start_time := time.monotonic()) < end_time:
            cluster.run_command("mkdir", f"/b/{len(latencies)}", config_file=other_team)
            latencies.append(time.monotonic() - start_time)
        change_count = len(cluster.find_log_lines("consensus state")) - initial_change_count
        print(
            f"longest mkdir of the other team: {max(latencies):.2f} s; "
            f"changes of a master's consensus state: {change_count}"
        )
        return int(max(latencies) > ELECTION_TIMEOUT_SECONDS)


if __name__ == "__main__":
    run_main(main)
