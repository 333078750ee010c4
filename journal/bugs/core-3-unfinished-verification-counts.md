# A replica whose verification never finished was reported as verified

**Found by** a model that tested the core of 0.2.0 (`slow_disk_is_reported_as_scrubbed.py`).

**How it showed.** On a disk that had slowed to 1.5 MB/s, a bit flip was not found in three scrub periods, while `status` said that all
data had been verified within about one.

**Cause.** A verification times out after three times its nominal duration, and each retry had the same timeout and started at offset 0. The
cursor passed the replica, and the reported age looked only at the cursor.

**Fix.** The scrubber remembers such a replica with the start of the previous pass, which the reported age includes. Each timeout halves the
rate of the next attempt, and so doubles its time.

**First attempt.** Every failure halved the rate. The original script still failed: its disk was also unhealthy at times, and I suspected that quick
refusals had lowered the rate by a factor of 1,000. `SlowScrubTest.RefusalsDoNotSlowTheNextAttempt` confirmed that they can.

**Rejected.** Marking the replica as damaged after some timeouts: a disk that is only busy would then start repairs.

**Second fix.** A failover forgot these replicas until the next pass, and a file's `verified_since` did not include them. From feature level 3, the command that advances the cursor logs them, and both use that list.
`scrub_deadline_test.cc` checks both after a restart of the master.

**Tests.** The other two cases of `SlowScrubTest` failed before the fix. Three earlier versions did not discriminate: with a 1 MiB chunk or a much slower
disk the whole request timed out, so the cursor never moved, and a descriptor limit did not stop the verification.
