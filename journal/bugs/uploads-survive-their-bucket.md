# Multipart uploads survive the deletion of their bucket

**Found.** A model read it in the code. A bucket that was deleted and created again listed the upload of its predecessor.

**Cause.** An upload is a staging file of its team, whose key has the name of the bucket and not its file id.

**Status.** Open; no fix was attempted. Discarding uploads in `DeleteBucket` would miss `rackfs rm` and concurrent creations. Binding them to the file
id changes the stored record, which gateways of earlier releases also use, and would hide uploads that still hold quota. They can be aborted, and
expire after `staging.lifetime`.

**Test.** `test_recreated_bucket_has_no_multipart_upload`, an expected failure.
