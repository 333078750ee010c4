# One slow or isolated server delayed every compaction job

**Found by** the model that wrote the replacement of a job's sources. It was a known issue of 0.4.0.

**How it showed.** Beside a server that its peers could not reach, the compaction of 100 small files took more than twice as long, and a job that wrote to that server failed.

**Cause.** Each job found a slow source for itself, by request timeouts, and nothing kept the server from being a destination.

**Fix.** A late or failed request makes the leader [measure its links](../link-checks.md). The job then starts again without the slow server, which later jobs avoid.

**Test.** `SlowChainTest.CompactionLeavesTheDestination`, `SlowCopyTest.CompactionLeavesTheSource` and `CompactionDelayTest.IsolatedServerDoesNotDoubleTheTime`.
