"""A cluster whose only team is the administrator must be able to create a team.

100,000 teams are created and removed first. With `control`, 1,000 are.
"""

import subprocess

from master_harness import IS_CONTROL, run_main, start_cluster


def main():
    with start_cluster() as cluster:
        status = subprocess.run(
            [
                cluster.compile_client("team_operations.cc"),
                "teams",
                "1000" if IS_CONTROL else "100000",
            ],
            env=cluster.get_environment(),
        ).returncode
        return status if status in (0, 1) else 2


if __name__ == "__main__":
    run_main(main)
