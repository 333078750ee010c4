# A mostly destroyed partial copy on a full disk counts as a rack (open)

**Found by** a model that reviewed the fixes of the storage layer.

**How it shows.** A chunk has lost one block, and three racks hold the others. One of those files is truncated on a full disk. The intact blocks then stay in two racks,
although another rack has space.

**Cause.** The masters know only that a replica is damaged, not how much of it is intact. They refill such a replica in place, but not on a full disk: the old file
stays beside the new one, and would take the reserve for as long as the chunk is lost.

**Not attempted.** A fix needs the destination to report that its file lacks blocks which the others have, so that the leader copies them to another rack.

**Test.** The expected failure `test_truncated_partial_copy_on_a_full_disk_is_replaced`.
