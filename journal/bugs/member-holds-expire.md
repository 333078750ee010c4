# `recover` from a master that was down beyond `trash.lifetime` lost compacted files

**Found by** a model that compared the manual with the promises.

**How it showed.** A file that nobody had changed had no replica after the recovery.

**Cause.** [The hold on the source chunks](operator-15-survivor-loses-compacted-file.md) expired after `trash.lifetime`.

**Fix.** It ends only when every member has stored the compaction. That only postpones deletions. These holds exist only at feature level 3.

**Cost.** Compaction frees no space until the master returns or is replaced, as at the lower levels, where it does not run meanwhile.
It stops copying once space is scarce, and `status` and an alert name the master.

**Test.** `test_survivor_that_was_down_beyond_the_trash_lifetime_keeps_a_compacted_file` failed before the fix.
