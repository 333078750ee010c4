"""A restored cluster reports replicas as good that are on no disk.

A file is purged after the backup, and its replicas are deleted. `master-state restore` tells the
operator to check the files before `accept-restore`. `fsck` and `checksum` then exit 0.

With the argument `control`, the check follows `accept-restore`.
"""

import time

from deployment import IS_CONTROL, MIB, HarnessError, generate_bytes, run_reproduction, wait_until


def check_promise(cluster):
    cluster.start_cluster(4, gc__deletion_delay="500ms")
    content = generate_bytes(1, MIB)
    cluster.write_file("/file", content)
    backup_path = cluster.directory / "masters.backup"
    cluster.create_backup(backup_path).check_returncode()
    cluster.run_command("rm", "--purge", "/file")
    wait_until(lambda: not cluster.list_replica_files())
    cluster.restore_masters(backup_path=backup_path)
    if IS_CONTROL:
        cluster.run_command("accept-restore")
    time.sleep(5)

    fsck = cluster.try_command("fsck", "--timeout=5s")
    checksum = cluster.try_command("checksum", "/file", "--timeout=5s")
    if cluster.is_file_intact("/file", content):
        raise HarnessError("path=/file is still readable")
    if fsck.returncode == 0:
        return f"{fsck.stdout.decode().strip()}; checksum exit_status={checksum.returncode}"
    return None


run_reproduction(check_promise)
