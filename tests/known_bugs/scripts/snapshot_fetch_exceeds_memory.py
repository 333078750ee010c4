"""A master whose metadata is within its budget, half of its memory, must fit in that memory.

The budget is filled. A follower is paused until it needs the leader's snapshot, and then holds both
states. Its peak resident size is compared with 90% of twice the budget.
With `control`, it is not paused.
"""

import os
import re
import shutil
import signal
import time
from pathlib import Path

from master_harness import IS_CONTROL, get_metric, run_main, start_cluster

BUDGET_MIB = 256


def get_peak_mib(node):
    return (
        int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1])
        // 1024
    )


def main():
    settings = {
        "metadata.budget": f"{BUDGET_MIB}MiB",
        "metadata.team_share": "1.0",
        "paxos.snapshot_log_size": "64KiB",
    }
    with start_cluster(settings=settings) as cluster:
        config = cluster.add_team("team")

        def run_as_team(*arguments):
            return cluster.try_command(*arguments, config_file=config)

        run_as_team("mkdir", "/team/tree")
        run_as_team("put", "-", "/team/tree/file")
        run_as_team("attributes", "/team/tree/file", "--set", "tag=" + "v" * 7500)
        for index in range(10):
            run_as_team("snapshot", "/team/tree", f"/team/tree/{index}")
        for index in range(100):
            if run_as_team("snapshot", "/team/tree", f"/team/copy{index}").returncode != 0:
                break
        leader = cluster.get_leader()
        follower = next(node for node in cluster.list_nodes() if node["name"] != leader["name"])
        # Copies share their attributes in memory until a master loads them from a snapshot.
        cluster.run_command(
            "master-state",
            "backup",
            cluster.scratch_directory / "backup",
            "--config",
            leader["config_file"],
        )
        cluster.kill_node(follower)
        shutil.rmtree(Path(follower["data_directory"], "paxos"))
        cluster.run_command("cluster", "up", cluster.directory)
        follower = next(node for node in cluster.list_nodes() if node["name"] == follower["name"])
        cluster.run_command("wait-healthy", "--allow-write-outage")
        print(
            f"used_mib={get_metric(leader, 'rackfs_metadata_used_bytes') / 2**20:.0f} "
            f"follower_peak_mib={get_peak_mib(follower)}"
        )
        if not IS_CONTROL:
            os.kill(follower["pid"], signal.SIGSTOP)
        time.sleep(6)
        # Each backup forces a snapshot, after which the leader discards older log entries.
        for round_index in range(2):
            for index in range(10):
                cluster.run_command(
                    "attributes", "/team/tree", "--set", "tag=" + str(index % 10) * 8000
                )
            cluster.run_command(
                "master-state",
                "backup",
                cluster.scratch_directory / "backup",
                "--config",
                leader["config_file"],
            )
        os.kill(follower["pid"], signal.SIGCONT)
        time.sleep(15)
        print(*cluster.find_log_lines("snapshot")[-8:], sep="\n")
        print(
            f"follower_peak_mib={get_peak_mib(follower)} leader_peak_mib={get_peak_mib(leader)} "
            f"memory_mib={2 * BUDGET_MIB}"
        )
        return int(get_peak_mib(follower) > 0.9 * 2 * BUDGET_MIB)


run_main(main)
