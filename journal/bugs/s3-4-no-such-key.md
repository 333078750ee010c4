# NoSuchKey for a key that always existed

**Found.** A model that tested the S3 gateway replaced a key while purging the trash. Suffix ranges, `partNumber` reads and copies got 404
(`existing_key_returns_no_such_key.py`).

**Cause.** Their second step went by file id, and its NotFound was reported for the key.

**Fix.** NotFound of an id counts as a change, and the request starts again from the path.

**Test.** `test_copy_continues_after_its_source_is_replaced_and_purged`. `test_suffix_read_finds_a_key_that_is_replaced_and_purged`
pauses a gateway at 40 points of a read, and got `NoSuchKey` from 0.2.0.

**Cost and limits.** A read gives `SlowDown` after 16 such attempts.
