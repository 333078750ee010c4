# `SIGKILL` did not end a page fault during an outage

**Found.** A model that tested [the fix for old pages in `sendfile`](review2-7-mapped-writers.md) saw a killed program wait for `--timeout`.

**Cause.** Without `FUSE_ASYNC_READ`, the faulting thread itself waits for the reply, and uninterruptibly once the mount has received the request.

**Fix.** Every 100 ms, the mount looks for a pending `SIGKILL` in the senders of older reads of pages, and answers those with `EINTR`. Their operations continue,
so the release of the descriptor waits for them. A deferred read is removed when its `FUSE_INTERRUPT` arrives.

**Test.** `test_only_a_fatal_signal_ends_a_page_fault` and `test_fatal_signal_ends_a_page_fault_behind_other_calls`.

**Cost and limits.** One more thread. `MADV_WILLNEED` still waits for its reads. Behind 64 blocked calls, a killed program waits in the queue if it has to close a descriptor of the mount, or
if an earlier signal has used the request's only `FUSE_INTERRUPT`. The first version of the second test failed for the former reason.

**Rejected.** Failing the read on every `FUSE_INTERRUPT`: a signal with a handler could become `SIGBUS`.
