"""One slow link keeps most chunks of the cluster without parity, although each of them has two
other replicas.

Promises: I11 (a link far below its rate is left), PA5 (sealed chunks are encoded after
`parity.interval`).

Trigger: one of ten servers sends 2 Mbit/s while 36 chunks of 8 MiB wait for parity. `control` has
no slow link.

Cause: EncodingJob::ChooseLayout() (encoding_job.cc) gives each member one source: the replica with
the fewest streams, or a random one in a retry. Neither the job nor its successor remembers a source
that was slow or timed out, and that server is also selected for parity. A range that fails four
times discards the whole stripe.
"""

import time

from followup_harness import (
    IS_CONTROL,
    MIB,
    limit_reply_rate,
    log_message,
    poll_until,
    run_scenario,
    start_cluster,
)


def count_unprotected_chunks():
    with start_cluster(5, 2, chunk_size="8MiB", parity__interval="2s") as cluster:
        cluster.run_command("background", "--set", "rebalance=0%")
        cluster.write_files("/data", 3, 12 * 8 * MIB)
        if not IS_CONTROL:
            limit_reply_rate(
                max(cluster.list_nodes(), key=lambda node: len(cluster.list_replica_files(node))),
                "2mbit",
            )
        cluster.run_command("background", "--set", "rebalance=100%")
        start_time = time.monotonic()
        time.sleep(3)
        poll_until(lambda: cluster.get_status()["parity"]["chunks_without_parity"] == 0, 87)
        status = cluster.get_status()
        log_message(
            f"after {time.monotonic() - start_time:.0f} s:"
            f" faults={status['faults']} parity={status['parity']}"
        )
        return status["parity"]["chunks_without_parity"]


run_scenario(count_unprotected_chunks, "chunks without parity")
