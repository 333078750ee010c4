# Writes stayed synchronous after `munmap`

**Found.** A model that tested [the fix for old pages in `sendfile`](review2-7-mapped-writers.md) measured 11.7 s instead of 0.09 s for 1,000 writes.

**Cause.** That fix committed each write while a mapped descriptor was open. Only cached pages need it, and FUSE does not report `munmap`.

**Fix.** `WriteThroughMode` replaces the count of mappings. After eight writes without a read of pages, and one more for every 16 earlier reads, a task drops the pages.
If no read has begun meanwhile, writes are buffered again. The next read completes them, as the first one always did. The threshold grows with the reads
so that a large mapping in use is not read again for a few writes.

**Test.** `test_writes_are_buffered_again_after_a_mapping`. 1,000 writes of 4 KiB and an `fsync`, three runs each on a loaded machine:

| File | Before | After |
|---|---|---|
| Never mapped | 0.04 to 0.11 s | 0.04 to 0.05 s |
| 4 MiB read through a mapping that has ended | 2.0 to 2.2 s | 0.06 to 0.08 s |

Two mounts that alternated 1 to 30 writes, `sendfile` and page faults on one file got no old byte in 1,173 rounds, and no call took over 0.03 s.

**Cost and limits.** A mapping that is still in use reads its pages again. Writes that alternate with reads of pages still wait for their commits.

**Rejected.** Looking for the mapping in `/proc`: any process can have inherited it.
