# A master of an unaccepted restore with a greater epoch stops the accepted group (open)

**Found by** a model that tested the restore fixes. Nothing is served while that master runs, and the cluster stays frozen afterwards.

**Cause.** Masters yield to any greater restore epoch, and chunkservers know only accepted restores. A fast clock, or the wrap of the offset of a future
epoch, gives the earlier attempt the greater one.

**Not fixed.** The master cannot be told from the seed of a real new restore, to which the group must yield. The manual says to empty such directories.

**Failed attempt.** In a prototype, a seeded master named its epoch in refusals only after its group had started an election. The test below then passed, because its
first restore never runs. A variant that starts that restore before giving it up still failed. And after a real `recover` on one of three masters, the other two
acknowledged a `mkdir` beside it, which the recovered state lacks. That is worse than the outage, so the prototype was dropped.

**Test.** `test_master_of_an_unaccepted_restore_does_not_stop_the_accepted_group`, an expected failure.

Correct clocks can cause that order too: an attempt more than a minute before `--min-restore-epoch` gets an offset, and a later one does not.

**Second failed attempt (N31).** A refusal also named the last epoch that the refusing master's state had accepted, and an accepted group ignored a master whose state was from before its acceptance. Both variants above then passed.
A model that tested the change restored the same backup a second time, on one old and four new hosts. The four given-up masters started again and acknowledged files, which the second acceptance lost. The change was undone.

A seed from before the acceptance and one from after it can have equal disks, so no rule on the masters alone separates them. The seed would have to record the epoch that the chunkservers had at that time, which helps only while they run.
