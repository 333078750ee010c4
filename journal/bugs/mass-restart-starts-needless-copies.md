# A slow mass restart started needless copies

**Found.** In the scale benchmark with 144,000 disks. One restart of all chunkservers took 121 s, and the leader then requested 28,000 copies in
50 s, although no server had died and no replica was lost.

**Cause.** A disk that is heard but not healthy for the failure timeout is drained at the priority of a repair. A disk that only waited in the
leader's queue for its reconciliation counted as such, so the backlog of the leader turned into repair, which lengthens that backlog.

The queue was slow because it held 64 disks at a time, each for three round trips through a busy event loop, and fetched the digests of a whole
server for each disk. Meanwhile the leader refreshed every server with an unreconciled disk ten times a second.

**Fix.** While the reconciliation of a working disk is due but waits for others, time counts neither for nor against the disk. It must not count in
its favor: with more than 64 disks whose reconciliation keeps timing out, each waits most of the time, and none would be drained.

The queue now holds servers. One request fetches the digests, and the disks that match get their stamp and their log command concurrently.
The others go to a second queue. No message changed, so this also works at feature level 3.

**Test.** `MassRestartTest`.
