# Replicas waited longer than the scrub period, and `status` reported less

**Found by** a model that tested the storage layer (`scrub_exceeds_period.py`, `scrub_pass_overruns_on_mixed_chunk_sizes.py`).

**How it showed.** After a purge, or after the check of a disk with a bad replica, a bit flip was found after up to 1.45 periods, while
`status` reported at most 0.95.

**Cause.** A replica's turn was its rank in the inventory, as a fraction of the pass. A purge changed the rank, and a check visited
replicas early, so the next visit came more than a period later. The age was interpolated on the assumption of an even pass. Counting
replicas also crowded the large chunks into one part of the pass.

**Fix.** The schedule counts bytes, plus 1 MiB for each replica. The leader keeps the time of the last verification for up to 64 ranges of
each disk, and logs them with the cursor at feature level 3. A replica is due when its range is 85% of the period old, and the reported
age is that of the oldest range. A pass that is ahead of its schedule continues at its normal rate. By reasoning, it would otherwise
repeat the burst of one check in every later pass.

**Rejected, by reasoning.** A time for each replica would add 12 bytes to a chunk record of 32, and a log entry for each batch.

**A related find.** A model that tested the core found that `stat`, and `status` after a failover, counted a replica whose verification
kept timing out (`stat_reports_unverified_replica_as_scrubbed.py`). Only the leader's memory listed it. That list is now logged too.

**Cost.** By calculation, up to 1 KiB for each disk in the state and in each scrub command. Below level 3, a leader that has just started knows only the starts of two
passes, so it overstates the age and reads faster until it has caught up.

**A regression.** A model that tested this fix saw an age of 1.5 periods after a failover at level 2, with scrubbing on time
(`failover_reports_scrub_overdue.py`). The old interpolation would hide that, but it was the wrong answer above: a check may have visited any replica
at the start of the previous pass, and the log of level 2 cannot show otherwise. I first left it at that, but
only the *snapshot* lacks the times: every master applies each advance of the cursor, and the replicas of one advance were verified after the previous one. Each master now keeps the latest 192
advances of each disk in memory, at most 6 KiB, and a new leader starts from them. The script reports at most 30 s of 30 s. A master that has restarted from a snapshot during the
last pass, as in an upgrade, still overstates the age: those times exist nowhere, and a false warning is the lesser harm.

**Tests.** The cases in `scrub_deadline_test.cc`; that of level 2 fails without the advances. In single runs the scripts found the flip after 0.67 periods, and after 0.79 with the
purge. The pass over mixed chunks took 0.90 periods.
