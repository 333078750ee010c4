"""The survivors of an undecodable cold stripe get standard parity, which nothing ever decodes.

Promises: PA2 (an encoded chunk is rebuilt after the loss of all three replicas), CO19.

Trigger: seven disks of a cold stripe are replaced, which loses one file. The other nine get three
copies and a standard stripe. Then the three disks of one of those are replaced. `control` purges
the lost file in between.

Cause: the cold stripe stays while a lost member is referenced, and FindDecodingStripe
(master/control/repair/stripe_outages.h:18) always prefers it to the standard stripe.
"""

import time

from known_harness import IS_CONTROL, log_message, run_reproduction  # noqa: E402


def check_survivors(deployment):
    def replace_disks(hosts):
        for host in hosts:
            deployment.destroy_server(host)
        for host in hosts:
            deployment.start_node(host)

    deployment.start_cluster(5, 4, gc__deletion_delay="1s", parity__interval="2s")
    contents = deployment.write_files("/data", 10)
    deployment.run_command("storage-class", "/data", "cold")
    deployment.wait_for_single_copies(contents)
    time.sleep(5)
    chunk_ids = {path: deployment.list_chunk_ids(path)[0] for path in contents}
    lost_path, kept_path, *other_paths = contents
    intact_ids = {chunk_ids[path] for path in [kept_path, *other_paths]}
    hosts = {
        host
        for chunk_id, holders in deployment.list_holders().items()
        if chunk_id not in intact_ids
        for host in holders
    }
    assert len(hosts) == 7, hosts
    replace_disks(hosts)
    time.sleep(15)
    if IS_CONTROL:
        deployment.run_command("rm", "--purge", lost_path)
        deployment.wait_until_healthy("--encoded")
    time.sleep(10)
    log_message(f"parity={deployment.get_status()['parity']}")
    replace_disks(deployment.list_holders()[chunk_ids[kept_path]])
    time.sleep(15)
    deployment.log_status()
    lost_paths = deployment.list_unreadable_files({kept_path: contents[kept_path]}, timeout="10s")
    return lost_paths and "three disks destroyed a file that has a standard stripe"


run_reproduction(check_survivors)
