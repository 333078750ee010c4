# `remove-server` accepted a dead server with the bytes of a later backup

**Found by** a model that compared the manual with the promises.

**How it showed.** After an older backup had been accepted, a dead server with a chunk of the later one was removed, although no repair copies that chunk.

**Cause.** [The check](operator-4-acceptance-truncates-chunks.md) lists the disk, and skipped one that is unavailable.

**Fix.** Until the next backup, for at most `trash.lifetime`, an unavailable disk that has not been replaced blocks `drain` and `remove-server`.
The error names both remedies: start the server, or take a backup.

**Cost.** The masters cannot know the disk's content, so a destroyed server without such bytes also needs that backup first.

**Tests.** `test_dead_server_is_removable_after_a_restore_only_after_a_new_backup` failed before the fix. Two tests of `RestoreDataTest` expected the
drain of a dead server to end before a new backup. `KeptReplicasOfFreedChunksDoNotBlockTheDrainOfADeadServer` did so for a server with replicas
that the last good backup needs, which is this bug; it is now `DeadServerWithReplicasOfTheLastGoodBackupIsDrainedOnlyAfterANewBackup`.
`DeadServerIsNotRemovableWhileARestoredChunkIsLost` takes a backup first.
