# An idle master with a failed disk counts as healthy

**Found by** a model that tested the operator's tools. With three masters and no commits, a follower's file system was shut down. 30 s later, `wait-healthy`
succeeded, and stopping another master ended the service.

**Cause.** A master learns of a failure only from its I/O, and an idle one touches its disk once in `paxos.verification_interval`.

**Fix.** A master that has written no log record for five election timeouts writes and syncs a probe file. If that fails or stalls, it writes a log record, whose
result decides as before. A probe that finds the disk full causes none.

**Rejected.** Empty log records as probes: they would use up the reserve of a full disk and cause snapshots.

**Cost.** One synced write of 4 KiB every 2.5 s on an idle master. A failure shows within 5 s, and a stall within 10 s.

**Tests.** `MemberGroupTest.IdleFollowerIsNotUpToDateWhileItsDiskFails`, `IdleLeaderWithAFailedDiskStepsDown` and `test_idle_master_reports_its_failed_disk` failed
before the fix. The expected failure of that name could never pass, because it looked for the master in `faults`, which lists only chunkservers. It now checks `masters`
and `wait-healthy`.
