# Purges and trims lowered the spread of stripes, and moves did not always restore it

**Found by** models that tested the stripes (stripes-2, stripes-3) and the leads of others (followup-2).

**How it showed.** A purge lowered the tolerance of other files from eight servers to three, and the return of a rack from three to two. In three racks of three, 26 members stayed on one server set for ever.

**Cause.** The planner merged narrow stripes regardless of their servers, and compared the members of a plan only one at a time. A trim kept the oldest replicas.
The spreader gave up when all neighbors of an overfull server set were full.

**Fix.** The planner merges stripes only if each keeps its spread, and the encoding job checks that again with the parity, before the start and before the commit.
A trim chooses among the subsets with equal racks and zones by their spread. The spreader searches breadth-first for a server set with room, and makes the last move of that path first, so no move
lowers the spread. That search replaces the special case of two moves. `wait-healthy --encoded` also waits for distinct servers.

**Options.** Comparing with the spread of new stripes is not enough: one dead server of 138 lowers that, and all stripes would be merged. The limit is therefore that of the cluster with its dead and full servers.
Keeping the newest replicas is wrong if the returning one is in the middle of the list. While every choice conflicts with the surplus of other members, the trim drops the server that registered last.

**Gap in the first version.** A model that checked margins in the simulator saw a move take the only valid position from a member of a cold stripe that still had three copies.
Copies, moves and trims of such a member now keep a position in the matching of its stripe, before its standard spread.
It also found a stripe that stayed crowded, because the check of a move fixed such a member on the one replica that blocked the destination. That check and the trim now use the matching too.

**Test.** Four cases of `SpreadRetentionTest`, and two of `StripePlannerTest`. One of those replaces `MergesManyNarrowStripesOfOneServerSet`, which asserted the loss of spread.

**Cost.** After a purge in a cluster with distinct servers, narrow stripes that overlap stay separate until new chunks fill them. Their parity does not grow, but can exceed a tenth of the remaining data.
