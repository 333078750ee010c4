"""A loop of `put` and `rm --purge` must not occupy more than the team's limit.

The limit is twice the quota plus quota.overhead_allowance. Replicas that wait for
gc.deletion_delay count against nothing. With `control`, the files go to the trash, which counts.
Needs 4 GB of disk.
"""

import os

from master_harness import IS_CONTROL, run_main, start_cluster

QUOTA_MIB = 64
ALLOWANCE_MIB = 1024


def main():
    with start_cluster(
        settings={"quota.overhead_allowance": f"{ALLOWANCE_MIB}MiB", "chunk.size": "16MiB"}
    ) as cluster:
        team = cluster.add_team("a", "--bytes", f"{QUOTA_MIB}MiB")
        content = os.urandom(QUOTA_MIB << 20)
        for _ in range(20):
            if (
                cluster.try_command(
                    "put", "-", "/a/file", stdin=content, config_file=team
                ).returncode
                != 0
            ):
                break
            cluster.run_command(
                "rm", *([] if IS_CONTROL else ["--purge"]), "/a/file", config_file=team
            )
        stored_mib = (
            sum(
                os.stat(os.path.join(directory, name)).st_blocks * 512
                for node in cluster.list_nodes("chunkserver")
                for directory, _, names in os.walk(node["data_directory"])
                for name in names
            )
            // 3
            >> 20
        )
        limit_mib = 2 * QUOTA_MIB + ALLOWANCE_MIB
        print(cluster.run_command("team", "list", "a").decode().strip())
        print(f"stored={stored_mib} MiB for each replica; limit={limit_mib} MiB")
        return int(stored_mib > 1.05 * limit_mib)


if __name__ == "__main__":
    run_main(main)
