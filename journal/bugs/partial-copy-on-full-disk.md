# A mostly destroyed partial copy on a full disk counted as a rack

**Found by** a model that reviewed the fixes of the storage layer.

**How it showed.** A chunk has lost one block, and three racks hold the others. One of those files is truncated on a full disk. The intact blocks then stayed in two racks,
although another rack had space.

**Cause.** The masters know only that a replica is damaged, not how much of it is intact. They refill such a replica in place, but not on a full disk: the old file
stays beside the new one, and would take the reserve for as long as the chunk is lost.

**Fix.** A damaged replica on a full disk no longer counts as one of the three partial copies, provided that a rack without one has space. The destination could have reported
how much its file lacks, but that needs a new message and reads of the whole file, to save space in a rare case.

**Test.** `RepairFailureTest.TruncatedPartialCopyOnAFullDiskIsReplaced`.

**Cost.** A lost chunk gets another partial copy for each holder whose disk fills, even if that holder's file is as good as the others. The leader notices the full disk at its
next attempt for the chunk, which can be an hour later.
