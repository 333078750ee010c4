# DeleteObjects ignored the timeout

**Found.** A model that tested the S3 gateway paused the masters during a batch of missing keys (`batch_delete_ignores_timeout.py`).

**Cause.** Each missing key checked the bucket with its own timeout.

**Fix.** The bucket is checked once, and no sequential step follows a timeout.

**Test.** `test_batch_delete_checks_the_bucket_once`.

**Cost and limits.** None known.
