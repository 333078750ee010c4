# A put of a directory key could be undone at level 1

**Found.** It was a documented limit of feature level 1.

**Cause.** At that level a removal cannot require a directory without attributes, so the pruning after a delete could remove a marker that
had just been put.

**Fix.** The gateway refuses such a put at level 1 with 501, and names `rackfs raise-feature-level`. Not pruning instead would list keys
that nobody put.

**Test.** `test_directory_key_needs_level_2_and_deletes_work_at_any_level`, on the stored clusters.

**Cost and limits.** One more query for each put of a directory key. Gateways of earlier releases still accept it.
