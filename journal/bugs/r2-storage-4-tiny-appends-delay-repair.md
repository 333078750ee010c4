# Copies of tiny appends expired and started again

**Found by** a model that tested the [fix of the disk's cap](K18-repair-exceeds-disk-cap.md), which caused it (`tiny_appends_delay_repair.py`).

**How it showed.** 24 chunks of 3,000 appends of 100 bytes, on disks of 15 MB/s, took 132 s to repair, and none was complete after 45 s. The bound for their
sectors on one disk is 108 s. Before that fix they took 7 s, far above the cap.

**Cause.** A source pays for sectors, but the leader sized a task and its timeout by payload. The chunks of a task also took turns, so none was complete at its timeout.

**First fix.** At most three ranges of a job continue after a short reply, so its chunks complete in order. That took 116 s, and attempts still expired. It
remains for the jobs of a 0.2.0 leader.

**Second fix.** A task names the file size that it expects for each chunk, at first the length. A source refuses a file that is more than 1/8 and 64 KiB larger, and
reports its size. The leader queues the chunk again with that size, without a backoff or a failure, so task sizes, timeouts and backlogs count sectors.

| Step | Script |
|---|---|
| The destination paces its fetches by their share of the file | Over 156 s, because a single fetch nearly filled the one-second window |
| Its fetches shrink, and the source's read-ahead grows, by the same ratio | 91 s, one copy at a time |
| A copy that is mostly padding reserves no rate on the destination's disk | 39 s, including the dead timeout of 4 s |

Each figure is one run on a loaded machine. The three sources need 26 s for these sectors at 25%, so the 7 s cannot return under the cap.

**Failed attempts.** Not counting the timeout of a task that has completed a chunk took 133 s, because the timeout then never doubles. A longer timeout alone
let the fetches expire in the queue of the source. Larger read-ahead for every request slowed the jobs that name no sizes.

**A regression of the second fix,** which I found by reading it again: after a restore, the bytes of a replica beyond its committed length counted as padding, and a repair in place
that copied them was paced far too slowly to end. See `ExpectedFileSizeTest`.

**Cost.** Such a chunk needs one more logged task, again after a failover. A file of under four times its length still reserves its whole rate on the destination. Leader, source and destination must all run 0.3.0.

**Tests.** `PacingTest.ChunksOfTinyAppendsCompleteInTurn` for the first fix, and `TinyAppendRepairTest` for the second. It replaces an expected failure with the same assertion.
