# A disk whose every operation took 30 s was never replaced

**Found by** a model that tested the core of 0.2.0 (`stalling_disk_is_never_replaced.py`).

**How it showed.** No read of the disk met its deadline, yet nothing was copied in 145 s, with a failure timeout of 60 s.

**Cause.** The disk counted as healthy for a few seconds after each completed operation, and the leader drained a disk only after an unbroken
period of failure.

**Fix.** The leader keeps a balance of failing time minus working time for each disk, and drains it above the failure timeout.

**Regression of the first version.** With three racks, writes stayed refused for that margin after the disk had recovered. A model that tested the
fix found that (`recovered_disk_refuses_writes.py`; now `RecoveredDiskOfTheThirdRackIsWritableAtOnce`). A disk that works at the moment is now
drained only if three other racks are writable.

**Cost.** The drain of a disk that has recovered ends up to a quarter of that timeout later.

**Remains.** The balance is in the leader's memory, so a failover restarts it.

**Test.** `DiskHealthTest.DiskThatIsHealthyOnlyBetweenStallsIsReplaced`. Its first version gave the simulated disk a latency of 30 s, and passed
without the fix, so it now alternates stalls with short recoveries.
