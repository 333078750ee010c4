# `put -r` missed a write to a source that it was comparing

**Found.** A model read it in the code. A write to the first byte while the command was held at its second `read` gave exit status 0 and the old
content.

**Cause.** Only an upload checked its source for changes. A file that was skipped as identical had no check.

**Fix.** The change time of a skipped source must be the same before and after the comparison.

**Test.** `test_upload_detects_a_write_during_a_comparison`.

**Cost and limits.** One `stat` for each file, two if it is skipped. Unlike an upload, the comparison does not detect a write that leaves the change
time as it is, such as a store to a dirty mapped page.
That stays open, and no fix was attempted: the comparison would need the writeback of `EnableChangeDetection`, and a second pass where change times
are unreliable. `test_tree_upload_detects_a_mapped_store_during_a_comparison` is its expected failure.
