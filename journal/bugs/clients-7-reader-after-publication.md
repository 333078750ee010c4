# Readers returned overwritten bytes after a staging file was published

**Found.** Models that tested the clients, checked histories and followed up leads each opened a reader or stream on a staging file,
overwrote it and published it (also history-2 and leads-7).

**Cause.** Publication resets `rewrite_version` while a file without a key kept its id, so cached extents looked current again.

**Fix.** Such a file gets a new id if it was rewritten: in the log from feature level 3, and below that by the leader, which logs a
concatenation instead. Its readers fail with `NotFound`, like those of a file with a key. Keeping `rewrite_version` was rejected, because
zero tells the S3 gateway that a stored digest is valid.

**Test.** `StagingFenceTest.ReaderReturnsNoOverwrittenBytesAfterThePublication`, at each level.

**Cost and limits.** Below level 3 the leader parses batched mutations once more, and misses a first overwrite that is in flight with the
publication.
