# One run of `put` missed an edit of a source without a change time

**Found by** the model that fixed [the same fault between two runs](t3-clients-12-source-without-change-time.md). A program edited the source on a mount at
feature level 1 during the upload, and restored its modification time. `put` exited 0.

**Cause.** Only a resumption verified such a source.

**Fix.** Every upload from FUSE, FAT or exFAT verifies it, as one from `tmpfs` does. The separate rule for resumptions is gone.

**Test.** `test_put_detects_an_edit_of_a_source_without_a_change_time`.

**Cost.** Such a source is read twice, also from a FUSE file system that has a change time. The time was not measured.
