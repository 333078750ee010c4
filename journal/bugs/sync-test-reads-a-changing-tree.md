# A test of `sync` read a tree that was still changing

**How it showed.** `test_trees_end_equal[True-1]` failed once on a busy machine: directly after `sync` was killed, `ls` listed a path that `stat` did not find.

**Cause, inferred.** The masters may apply the last requests of a killed client later. A model that did not write the change delayed the masters' syncs by 100 ms, and saw a deletion
at least 150 ms after 1 of 43 kills, and none after 16 completed runs. The exact sequence of the failure did not recur.

**Change.** The test checks the files of a snapshot, which has one instant. Its faults, seeds and assertion on content are unchanged.

**Cost.** That step no longer compares `ls` and `stat` on the live tree, and the snapshot's two commits make it rarer that a late request overlaps the next run.
