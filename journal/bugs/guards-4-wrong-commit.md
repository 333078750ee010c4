# The masters took the length and CRC of a commit on trust

**Found.** A model that tested the guards with a raw protocol client committed a wrong CRC for a chunk that another team's file shared. All
replicas then counted as damaged (`wrong_commit_damages_other_team.py`). Commits of chunks that were never written also starved repair
(`unwritten_commits_starve_repair.py`).

**Cause.** No chunkserver saw a commit before its chunk was sealed.

**Fix.** The first replica signs the length and CRC of its prefix in each write reply, and the client passes that receipt in its commit.
Without a valid one, as from older clients, the leader asks the replicas. If none confirms the commit and one contradicts it, the leader
seals the chunk, and the log refuses the commit as for any sealed chunk. This needs no feature level. Checking the chunk's CRC against those
of the extents was rejected, because a client can get both wrong alike.

**Test.** The `FaultyClientTest.Commit*` tests.

**Cost and limits.** One HMAC for each frame and each committed chunk. A commit of an older client, or through an older first replica, takes
one more round trip from the leader, and is refused retryably while the leader reaches no replica. A receipt proves one replica, not three,
and not the sync.
