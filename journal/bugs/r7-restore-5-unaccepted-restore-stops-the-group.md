# A master of an unaccepted restore with a greater epoch stops the accepted group (open)

**Found by** a model that tested the restore fixes. Nothing is served while that master runs, and the cluster stays frozen afterwards.

**Cause.** Masters yield to any greater restore epoch, and chunkservers know only accepted restores. A fast clock, or the wrap of the offset of a future
epoch, gives the earlier attempt the greater one.

**Not fixed.** The master cannot be told from the seed of a real new restore, to which the group must yield. The manual says to empty such directories.

**Test.** `test_master_of_an_unaccepted_restore_does_not_stop_the_accepted_group`, an expected failure.

Correct clocks can cause that order too: an attempt more than a minute before `--min-restore-epoch` gets an offset, and a later one does not.
