# A resumed gateway applied abandoned requests

**Found.** A model that tested the S3 gateway paused a gateway behind a load balancer. boto3 retried elsewhere and wrote the keys again, and
the resumed gateway then replaced one and deleted the other (`paused_gateway_applies_abandoned_request.py`).

**Cause.** Nothing checked whether a request still had a client, and puts and deletes had no condition.

**Fix.** A write looks its key up, then polls its socket for a close, then mutates on condition of the file id that it saw. A write that
follows the close is later than the lookup, so it fails the condition wherever the gateway pauses. Two simpler designs were rejected without
being built: a check of the socket alone leaves the time of the data write open, and a deadline checked by the masters makes safety depend
on the gateway's clock. `Remove` got `expected_file_id` at level 3, and `FileWriter::PublishFile()` repeats a publication without another
upload.

**Test.** `test_resumed_gateway_drops_abandoned_requests`, `test_put_that_is_abandoned_while_it_writes_replaces_nothing` and
`RemovalTest.ExpectedFileIdProtectsAReplacement`.

**Cost and limits.** One more master query for each put and deleted key, and concurrent writes of one key now retry against each other. On a
machine with a load above 100 on 32 cores, where all figures varied threefold, the median of nine runs of 4 KiB puts fell from 1,574 a
second with 0.2.0 to 961. In three runs, 640 puts of one key from 64 threads took 6.4 to 8.6 s instead of 1.1 to 2.3 s, and all succeeded.
Both were measured before losing requests were [queued](review5-1-puts-of-one-key.md). A client that half-closes its socket is refused.
Deletes below level 3 were [fixed later](s3-abandoned-delete-below-level-3.md). The case of an absent key was [fixed later](s3-16-absent-key.md).
A close that has not reached the gateway's host is not seen.
