# An idle master with a failed disk counts as healthy

**Found by** a model that tested the operator's tools. With three masters and no commits, a follower's file system was shut down. 30 s later, `wait-healthy`
succeeded, and stopping another master ended the service.

**Cause.** A master learns of a failure only from its I/O, and an idle one touches its disk once in `paxos.verification_interval`.

**Status.** Open; no fix was tried. An idle master could sync a probe every few seconds, as chunkservers do, or `wait-healthy` could cause a commit.

**Test.** `test_idle_master_reports_its_failed_disk` is an expected failure.
