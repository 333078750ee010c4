"""With a 0.1.0 leader, `status` calls the data readable while no chunkserver runs.

With the argument `control`, the masters run the current release. Needs RACKFS_RELEASED_BINARY.
"""

import time

from deployment import BINARY, IS_CONTROL, RELEASED_BINARY, run_reproduction, wait_until


def check_promise(cluster):
    cluster.binary = BINARY if IS_CONTROL else RELEASED_BINARY
    cluster.start_cluster(4)
    cluster.write_file("/file", b"content")
    cluster.binary = BINARY
    for rack in cluster.racks:
        cluster.stop_node(cluster.get_host(rack))
    wait_until(lambda: cluster.get_report("status")["chunkservers"]["live"] == 0)
    time.sleep(1)
    safety = cluster.get_report("status")["safety"]
    if safety["is_all_data_readable"] or safety["tolerated_rack_failures"] > 0:
        return f"{safety} {cluster.run_command('status').decode().splitlines()[0]}"
    return None


run_reproduction(check_promise)
