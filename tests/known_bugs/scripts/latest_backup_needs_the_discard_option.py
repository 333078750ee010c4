"""`accept-restore` must accept the latest backup without --discard-later-backup.

Default: the latest backup was taken while the cluster was frozen, which was then accepted.
With `diverged`: the latest backup has a lower log index than an older one that was tried meanwhile.
The control takes the latest backup after the acceptance, and tries no older one.
"""

import shutil
import sys
import time

from limits_harness import IS_CONTROL, run_scenario, start_cluster

IS_DIVERGED = "diverged" in sys.argv[1:]


def take_backup(cluster, name):
    cluster.run_command(
        "master-state",
        "backup",
        cluster.directory / name,
        "--config",
        cluster.directory / "master0.toml",
    )


def restore_backup(cluster, name):
    cluster.kill_nodes(cluster.masters)
    for master in cluster.masters:
        for path in (cluster.directory / master).iterdir():
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()
    time.sleep(1.1)
    cluster.run_command(
        "master-state",
        "restore",
        cluster.directory / name,
        "--config",
        cluster.directory / "master0.toml",
    )
    for master in cluster.masters[1:]:
        cluster.run_command("format", "--config", cluster.directory / f"{master}.toml")
    cluster.start_nodes(cluster.masters)
    cluster.wait_for_servers()
    time.sleep(3)


def measure_scenario():
    with start_cluster(5, 1) as cluster:
        take_backup(cluster, "first")
        if IS_DIVERGED:
            for index in range(40):
                cluster.run_command("put", "-", f"/file{index}", stdin=b"x")
            take_backup(cluster, "second")
        restore_backup(cluster, "first")
        is_taken_while_frozen = not IS_CONTROL and not IS_DIVERGED
        if is_taken_while_frozen:
            take_backup(cluster, "latest")
        cluster.run_command("accept-restore", "--discard-later-backup")
        if not is_taken_while_frozen:
            take_backup(cluster, "latest")
        if IS_DIVERGED and not IS_CONTROL:
            restore_backup(cluster, "second")
            cluster.run_command("accept-restore", "--discard-later-backup")
        restore_backup(cluster, "latest")
        result = cluster.try_command("accept-restore", "--timeout=20s")
        if result.returncode != 0 and b"--discard-later-backup" not in result.stderr:
            raise RuntimeError(result.stderr)
        return result.returncode != 0, f"exit_status={result.returncode} {result.stderr.decode()}"


run_scenario(measure_scenario)
