# `accept-restore` succeeded without effect

**Found by** a model that tested [the fix for new servers](new-server-confirms-rolled-back-masters.md).

**How it showed.** After the loss of all chunkserver disks and a restart of the masters, the command exited with 0 before any new chunkserver ran.
The masters still refused clients after those had started.

**Cause.** The acceptance needs a chunkserver's report, but only a frozen leader refused without one.

**Fix.** An unconfirmed leader gives the same retryable refusal, which says to start the chunkservers. It has no cost.

**Test.** `UnconfirmedMastersRefuseAnAcceptanceUntilAServerReports` failed before the fix.
