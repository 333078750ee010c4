# Masters with disks from below level 4 missed their rollback

**Found by** a model that reproduced the documented limits (`level_3_misses_a_rollback.py`).

**How it showed.** All masters returned with old disks, and restarted many times before a chunkserver ran. They then served without a freeze, and an acknowledged file was gone.

**Cause.** The elections extended the log beyond the index of the stamps, so only the proposer of that entry could reveal the rollback. Below level 4 only the log records it, and a snapshot had replaced the entry.

**Fix.** A master whose state needs the migration starts no periodic snapshot until a server quorum has confirmed it. It serves no client meanwhile, so its log hardly grows. A snapshot that replaces a damaged file is still written.

**Rejected.** Counting a stamp that cannot be compared as no witness would stop ordinary upgrades whose stamps precede a snapshot.

**Test.** `HistoryConfirmationTest.RollbackToLevel3IsDetectedAfterTheTimeOfACheckpoint` failed before the fix. The original script passes too, but proves little, because this release migrates its cluster before the disks are saved.
