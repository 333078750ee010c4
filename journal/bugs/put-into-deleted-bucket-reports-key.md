# A put into a deleted bucket reported `NoSuchKey`

**Found by** `test_put_does_not_recreate_a_bucket_that_is_deleted_during_its_body[key]`, which failed once on a loaded machine.

**Cause.** The test deletes the bucket 500 ms after the first block, which is also when the writer creates its staging file. If the deletion won, the writer
failed with `NotFound`, which the gateway translated without looking at the bucket.

**Fix.** A put checks the bucket after that error, as it already did at its publication.

**Test.** `test_put_reports_a_bucket_that_is_deleted_before_its_first_commit` forces that order, and failed before the fix.
