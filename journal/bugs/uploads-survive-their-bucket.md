# Multipart uploads survive the deletion of their bucket

**Found.** A model read it in the code. A bucket that was deleted and created again listed the upload of its predecessor.

**Cause.** An upload is a staging file of its team, whose key has the name of the bucket and not its file id.

**Status.** Open. The uploads can be aborted, and expire after `staging.lifetime`.

**Failed attempt.** `DeleteBucket` listed the uploads before the removal and discarded them after it. The expected failure passed, but a bucket that
`rackfs rm -r` had removed still passed its upload on to its successor. By reading, so would a creation after the listing or a gateway that dies after
the removal. The change was discarded, because it destroys acknowledged parts in a step that is not atomic with the removal, and leaves the cause.

**Not built.** Binding an upload to the file id changes the stored record, which gateways of earlier releases also use, and would hide uploads that
still hold quota.

**Test.** `test_recreated_bucket_has_no_multipart_upload`, an expected failure.
