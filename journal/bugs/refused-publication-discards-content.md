# A refused publication discarded its content after 0.5 s

**Found by** a model that tested the fix for [the memory of refused publications](t8-clients-8-refused-publication-holds-memory.md), which caused it.

**How it showed.** A repetition of `PublishFile` after 1.5 s gave `invalid path ""` if `CreateFile` had that placeholder, and `kQuotaExceeded` for
an overwrite of 1,000 bytes with 1,000 others under a quota of 1,500.

**Cause.** The content moved to a staging file under the path of `CreateFile`, which was charged in addition to the file that it replaces.
An error of that step is final.

**Fix.** The staging file uses the path of the refused call. It is a duplicate part, which is charged as trash, as the replaced file will be.
The publication checks the quota of the result.

**Tests.** `FileStreamWriterTest.RefusedPublicationReplacesTheInitialPath` and `RepeatedPublicationNeedsOnlyTheQuotaOfItsResult` failed before the fix.

**Cost.** Kept content counts as trash, and so toward twice the quota.

**Still open.** The fix fails for the quota below level 3, where the masters ignore the role of a staging file, and beyond twice the quota.
If the refused path has become a directory, the content is now staged below it (`RefusedContentOutlastsADirectoryAtItsPath`). The rest is `test_refused_publication_keeps_content_that_cannot_be_staged`. Keeping such content in memory [failed in a trial](refused-content-needs-the-quota-of-the-refused-path.md). With its
permits it blocks other streams without a timeout again, and without them it breaks the client's memory bound.
