# `audit` called intact open replicas damaged

**Found** by a model that cut the power during appends; it was a known issue (N26).

**Cause.** Invalid bytes after the committed length look like damage, and only the masters know that length.

**Fix.** An open replica with invalid bytes is counted as unverifiable, not as damaged. The audit still fails, also with `--allow-open`: a destroyed last header leaves the same bytes, so no offline check can call the replica intact. The fields of the JSON are unchanged.

**Test.** The audit of a truncated open replica in `test_corruption.py`.
