# A PUT without a key was acknowledged and discarded

**Found.** A model that tested the S3 gateway sent a body to `PUT /team/` and got 200 (`bucket_put_discards_object_body.py`).

**Cause.** CreateBucket ignored its body and the copy headers.

**Fix.** The body must be empty or a `CreateBucketConfiguration`, and copy and user metadata headers are refused.

**Test.** `test_put_without_a_key_is_not_taken_for_create_bucket`.

**Cost and limits.** An empty PUT cannot be told from CreateBucket.
