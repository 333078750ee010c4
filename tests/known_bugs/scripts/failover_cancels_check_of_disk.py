"""A bad replica triggers a check of its whole disk, also across a failover.

Two replicas of one disk have a bit flip. `fsck --deep` of a small file finds the first, and the
leader restarts 3 s later. The check takes about 30 s. With `control`, a follower restarts instead.
"""

import time

from storage_harness import (
    IS_CONTROL,
    MIB,
    flip_bit,
    generate_bytes,
    poll_until,
    run_scenario,
    start_cluster,
    wait_until,
)

TIMEOUT_SECONDS = 90


def check_disk_verification():
    with start_cluster(settings={"disk.bandwidth": "20MB/s"}) as cluster:
        damaged_files = []
        for path, size in [("/small", MIB), ("/large", 60 * MIB)]:
            cluster.run_command("put", "-", path, stdin=generate_bytes(size, size))
            chunk_id = max(extent["chunk_id"] for extent in cluster.get_report("locate", path))
            damaged_files.append(cluster.wait_for_sealed_files(chunk_id)["chunkserver1"])
            flip_bit(damaged_files[-1], 100_000)
        damaged_file, damaged_bytes = damaged_files[-1], damaged_files[-1].read_bytes()
        cluster.try_command("fsck", "/small", "--deep")
        wait_until(
            lambda: cluster.get_report("status")["scrub"]["damaged_replicas_found"],
            20,
            "the first damage report",
        )
        start_time = time.monotonic()
        time.sleep(3)
        leader = cluster.get_report("status")["leader"]
        name = next(
            node["name"]
            for node in cluster.list_nodes("master")
            if (node["name"] == leader) != IS_CONTROL
        )
        cluster.kill_node(name)
        cluster.start_node(name)
        is_repaired = poll_until(
            lambda: not damaged_file.exists() or damaged_file.read_bytes() != damaged_bytes,
            TIMEOUT_SECONDS,
            1,
        )
        return (
            not is_repaired,
            (
                f"second replica is_repaired={bool(is_repaired)} after"
                f" {time.monotonic() - start_time:.0f} s"
            ),
        )


run_scenario(check_disk_verification)
