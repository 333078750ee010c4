# DeleteBucket answered NoSuchKey

**Found by** a model that tested the fencing of bucket requests (`bucket_requests_at_each_level.py`).

**How it showed.** Beside concurrent creations of the bucket, 1 to 5% of the deletions got `NoSuchKey` instead of `NoSuchBucket`.

**Cause.** The gateway chose the code by a second lookup, which could find the new bucket.

**Fix.** An absent bucket is `NoSuchBucket`, without that lookup.

**Test.** `test_delete_of_a_bucket_that_is_being_created_names_no_key` failed before the fix.
