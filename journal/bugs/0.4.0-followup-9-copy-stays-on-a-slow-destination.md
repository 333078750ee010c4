# A repair or a rebuild stayed on a slow destination

**Found by** a model that followed the leads of other testers, for a destination that cannot reach its peers (`rebuild_repeats_a_failing_destination.py`). An earlier fix made a later
attempt choose another disk, but each chunk still waited for the timeout of its first.

**Cause.** The leader cancelled a copy only if its destination reported a stalled disk, and knew nothing about links.

**Fix.** A late or failed copy makes the leader [measure its links](../link-checks.md). It abandons the first attempt on a destination that has become slow, and chooses such a disk only if there is no other.

**Test.** `SlowCopyTest.RepairLeavesTheServer` and `RebuildLeavesTheServer`.

**Cost.** A rebuild prefers a crowded position to a slow server, and leaves the spread to a later move.
