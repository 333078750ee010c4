# A put into a recreated bucket failed with `NoSuchKey`

**Found by** a model that tested [an earlier fix](put-into-deleted-bucket-reports-key.md). The bucket was deleted and created again while the body arrived.

**Cause.** The creation of the staging file failed without the parent directory. The gateway checked the bucket only later, found the new one, and returned the writer's `NotFound`.

**Fix.** The staging file needs no parent, as was already so for keys with a slash. The publication checks the bucket, so the put succeeds or gives `NoSuchBucket`.

**Test.** `test_put_succeeds_in_a_recreated_bucket`.

**Cost.** A put whose bucket is deleted before its first block is written fails only after the whole body.
