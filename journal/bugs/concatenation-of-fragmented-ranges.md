# `Concatenate` refused 1,000 fragmented ranges

**Found by** a model that tested the core. 1,000 ranges of 110 small records each were refused with `InvalidArgument`, although 10,000 sources are promised.

**Cause.** A range shares whole segments, and copies the extents of those that it cuts. One command may copy 100,000, which bounds its time and its memory. 10,000 ranges can cut 2.5 million.

**Fix.** From level 3 on, the refusal tells the client how many sources always fit. The client resolves the paths, and builds the content in a staging file, in steps of that size.
The final step names all sources again. It uses that content only if each path names the same file, no source was rewritten since the first step, and the ranges have the same total length.
Without a rewrite a range can only grow, so the result equals that of one command at that moment. Every command keeps the old bound.

**Not built.** A higher limit would let one command take 25 times as long. A reference to part of a segment changes the stored format of every file.
Checking the sources through empty ranges with an expected version needs no new field, but fails for a log that is being appended to, and has no room for 10,000 different files.

**Tests.** `FragmentedConcatenationTest` and `ContentTest.FinalConcatenationStepRequiresUnchangedRanges`.

**Cost.** Only for a request that was refused before: a lookup for each path, and up to 29 commands. The staging file is charged as trash meanwhile. If a source is rewritten or a range grows
between the steps, the call fails with `kFileChanged` and has no effect. Levels 1 and 2 keep the limit.
