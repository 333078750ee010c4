# A hold that ended during a freeze leaked its chunk

**Found by** a model that tested the fixes of restore and recovery.

**How it showed.** A master was down during a compaction, and the group was then recovered from the leader. After the acceptance and a new backup,
the replicas of the compacted chunk stayed on their disks, without a pending deletion.

**Cause.** The new masters caught up during the freeze, which ended the hold for the lost master. The acceptance cancels the deletions of the freeze,
because they can belong to uploads that the lost history has published. A hold for a backup could end in the same way.

**Fix.** At level 3, a frozen cluster releases no hold. After the acceptance, the deletion waits for a new backup like any other.

**Cost.** Held chunks stay in the chunk table until the acceptance.

**Test.** `test_recovery_frees_the_chunks_held_for_a_lost_master` failed before the fix.
