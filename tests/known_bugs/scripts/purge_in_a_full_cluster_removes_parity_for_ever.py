"""In a full cluster, the purge of one file removes the parity of others, and it does not return.

Promises: PA3, PA12, and the claim that no purge or lack of space lowers the protection of files.

Trigger: writes are refused for lack of space, and one of 32 encoded files is purged. 40 s later,
the three servers of an unchanged file are lost. `control` leaves five chunks of writable space.

Cause: StripeReclaimer::FreeSpace removes the stripe, which frees one chunk on most disks. The
encoder needs room for both parity members on one disk, beside half of its reserve.
"""

import time

from known_harness import IS_CONTROL, log_message, run_reproduction  # noqa: E402


def check_purge(deployment):
    deployment.disk_size = "128m"
    deployment.start_cluster(
        5, 3, gc__deletion_delay="1s", parity__interval="2s", chunkserver__disk_reserve="1MiB"
    )
    contents = deployment.write_files("/data", 32)
    deployment.wait_until_healthy("--encoded")
    time.sleep(8)
    deployment.wait_until_healthy("--encoded")
    for host in deployment.hosts:
        # A disk accepts chunks while it has twice its reserve.
        deployment.fill_disk(host, 1 - (3 if IS_CONTROL else 1.3) / 128)
    time.sleep(3)
    deployment.run_command("rm", "--purge", "/data/0")
    del contents["/data/0"]
    time.sleep(40)
    status = deployment.get_status()
    log_message(f"available_file_bytes={status['available_file_bytes']} parity={status['parity']}")
    paths = [
        path for path in contents if deployment.get_report("fsck", path)["bytes_without_parity"]
    ]
    path = (paths or list(contents))[0]
    for host in deployment.list_holders()[deployment.list_chunk_ids(path)[0]]:
        deployment.destroy_server(host)
        deployment.start_node(host)
    deployment.try_command("wait-healthy", "--for=3s", "--timeout=15s")
    lost_paths = deployment.list_unreadable_files({path: contents[path]}, timeout="10s")
    return lost_paths and f"{len(paths)} files lost their parity, and three servers destroyed one"


run_reproduction(check_purge)
