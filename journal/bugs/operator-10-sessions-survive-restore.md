# Client sessions, writers and cached extents survived a restore

**Found by** models that tested the operator's procedures and the mount (`write_across_restore_succeeds_with_hole.py`,
`mount_keeps_lost_state_after_restore.py`, `open_file_keeps_lost_history.py`).

**How it showed.** A write across a restore exited 0 with 40 MiB of zeros in the file, two mounts held one exclusive lock, and an open
reader returned bytes of the lost history.

**Cause.** The restored state contained the session, and nothing told a client that versions had gone back.

**Fix.** The leader of a frozen cluster ends all sessions, and the acceptance waits until their staging files are released, so that it
cancels the deletion of chunks that the lost history has published. Replies carry a history version. When it changes, a writer that has
committed fails, and readers look their extents up again. No log command changed, so this works at every feature level.

**Rejected and wrong guesses.** Raising every file version at the acceptance would need no new field, but versions must differ between
files, and the frozen cluster already serves reads.

**What remains.** A client of an earlier release ignores the history version and opens a new session. No server can fix that. The client reads its cached extents without asking the masters, and its
new session looks like that of a process that began after the restore, so the masters could only refuse all such clients, which an upgrade must serve.
It also [never asks a follower to relay](repair-8-repeated-handovers.md).

**Test.** `RestoreTest.WriterDoesNotContinueBehindLostBytes`, `OpenReaderDropsExtentsOfLostHistory` and
`FreezeEndsSessionsAndKeepsTheReplicasOfTheirUploads`.
