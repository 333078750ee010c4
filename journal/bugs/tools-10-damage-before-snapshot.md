# Damage that the snapshot covers discarded the later log

**Found by** a model that tested the operator's procedures (`recover_discards_log_after_obsolete_record.py`).

**How it showed.** One flipped bit in a record older than the snapshot made `recover --allow-damage` drop every change after the snapshot.

**Cause.** The loader stopped at the first invalid record, and dropped all later segments.

**Fix.** It skips to the next valid record if the snapshot holds everything before that one, which is then no damage. After other damage, it
still replays the later segments that connect to the snapshot or to the valid entries.

**Rejected and wrong guesses.** Only continuing with the next segment is not enough: the segment that is open at a snapshot can end after
the snapshot, which leaves a gap.

**Test.** `StoredStateTest.DamageThatTheSnapshotCoversLosesNoLaterRecord`.
