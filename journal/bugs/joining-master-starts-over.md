# An empty master could fetch snapshots for ever

**Found.** By calculation for a billion files, and then reproduced in the simulator. At 60 MB/s the snapshot takes 44 minutes to
transfer, and its load took 16 more.

**Cause.** A master with a large state restarts to load a fetched snapshot, and answers nothing meanwhile. The leader kept the log for
such a peer for 10 minutes, and only up to the size of the snapshot. A longer load, or a log that grew faster than the transfer and the load
proceeded, ended with a log that no longer continued the snapshot. The next attempt took as long.

**Fix.** The time limit is gone. The leader keeps the log for as long as it still continues the last snapshot that a peer began to fetch,
up to an eighth of the leader's memory or the size of the snapshot. The default transfer rate is half of `network.host_bandwidth`.

A time limit in proportion to the snapshot was the other option. It needs a guess of the load rate of another machine, and protects
nothing that the byte limit does not.

**Test.** `LoadAfterFetchTest` and `SnapshotTransferRateFollowsTheHostBandwidth`.

**Cost and limits.** A peer that dies after its fetch has begun makes the leader's log grow to that limit once. Followers keep no such
log, so a failover during the join repeats the transfer.
