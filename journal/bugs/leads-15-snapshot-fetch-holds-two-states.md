# A follower that fetched a snapshot needed memory for two states

**Found by** a model that followed leads (`snapshot_fetch_exceeds_memory.py`).

**How it showed.** With a full budget of 256 MiB, which stands for 512 MiB of memory, the peak of such a follower was 599 MiB.

**Cause.** It loaded the snapshot beside its own state during the download.

**Fix.** It downloads the file, releases its state, and then loads the file. Meanwhile it counts as diverged, so it votes but applies and
serves nothing, and a failure makes it fetch again. It keeps the server table, which the heartbeats index.

**Cost.** Download and loading no longer overlap, except on an empty master. In the script the peak is now 336 MiB.

**Test.** `MemberGroupTest.FollowerThatFetchesASnapshotIsNotUpToDate` and
`RestoreDataTest.FollowerKeepsOnlyItsServersWhileItLoadsAFetchedSnapshot`.
