# `put -r` missed a write to a source that it was comparing

**Found.** A model read it in the code. A write to the first byte while the command was held at its second `read` gave exit status 0 and the old
content.

**Cause.** Only an upload checked its source for changes. A file that was skipped as identical had no check.

**Fix.** The change time of a skipped source must be the same before and after the comparison. That alone missed a store to a dirty mapped page, so
the comparison follows the `EnableChangeDetection` of an upload, and is repeated where change times are unreliable.

**Tests.** `test_upload_detects_a_write_during_a_comparison` and `test_upload_detects_a_mapped_store_during_a_comparison`.

**Cost.** One `stat` for each file, two if it is skipped. One more `open` and writeback for each compared file, and with `--overwrite` for every
file. Unless the source is on ext4, XFS or Btrfs, a skipped file is read twice, both locally and from the cluster.
