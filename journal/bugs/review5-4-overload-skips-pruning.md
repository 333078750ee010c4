# Below level 3, batch deletes left empty directories

**Found.** A model that reviewed the fixes of the gateway ran 12 batch deletes at once at level 2, and then listed over 150 directory keys
(`batch_delete_leaves_directories.py`).

**Cause.** An overload refusal counted as an outage, which ended the removal of empty parents.

**Fix.** It no longer does, and a refused removal of a parent is repeated within the timeout.

**Test.** `test_overloaded_batch_deletes_leave_no_directory_below_level_3`, on the stored clusters.

**Cost and limits.** A gateway that is killed below level 3 still leaves them.
