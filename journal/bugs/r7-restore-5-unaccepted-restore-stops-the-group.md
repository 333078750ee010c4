# A master of an unaccepted restore with a greater epoch stops the accepted group

**Found by** a model that tested the restore fixes. Nothing is served while that master runs, and the cluster stays frozen afterwards.

**Cause.** Masters yield to any greater restore epoch, and chunkservers know only accepted restores. A fast clock, or the wrap of the offset of a future
epoch, gives the earlier attempt the greater one.

**Fix (N31).** A refusal also names the last epoch that the refusing master's state has accepted. An attempt from before the group's acceptance cannot contain it, so the group ignores that master. It still yields to a recovery from one of its own states, and to every accepted restore.

**Cost.** If an operator restores a backup from before the last acceptance and leaves the old group running, that group stops only at the new acceptance. The ignored master cannot be told from such a seed, so it keeps its state and does not vote.

**Failed attempt.** In a prototype, a seeded master named its epoch in refusals only after its group had started an election. The test below then passed, because its
first restore never runs. A variant that starts that restore before giving it up still failed. And after a real `recover` on one of three masters, the other two
acknowledged a `mkdir` beside it, which the recovered state lacks. That is worse than the outage, so the prototype was dropped.

**Test.** `test_master_of_an_unaccepted_restore_does_not_stop_the_accepted_group`, which starts the first restore before it gives that up.

Correct clocks can cause that order too: an attempt more than a minute before `--min-restore-epoch` gets an offset, and a later one does not.
