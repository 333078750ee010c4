# A restore that was interrupted while it waited for its epoch could not be repeated

**Found by** a model that tested the restore fixes.

**How it showed.** `master-state restore --min-restore-epoch` was silent for up to a minute. After an interruption, a repetition failed with
"data directory already holds master state".

**Cause.** [The wait](r7-restore-2-same-min-epoch.md) followed the copy of the snapshot and preceded the manifest, so the directory looked damaged.

**Fix.** The wait precedes the first write, and a warning gives its reason and duration.

**Limit.** An interruption during the few writes between the snapshot and the manifest still requires emptying the directory. So does starting
all the empty masters after an interruption, because they form a new group, as they do without a restore.

**Test.** `RestoreThatIsKilledWhileWaitingForItsEpochCanBeRepeated` failed before the fix.
