"""A purge of files that became cold removes the parity of other files in the latest backup.

Promises: PA3, PA21, and the claim that no purge lowers the failures that a backup survives.

Trigger: after a backup, ten of the files of a standard stripe become cold, and are then
purged. The masters and the three servers of an unchanged file are lost, and the backup is restored.
`control` purges the same files without the change of class, and `keep` omits the purge.

Cause: the replacement of the standard stripe holds only its parity and vacant members
(HoldStripeForBackup), and VacateStripeMember drops the later cold stripe without any hold.
"""

import sys
import time

from known_harness import IS_CONTROL, MIB, log_message, run_reproduction, wait_until  # noqa: E402


def check_backup(deployment):
    def wait_for_encoding():
        time.sleep(8)
        deployment.wait_until_healthy("--encoded")
        log_message(f"stored_chunk_count={len(deployment.list_holders())}")

    deployment.start_cluster(5, 4, gc__deletion_delay="1s", parity__interval="2s")
    contents = deployment.write_files("/data", 32)
    wait_for_encoding()
    backup_path = deployment.directory / "backup"
    deployment.create_backup(backup_path)
    deployment.run_command("mkdir", "/archive")
    for path in list(contents)[1::3][:10]:
        deployment.run_command("mv", path, "/archive")
    if not IS_CONTROL:
        deployment.run_command("storage-class", "/archive", "cold")
        # The copies are not reduced before the next backup.
        wait_until(lambda: deployment.get_status()["cold"]["bytes_to_reduce"] == 10 * MIB)
        wait_until(lambda: deployment.get_status()["parity"]["bytes_with_parity"] == 22 * MIB)
        time.sleep(10)
    if "keep" not in sys.argv:
        deployment.run_command("rm", "-r", "--purge", "/archive")
        wait_for_encoding()
    kept_path = "/data/15"
    [chunk_id] = deployment.list_chunk_ids(kept_path)
    for name in deployment.masters:
        deployment.stop_node(name)
    for host in deployment.list_holders()[chunk_id]:
        deployment.destroy_server(host)
        deployment.start_node(host)
    deployment.restore_masters(backup_path)
    time.sleep(5)
    deployment.show_command("accept-restore")
    deployment.try_command("wait-healthy", "--for=3s", "--timeout=15s")
    deployment.log_status()
    lost_paths = deployment.list_unreadable_files({kept_path: contents[kept_path]}, timeout="10s")
    return lost_paths and "three servers destroyed an unchanged, encoded file of the latest backup"


run_reproduction(check_backup)
