# Below level 3, batch deletes left empty directories

**Found.** A model that reviewed the fixes of the gateway ran 12 batch deletes at once at level 2, and then listed over 150 directory keys
(`batch_delete_leaves_directories.py`).

**Cause.** An overload refusal counted as an outage, which ended the removal of empty parents.

**Fix.** It no longer does, and a refused removal of a parent is repeated within the timeout.

**Test.** No regression test; the script now lists no key.

**Cost and limits.** A gateway that is killed below level 3 still leaves them.
