# Deep `mkdir -p` stalled other teams

**Found.** A model that tested the masters created paths of 128 levels, 256 at a time (`deep_mkdir_stalls_other_teams.py`).

**Cause.** Each new parent updated the path bounds of all ancestors, and the request cost one unit in the fair queue.

**Fix.** The bounds are updated once, with the same resulting state, and a request costs one more unit for every eight levels.

**Test.** `NamespaceTest.CreationOfParentsDoesNotUpdateAllAncestorsForEach` compares the CPU time of one request for 128 levels with that of 128
requests: about 0.04 with the fix, and 2.4 without. The cost in the fair queue has no test.

**Cost and limits.** The totals of the ancestors are still updated for each parent.
