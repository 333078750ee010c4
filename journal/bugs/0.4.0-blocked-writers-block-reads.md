# Blocked writers blocked the reads of a mount

**Found by** a model that tested the connectors.

**How it showed.** With only two racks up, 150 writers waited on a mount. Reads of another file stalled or failed, although its replicas and the masters answered.

**Cause.** All requests shared 63 threads and one queue, and each waiting `close` kept a thread.

**Fix.** The requests for files that have a writer have their own queue and 63 threads. The queue is chosen by file and not by operation: a `stat` or `read` also waits for the file's writes,
and a flush must not overtake a write, nor a lock call a release.

**Test.** `test_blocked_writers_do_not_block_reads`. The original script had no failed or stalled read after the fix.

**Regression.** `FUSE_INTERRUPT` has no node, so it passed through the idle queue, and `SIGKILL` no longer ended a page fault that was deferred in the other. A model that tested the fix found it.
The search for that read now precedes the choice of a queue (`test_fatal_signal_ends_a_page_fault_behind_other_calls[writer]`).

**Cost.** Up to 63 more threads, and two table lookups for each request. Reads of a file that is open for writing still share the writers' queue.
