# Compaction moved cold data into a chunk without parity

**Found by** a model that followed the leads of the design review, by reading the code.

**How it showed.** In a simulation, a truncated cold file was compacted into a chunk with three copies and no stripe. Such a chunk stayed standard for ever if it was its team's last, or also held bytes of a standard file.

**Cause.** A commit could only refer to an open chunk, so the file used the copy before that could be encoded.

**Fix.** From level 5 on, a compaction may refer to a sealed chunk. Cold extents have a compactor of their own. Its job seals the copy in a staging file of its session, waits for a cold stripe, and only then changes the files.

**A regression of the fix.** A model that tested it found that 64 jobs filled a cluster with 30 chunks of writable space, so that their stripes were refused and nothing was freed. The jobs now take at most a quarter of that space at a time, and one such stripe or one replacement may use the rest. That alone did not help, because the encoder stores all parity on one disk first. No job starts unless an average disk has room for that, so such a cluster keeps its space and its parity, but frees nothing; 0.4.0 freed it without parity. `StripeReleaseTest.ColdCompactionWaitsForRoomForItsParity` covers it. The same model found that a job waited its hour for a chunk whose staging file had been aborted (`ColdCompactionContinuesAfterTheAbortOfItsStagingFile`).

**Rejected.** No compaction of cold chunks: their purged bytes would stay, and count against the quota, for ever. The same wait for standard chunks: 64 waiting jobs would limit the compaction of small files, and the gap there is that of any new write.

**Test.** `StripeReleaseTest.CompactedFileStaysInAColdStripe` failed before the fix.

**Cost.** A cluster with cold stripes scans its files twice. Cold compaction handles at most 64 chunks for each round of encoding, its stripes can be narrow, and a full cluster does none.
