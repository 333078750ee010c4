# Of two overlapping backups, the last to finish could not restore a file

**Found by** a model that tested the operator's tools.

**How it showed.** A backup was slow to store its file. Meanwhile a file was compacted, and a second backup to another path finished. The first one
then exited with 0, and its restore lacked the file's chunks.

**Cause.** The end of the second backup released the chunks that were held for the first, whose own end the log ignores without an error.

**Fix.** The leader answers that end with an error, at every feature level. It checks after the commit, so simultaneous ends are ordered.

**Test.** `RestoreDataTest.BackupFailsIfALaterOneHasFinishedMeanwhile` failed before the fix.

**Gaps.** The failed command had already written its file, and older leaders did not check; see [the second fix](superseded-backup-replaces-its-file.md).
