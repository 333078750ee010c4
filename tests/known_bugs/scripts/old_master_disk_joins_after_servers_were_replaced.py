#!/usr/bin/env python3
"""A master disk from before a restore stays out if half of the servers that it knows are gone.

The loss of one rack then stops the service. `control` keeps the two drained servers running.
"""

import shutil
import signal
import time

from deployment import IS_CONTROL, run_reproduction, wait_until


def check_promise(deployment):
    deployment.start_cluster(4, master_count=4)
    deployment.write_file("/file", b"content")
    [path] = deployment.get_directories("master4")
    deployment.stop_node("master4", signal.SIGKILL)
    shutil.copytree(path, deployment.directory / "old")
    deployment.start_node("master4")

    backup_path = deployment.directory / "backup"
    wait_until(lambda: deployment.create_backup(backup_path).returncode == 0)
    deployment.restore_masters(backup_path)
    wait_until(lambda: deployment.try_command("accept-restore").returncode == 0)
    deployment.racks += [5, 6, 7]
    deployment.apply_topology()
    wait_until(lambda: b"7 live" in deployment.run_command("status"))
    for host in map(deployment.get_host, (1, 2)):
        deployment.run_command("drain", host)
        if not IS_CONTROL:
            deployment.stop_node(host)

    deployment.stop_node("master4")
    deployment.mount_empty_disk(path)
    shutil.copytree(deployment.directory / "old", path, dirs_exist_ok=True)
    deployment.start_node("master4")
    wait_until((path / "superseded-0").exists, 25, is_required=False)
    time.sleep(3)
    for name in "master3", deployment.get_host(3):
        deployment.stop_node(name, signal.SIGKILL)
    if deployment.is_file_intact("/file", b"content", timeout="20s"):
        return None
    return "no service for 20 s with one old disk and one lost rack"


run_reproduction(check_promise)
