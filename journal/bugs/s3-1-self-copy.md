# A copy onto its own key undid a concurrent write

**Found.** A model that tested the S3 gateway changed metadata by self-copy while another client put or deleted the key. Both got 200, and
the old content came back (`self_copy_reverts_acknowledged_write.py`).

**Cause.** The copy named its source by file id, which stays readable in the trash, and its target had no condition.

**Fix.** For a copy onto the same key, the concatenation names the source by path and version, and the target by the id that a lookup found.
After a mismatch the gateway repeats the whole copy, conditions included.

**Test.** `test_self_copy_does_not_undo_a_concurrent_put_or_delete`.

**Cost and limits.** One more lookup for each copy. A source that keeps changing for the whole timeout gives `SlowDown`.
