# A complete copy was discarded if its task expired during verification

**Found by** a model that tested the continued copies. [Reading the prefix back](kept-prefix-installed-unread.md) introduced it, so no release has it.

**How it showed.** If the destination's disk stalled while a continued copy was read back, the file was removed, and the next attempt started at the first byte.

**Cause.** Only a failed fetch or write kept the records of a copy.

**Fix.** A complete and synced copy is kept like a prefix if its job expires, is cancelled or is superseded before the installation. The next attempt fetches nothing, and reads the whole file back once, also if it replaces a replica.

**Rejected without being built.** Continuing the verification at its offset would again install bytes that were damaged between two attempts.

**Tests.** `CopyThatExpiresDuringVerificationIsNotFetchedAgain`, `CompleteCopyThatIsDamagedBetweenAttemptsIsNotInstalled` and `CompleteCopyIsReadOnceBeforeItReplacesAReplica` failed before the fix, because the file was gone.

**Cost and limits.** A continued copy holds one more descriptor while it is read back. One attempt must read the whole chunk within its timeout, which doubles up to about 48 times the nominal duration of the copy.
