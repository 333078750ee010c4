"""While files of a stripe with three lost members exist, its other members get no new parity.

Trigger: the replica files of three encoded files are destroyed. `control` then purges those files.

Cause: a chunk is in one committed standard stripe, which stays in case the lost members return.
"""

from known_harness import IS_CONTROL, run_reproduction, wait_until  # noqa: E402


def check_survivors(deployment):
    deployment.start_cluster(5, 3, gc__deletion_delay="1s", parity__interval="2s")
    paths = list(deployment.write_files("/data", 8))
    deployment.wait_until_healthy("--encoded")
    wait_until(lambda: deployment.get_status()["parity"]["stripes"] == 1)
    lost_ids = [deployment.list_chunk_ids(path)[0] for path in paths[:3]]
    for host in deployment.hosts:
        deployment.stop_node(host)
    replica_files = deployment.list_replica_files()
    for chunk_id in lost_ids:
        for replica_file in replica_files[chunk_id]:
            replica_file.unlink()
    for host in deployment.hosts:
        deployment.start_node(host)

    def has_parity():
        return deployment.get_report("fsck", paths[-1])["bytes_without_parity"] == 0

    wait_until(lambda: deployment.get_status()["chunks"]["lost"] == len(lost_ids))
    for path in paths[:3] if IS_CONTROL else []:
        deployment.run_command("rm", "--purge", path)
    return not wait_until(has_parity, 20, is_required=False) and "an intact file has no parity"


run_reproduction(check_survivors)
