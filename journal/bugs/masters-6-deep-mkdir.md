# Deep `mkdir -p` stalled other teams

**Found.** A model that tested the masters created paths of 128 levels, 256 at a time (`deep_mkdir_stalls_other_teams.py`).

**Cause.** Each new parent updated the path bounds of all ancestors, and the request cost one unit in the fair queue.

**Fix.** The bounds are updated once, with the same resulting state, and a request costs one more unit for every eight levels.

**Test.** `NamespaceTest.CreationOfParentsDoesNotUpdateAllAncestorsForEach` compares the CPU time of one request for 128 levels with that of 128
requests: about 0.04 with the fix, and 2.4 without. The cost in the fair queue has no test.

**Cost and limits.** The totals of the ancestors are still updated for each parent.

**A later failure of the script.** It failed once on a loaded machine, and no output of that run was examined. Its limit, a median of 0.2 s, includes the start of a process and does not scale with the available CPU.
One run each, at a load average near 50 on 32 cores, gave these medians for the other team's `mkdir`:

| CPU for all processes | Paths of 128 levels | Control with 4 levels |
|---|---|---|
| 24 shared cores | 0.091 s | 0.024 s |
| One shared core | 0.193 s | 0.068 s |

A lack of CPU thus brings the script to its limit, while the ratio to the control does not grow. No call took over 0.46 s. The failure itself did not recur.
