# Idle masters kept a damaged log segment

**Found by** a review of the code, and reproduced by a model (`known_k6_idle_master_keeps_damaged_log.py`).

**How it showed.** All masters detected a flipped bit and stored a snapshot, but none could lead after a restart.

**Cause.** A snapshot never removes the last segment, and without a new record the damaged one was the last.

**Fix.** A snapshot that replaces damaged files first writes a record to a new segment.

**Rejected and wrong guesses.** The first test passed without the fix: the digest that follows a first snapshot starts a segment, so a
second verification removed the damage. It now allows one.

**Test.** `StoredStateTest.IdleMastersReplaceADamagedSegment` failed before the fix.
