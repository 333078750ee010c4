# A failback deleted files that the second site never had

**Found by** a model that tested `sync`: a file that was moved into the tree within 2 ms of the last instant (mirror-9), and one that only a later backup had, after two restores (mirror-10).

**Cause.** A move was ordered by its time, whose bound the masters round up. Versions were compared across histories, and those of an abandoned one are below all of a later epoch.

**Fix.** `FileOwnership` compares the link sequences of the file and its ancestors with the mirrored version. Versions from before the epoch of that run count only if the first site still has that epoch, or has a `mirror.state` from it.

**Limit.** A change of attributes or times has no sequence number, so one within 2 ms of the instant was still no conflict: a mount that set the times of 2,000 files beside a run showed that in one of four trials.
The failback now also compares the properties with those of the second site's copy, if that is unchanged and the first site was not restored. Otherwise the limit remains. Counting the last 2 ms before the instant as conflicts was built
and dropped, because the masters' time can step back by more.

**Tests.** `FileOwnershipTest`, `test_failback_notices_times_that_were_set_just_after_the_instant`, `test_failback_after_a_second_restore_keeps_the_files_of_the_later_backup`.
