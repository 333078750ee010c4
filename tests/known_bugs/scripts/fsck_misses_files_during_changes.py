"""Concurrent changes make `fsck` succeed despite lost data, or end it without a report.

All replicas of /video/lost are deleted, and the masters know it. During `fsck /`, a client changes
the namespace once. The check is paused with SIGSTOP for that change, which stands for the hours
that it takes on a large tree.

    rename   (default) moves the lost file to a directory that has been checked: exit status 0
    remove   removes an unrelated, empty directory: fsck ends without naming the lost file
    control  changes nothing
"""

import signal
import subprocess
import sys
import time

from deployment import IS_CONTROL, KIB, HarnessError, generate_bytes, run_reproduction, wait_until


def create_lost_files(cluster, paths):
    for path in paths:
        cluster.write_file(path, generate_bytes(path, 10 * KIB))
        [extent] = cluster.get_report("locate", path)
        wait_until(lambda: len(cluster.list_replica_files(extent["chunk_id"] + "*.sealed")) == 3)
        for replica_path in cluster.list_replica_files(extent["chunk_id"]):
            replica_path.unlink()
    if cluster.try_command("fsck", "--deep").returncode == 0:
        raise HarnessError("fsck --deep does not find the deleted replicas")
    wait_until(lambda: cluster.get_report("status")["chunks"]["unavailable"] == len(paths))


def check_promise(cluster):
    cluster.start_cluster(4)
    cluster.run_command("mkdir", "/archive")
    cluster.run_command("mkdir", "/temporary")
    for level in range(12):
        cluster.run_command("mkdir", "-p", f"/bulk/{level}/leaf")
        cluster.run_command("snapshot", "/bulk", "/copy")
        cluster.run_command("mv", "/copy", f"/bulk/{level}/copy")
    create_lost_files(cluster, ["/video/lost"])
    start_time = time.monotonic()
    cluster.try_command("fsck")
    duration = time.monotonic() - start_time

    fsck = cluster.start_client("fsck", stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    time.sleep(duration / 3)
    fsck.send_signal(signal.SIGSTOP)
    if "remove" in sys.argv:
        cluster.run_command("rm", "-r", "/temporary")
    elif not IS_CONTROL:
        cluster.run_command("mv", "/video/lost", "/archive/lost")
    fsck.send_signal(signal.SIGCONT)
    output = fsck.communicate()[0].decode()
    print(f"undisturbed_seconds={duration:.1f} exit_status={fsck.returncode}\n{output}")
    if fsck.returncode == 0:
        return "fsck succeeded although a file had no good replica throughout"
    if "remove" in sys.argv and "LOST" not in output:
        return "the removal of an unrelated directory ended fsck before it named the lost file"
    return None


run_reproduction(check_promise)
