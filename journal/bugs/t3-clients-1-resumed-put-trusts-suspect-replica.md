# After a restore, a resumed `put` published data that no disk held

**Found by** two models independently, one that tested the clients and one that tested the operator's tools
(`resumed_put_after_restore_publishes_lost_data.py`). The backup held an unfinished upload whose chunks were deleted later. With one chunkserver down
but not yet dead, the repeated `put` exited 0, and the resumed part was unreadable.

**Cause.** The search for lost ranges took a suspect replica for proof of the data. After a restore, that state also means that the disk has not
been compared with the restored metadata. The masters made the same mistake when they omitted available extents from that search.

**Fix.** If an extent has no good replica, the client asks the servers of its suspect ones. `put` sends the range again unless one confirms it. Any other
publication of staged data waits for a silent server until its timeout. `checksum` and `concat` read such a range instead of using its committed checksum.
The masters omit only extents with a replica on a reconciled disk.

**Test.** The three cases of `RestoredUploadTest` fail without the fix. Both testers' scripts and their controls pass.

**Cost.** One request for each extent without a good replica, which is usual only just after a restart of all three holders. `checksum` transfers those extents.

**A variant remained** after that fix, which the first tester found (`completion_across_acceptance_publishes_lost_data.py`). A frozen cluster calls every
replica good, so a completion passed its check, waited, and was applied at the acceptance. During a freeze the masters now omit no extent, and the client
asks a chunkserver for each. `PublicationThatBeginsDuringTheFreezeFindsTheDeletion` shows it. `checksum` reads the whole file during a freeze.
