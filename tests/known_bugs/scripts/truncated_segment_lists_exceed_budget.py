"""One team must not make the masters' metadata exceed metadata.budget.

A team repeats `concat` of a file of 130,000 segments and `truncate` to 32,800 segments until it is
refused. Each list keeps the capacity of 2 MiB, and the team is charged 0.5 MiB. By default a team
may be charged a quarter of the memory, so it can occupy all of it. Afterwards a master is
restarted, to show that the replay of the log needs the same memory.

With `control`, the files are created at their final size.
"""

import time

from master_harness import (
    IS_CONTROL,
    HarnessError,
    get_metric,
    get_resident_mib,
    run_main,
    start_cluster,
    wait_until,
)

# The default for a master with 1 GiB of memory.
BUDGET_MIB = 512
SEGMENT_BYTES = 9


def main():
    with start_cluster(settings={"metadata.budget": f"{BUDGET_MIB}MiB"}) as cluster:
        masters = cluster.list_nodes()
        team = cluster.add_team("a", "--bytes", "1GiB", "--files", 1000)
        cluster.run_command("put", "-", "/a/byte", stdin=b"x", config_file=team)
        cluster.run_command("concat", *["/a/byte"] * SEGMENT_BYTES, "/a/1", config_file=team)
        cluster.run_command("concat", *["/a/1"] * 10_000, "/a/10000", config_file=team)
        cluster.run_command("concat", *["/a/10000"] * 13, "/a/source", config_file=team)
        if IS_CONTROL:
            cluster.run_command(
                "truncate", "/a/source", "--size", 32_700 * SEGMENT_BYTES, config_file=team
            )
        initial_mib = max(map(get_resident_mib, masters))
        for file_count in range(900):
            path = f"/a/file{file_count}"
            result = cluster.try_command("concat", "/a/source", path, config_file=team)
            if result.returncode == 0 and not IS_CONTROL:
                result = cluster.try_command(
                    "truncate", path, "--size", 32_800 * SEGMENT_BYTES, config_file=team
                )
            if result.returncode != 0:
                break
        print(f"after {file_count} files: {result.stderr.decode().strip()}")
        if b"budget" not in result.stderr:
            raise HarnessError("the team did not reach its metadata budget")
        # The allocator returns unused pages within 10 s.
        time.sleep(12)
        growth_mib = min(map(get_resident_mib, masters)) - initial_mib
        charged_bytes = get_metric(masters[0], "rackfs_metadata_used_bytes")
        cluster.kill_node(masters[0])
        cluster.start_master(masters[0])
        wait_until(
            lambda: (get_metric(masters[0], "rackfs_metadata_used_bytes") or 0)
            > 0.99 * charged_bytes,
            90,
            "end of the replay",
        )
        print(
            f"budget={BUDGET_MIB} MiB charged={charged_bytes / 2**20:.0f} MiB; every master grew by"
            f" {growth_mib} MiB, and a restarted one has {get_resident_mib(masters[0])} MiB"
        )
        return int(growth_mib > BUDGET_MIB)


if __name__ == "__main__":
    run_main(main)
