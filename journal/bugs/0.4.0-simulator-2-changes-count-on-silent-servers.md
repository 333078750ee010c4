# Moves, merges and reductions counted on the replicas of silent servers

**Found by** the simulator's check of the margins (`parity` 3011, 3025, 3172 and 3200, later `cold` 3087).

**How it showed.** While a rack was off but not dead, a move or the commit of a merge took a chunk from three further servers to two. A reduction of other members took one from two racks to one.

**Cause.** The spread rates the listed replicas of the members, and jobs checked their members only at their start. The target of the spread also falls while servers are full, which probably explains 3200.

**Fix.** Moves and trims also count the members whose healthy replicas three servers would destroy, whatever the target is. A replacement is committed only while all members have three healthy copies. A reduction waits while a member that keeps three copies lacks one.

**Test.** `SpreadRetentionTest.MovesDoNotCountOnTheReplicasOfASilentRack`, `StripeReleaseTest.ReplacementIsNotCommittedWhileACopyOfAMemberIsSilent` and `ReductionWaitsForTheCopiesOfAMemberThatIsNotReduced`.

**Rejected.** Postponing all trims of a stripe during an outage: that would also stop drains.

**Cost.** A replacement during which a server of its members falls silent is encoded again.
