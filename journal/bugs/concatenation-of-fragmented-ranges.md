# `Concatenate` refuses 1,000 fragmented ranges

**Found by** a model that tested the core.

**How it shows.** 1,000 ranges of 110 small records each are refused with `InvalidArgument`, although 10,000 sources are promised. Nothing changes.

**Cause.** A range shares whole segments, and copies the extents of those that it cuts. One command may copy 100,000, which bounds its time and its memory.

**Open; no fix was built.** 10,000 ranges can cut 2.5 million extents. The masters reserve the worst case for every concatenation, so that limit would make each
reserve 25 times as much. A reference to part of a segment would avoid the copy, but changes the stored format of every file. The limit is now in docs/limits.md.

**Test.** `test_concatenation_joins_a_thousand_fragmented_ranges` is an expected failure.
