# After a restore, every new access key was read-only

**Found by** a model that tested the operator's procedures (`keys_after_restore_are_read_only.py`). No release had this bug.

**How it showed.** At feature level 3, `team add` and `team key create` succeeded after a restore, but no write with the key did.

**Cause.** The fix of [operator-14](operator-14-second-restore-reuses-epoch.md) put the time of the restore into bits 23 to 54 of a key id. Bit 52
marks a read-only key, and is set by every date from 2021 to 2038. That fix's test compared the keys, but never used one.

**Fix.** The time takes bits 21 to 50, modulo 34 years, which leaves 2^51 numbers before the flag.

**Test.** `test_keys_that_are_created_after_a_recovery_have_their_rights` failed before the fix.
