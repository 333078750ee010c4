# A put recreated a deleted bucket

**Found.** A model that tested the clients deleted a bucket while the body of a large put was arriving (`put_recreates_deleted_bucket.py`). Both requests succeeded,
and the bucket existed again.

**Cause.** The gateway checked the bucket before the body, and the publication creates all missing parents.

**Fix.** A publication of an absent key checks the bucket after the lookup of that key. The condition that the key has stayed absent also fails if an ancestor
is removed later. Copies, completions and keys that end in `/` do the same.

**Test.** `test_put_does_not_recreate_a_bucket_that_is_deleted_during_its_body`.

**Cost and limits.** One more query for a copy, or a put above 256 KiB or into a new directory, of a new key. Below level 3 that condition is absent, so the time between the check and the
publication remains open.
