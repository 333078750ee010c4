# A distant `sync` neither ended nor failed beside a busy writer

**Found by** a model that followed up the leads of other testers, with a round trip of 300 ms and 10,000 new files a second.

**Cause.** `TrackedTree::ReadChanges()` read one page of 1,000 changes for each round trip until one was not full, without a deadline.

**Fix.** It reads in rounds, each up to the version at its start. After the client's timeout, a round that is not shorter than the previous one fails with "changes faster than it can be listed". A plain deadline would also fail a long backlog that is shrinking.

**Limit.** Such a run still cannot succeed. That needs several pages in flight, or exclusions in the masters. `test_distant_sync_succeeds_beside_a_busy_writer` is an expected failure.

**Test.** `BacklogReaderTest`. The tester's script ended with exit status 75 after 28 s.
