"""A failed disk stops counting as a fault when another old disk is mounted at its path.

A host loses its first disk. At the next boot the device names shift, so the second disk is mounted
at the first path, and the second path is an empty directory. No disk has been added.

With the argument `control`, the second disk keeps its path.
"""

import subprocess
import time

from deployment import IS_CONTROL, run_reproduction


def check_promise(cluster):
    cluster.disk_count = 2
    cluster.start_cluster(4)
    host = cluster.get_host(1)
    first_path, second_path = cluster.get_directories(host)
    cluster.stop_node(host)
    subprocess.run(["umount", first_path], check=True)
    if not IS_CONTROL:
        subprocess.run(["mount", "--move", second_path, first_path], check=True)
    cluster.start_node(host)
    time.sleep(3)
    cluster.wait_until_healthy()
    status = cluster.get_report("status")
    if status["faulty_disks"] == 0:
        return f"the server has 1 of 2 disks, but faulty_disks=0 faults={status['faults']}"
    return None


run_reproduction(check_promise)
