# One unavailable or locked file stopped the copies of all others

**Found by** a model that tested `sync`. With one file on three dead servers, `sync` copied 127 of 900 readable files, `get -r` 79, and `checksum --check` did not name a missing one. A locked file in a renamed directory stopped a mirror until the lock ended.

**Cause.** `ParallelJobs` took every retryable error for an outage of the cluster. `MirrorExecutor` returned after any failure of a directory.

**Fix.** The error of a file whose servers the masters have declared dead is marked, and counts for that file alone. The executor skips only the subtree of a failed directory.

**Limit.** Until that declaration, the read times out, which still stops the command. Continuing would cost a timeout for each file of a cluster that is down.

**Tests.** `ParallelJobsTest.FileOnDeadServersDoesNotStopOthers`, `test_renames_of_a_failed_run_are_no_conflict`.
