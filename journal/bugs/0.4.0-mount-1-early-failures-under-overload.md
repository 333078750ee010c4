# A mount and the command line failed at once under overload

**Found by** a model that tested the mount with 20 clients on three busy disks.

**How it showed.** Thousands of reads got `EIO`, the fastest after 0.01 s, and `close` discarded the bytes of over a hundred files. `get -r` and `put -r` exited with 1 long before their timeout.

**Cause.** A client that is told to wait still used the retry budget. Once its 1,024 tokens were spent, the first refusal of a chunkserver or master was final. A new write also gave up after a quarter of the timeout.

**Fix.** After `DisableEarlyRefusals()`, or without `fails_fast_on_overload`, the budget refuses no retry, and a write keeps its chunk until the timeout. The budget still counts, because the backlog limits use its level.
Waiting for a token was rejected: at two tokens a second, the calls of one mount would reach their timeout in that queue.

**Test.** `ClientWithoutEarlyRefusalsRetriesBeyondItsRetryBudget` had 713 failures in 2,400 requests before. Its first versions passed without the fix, because the chunkservers' caches answered the reads.

**Cost.** Only backoff and their own concurrency limit the retries of such clients.
