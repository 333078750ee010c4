# A master that was far behind counted as up to date

**Found by** models that tested the operator's procedures and the masters (`wait_healthy_accepts_lagging_master.py`,
`lagging_master_counts_as_healthy.py`, `status_counts_master_with_full_disk.py`).

**How it showed.** `wait-healthy` returned while a follower fetched a snapshot, and stopping the next master refused mutations for 36 s. A
follower with a full disk counted in about 1% of the samples.

**Cause.** The status reported the recovery of a boot, which never ends, and a failing follower still answers heartbeats.

**Fix.** A master is up to date only if it has stored and applied what was chosen two election timeouts ago, and its disk works. The status,
the metrics and the choice of a successor use that.

**Test.** `MemberGroupTest.FollowerThatFetchesASnapshotIsNotUpToDate` and `FollowerWithAFullDiskIsNeverUpToDate`.
