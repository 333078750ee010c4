# Frequent failovers freed no space

**Found by** a model that read the code, as a lead.

**How it showed.** With a failover every 19 s and a `gc.deletion_delay` of a minute, the replicas of a purged file stayed on the disks.

**Cause.** Only the leader measured the age of log entries, from the start of its term.

**Fix.** Every master samples its applied index from the start of its process, and a new leader examines the pending deletions after 2 s.

**Rejected.** A logged time would also outlast restarts, but a jump of the clocks could then shorten the delay.

**Restarts (N63).** In 0.4.0, a master that had run for less than the delay deleted nothing as leader, so restarts of each master in turn freed no space. Confirmed masters now exchange their samples as ages, dated by their arrival, which can only lengthen the delay.
A master adopts no index that it has not applied, because a rollback could reuse it. `HistoryConfirmationTest.RestartsOfSingleMastersNeitherPostponeNorShortenADeletion` shows it, and the original script passes.

**Test.** `ControlTest.FailoversNeitherRestartNorShortenTheDeletionDelay` failed before the fix.
