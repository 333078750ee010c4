# A backup of a frozen cluster hid a later backup below level 4

**Found by** a model that reproduced the documented limits (`level_3_gives_up_a_later_backup.py`).

**How it showed.** An older backup of level 3 was restored, and the daily backup ran during the freeze. `accept-restore` then gave up the later backup without asking for `--discard-later-backup`.

**Cause.** Only a freeze at level 4 records which backup preceded it. The migration does not help, because a restored state freezes first.

**Fix.** A cluster that froze below level 4 refuses backups until it is accepted. The file that was restored still holds the same state.

**Rejected.** Repeating the freeze command after the migration would record the value, but could freeze a cluster again whose acceptance is in flight.

**Test.** `test_backup_of_a_migrated_frozen_state_hides_no_later_backup`.
