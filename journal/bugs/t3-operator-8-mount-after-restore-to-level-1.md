# A running mount failed after a backup of level 1 was restored

**Found by** a model that tested the operator's tools (`mount_fails_after_restore_to_level_1.py`).

**How it showed.** Every path gave `EINVAL` after the restore of a backup from before the level had been raised.

**Cause.** A mount chooses between the requests of level 1 and level 2 when it starts, and a restore can lower the level.

**Resolution.** Only the manual changed: the restore procedure says to raise the level again or to start the mounts again, as the upgrade does in the
other direction. The calls fail and change nothing. No change of the code was tried, and the script still fails.
