# A second restore reused the epoch, and with it access keys

**Found by** a model that tested the operator's procedures (`second_restore_reissues_key_ids.py`).

**How it showed.** One backup was restored twice, the second time without running chunkservers. A new team got the secret of a team of the
first restore.

**Cause.** The next epoch comes from the stamps of chunkservers, and ids from the epoch.

**Fix.** The acceptance waits for a chunkserver. From feature level 3 on, key ids, session ids and versions also contain the second of the
restore. A chunkserver that returns with the same epoch from an earlier restore freezes the cluster again.

**Rejected and wrong guesses.** Requiring a majority of the backup's chunkservers would lock out a cluster whose hardware has been replaced
since.

**Older levels.** Their key ids cannot contain the time. The leader instead issues a key only while a majority of the chunkservers has been
reconciled in this epoch. Two such majorities share a server, whose stamp freezes the second restore. The acceptance needs no majority, and a lost
server stops counting once it is removed. A plain `Unavailable` made the client report an unknown outcome, so the refusal has the reason
`kTooFewRacks`. `KeyAfterARestoreAtLevel2NeedsAMajorityOfTheChunkservers` fails without this.

**Test.** `RestoreDataTest.TwoRestoresWithOneEpochIssueDifferentKeys` failed before the fix.
`RestoreTest.AcceptanceWaitsForTheEpochThatChunkserversHaveSeen` and `ServerOfAnotherRestoreWithTheSameEpochFreezesAgain` cover the other
two rules.
