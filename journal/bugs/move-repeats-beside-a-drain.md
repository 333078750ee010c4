# A move was repeated without end after a drain

**Found** by seed 11728 of `rackfs_simulate --variant cold`, whose reduction waited for a move. Moves for balance, stripes and zones were affected too.

**Cause.** A move ended only when its source had no replica. Another holder began to drain during the copy, so the trim removed that replica and kept the source.
The destination then had the chunk already, and copied it onto itself four times a second.

**Fix.** The first trim ends a move, whichever replica it removes. The requester plans another move if one is still needed.

**Incomplete at first.** If another holder dies during the copy, no trim follows, so 5ae32f55 also ends a move whose destination has a replica. That rule alone would not suffice: a trim also keeps the source if a repair has meanwhile taken the destination's rack, and then removes the new replica.

**Test.** `InterruptedMoveTest.MoveEndsAfterItsTrimHasRemovedADrainedReplicaInsteadOfItsSource`.

**The same after a death.** Once chunks with a dead replica could move, a holder that was declared dead during the copy left nothing to trim, and the destination again copied the chunk onto itself.
A move whose destination has a good replica now ends if there is no trim. A model's review found that, and `MoveEndsIfItsCopyHasReplacedADeadReplica` tests it.
