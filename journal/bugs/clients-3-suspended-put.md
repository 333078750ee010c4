# A suspended `put` replaced its repetition

**Found.** A model that tested the clients suspended a `put --overwrite` of 4 MiB, rewrote the source, repeated the command and resumed the
first one, which exited 0 with the old content.

**Cause.** Only resumable uploads were fenced. The others checked their source, waited for durability and then published without a
condition.

**Fix.** An overwriting upload of a regular file looks its target up first, and publishes with that `expected_file_id`. The first plan did
so for pipes too. That was dropped: a refused pipe loses its data, and concurrent `put --overwrite -` commands are a use that the history
tests rely on.

**Test.** `UploadPublicationTest.DelayedUploadDoesNotReplaceANewerFile`.

**Cost and limits.** One more query for each overwrite. Of two overlapping overwrites from regular files, the one that ends later now fails.
Of two from pipes, it still wins, and the other file moves to the trash.
