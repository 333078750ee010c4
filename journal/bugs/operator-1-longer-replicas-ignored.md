# After a restore, longer and unsealed replicas were ignored

**Found by** a model that tested the operator's procedures (`restore_loses_chunk_that_grew_and_moved.py`,
`unsealed_replica_is_ignored_after_restore.py`).

**How it showed.** An unchanged file was reported lost although three live disks held its chunk.

**Cause.** The inventory adopted an unlisted replica of an earlier epoch only at exactly the committed length.

**Fix.** It adopts every replica of an existing chunk. Such a replica is listed as damaged until repair has checked it.

**Rejected and wrong guesses.** The first test passed without the fix, because repair found the replicas by choosing their disks. It now
pauses repair.

**Test.** `RestoreDataTest.ReplicasThatGrewAndMovedAreFoundAgain` failed before the fix.
