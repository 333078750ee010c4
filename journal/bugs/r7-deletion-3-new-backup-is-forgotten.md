# At level 2, a backup after a restore with a future epoch is forgotten (open)

**Found by** a model that tested the deletion fixes. A new backup unblocked `drain`, but `remove-server` was refused after a restart of the masters, or
once the clock passed the epoch.

**Cause.** Level 2 logs no time of an acceptance. Each master [estimates it in memory](r7-restore-1-future-epoch-below-level-3.md), and both events move
the estimate past the new backup.

**No fix was tried.**

**Test.** The expected failure `backup_at_level_2_unblocks_removal_after_a_master_restart`.
