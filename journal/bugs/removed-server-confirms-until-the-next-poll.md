# A removed server confirmed a rolled-back master until the next poll

**Found by** a model that tested the restore fixes.

**How it showed.** Masters with old disks heard only a removed chunkserver. After 4 of 24 starts, `ls /` succeeded without an acknowledged file.

**Cause.** [The earlier fix](r7-restore-3-removed-server-confirms-masters.md) withdrew the confirmation in a poll, every 50 ms. A query that waited
for its read index was answered as soon as the follower had applied the removal, before that poll.

**Fix.** Each request checks whether the confirming server has been removed.

**Cost.** After the removal of the server that confirmed a master, that master gives a retryable refusal for up to 50 ms, until it has chosen another.

**Test.** `ApplyingARemovalWithdrawsTheConfirmationOfThatServerImmediately` failed before the fix.
