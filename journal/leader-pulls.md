# Chunkservers send only heartbeats; the leader pulls the rest

**Problem.** After a mass restart, 12,000 reports must not starve clients, and a process has at most
20,000 descriptors.

**Options.**

1. Chunkservers push registrations and reports, and the master refuses what it cannot take. This needs
   leases or retry delays, retry state on every chunkserver, and leader discovery there. The known
   failures of HDFS block reports are all in this machinery.
2. Heartbeats are signed UDP datagrams to every master, with a boot id, the disk set and a flag for
   findings. The leader connects and pulls whatever differs from the replicated state.

**Decision.** Option 2, on reasoning; option 1 was not built. A storm cannot exist, since the leader
sets the concurrency. Heartbeats need no descriptor and share no queue with other traffic. A replayed
or stale heartbeat can at worst trigger a pull, which is authenticated and tells the truth.

Scrubbing follows the same pattern: the leader sends batches with the committed CRCs. The cursor is
then replicated state, and a deleted file is noticed, which a scrubber that walks the disk would miss.

**Time.** Trash expiry, retention locks and tokens need a date, and one wrong clock must not purge
the trash. Limiting the logged time to the leader's monotonic progress was rejected: after a week of
downtime it would lag for ever. The masters already exchange liveness views, so they add their clocks
and use the median. Chunkservers learn it from heartbeat replies and ignore their own wall clock.
