# A writer needed a minute to leave a slow link, and never left a slow hop

**Found by** a model that tested recorded histories and slow links.

**How it showed.** With one of five chunkservers sending 100 kbit/s, a `put` of 256 MiB took 20 to 60 s. With only its traffic from other chunkservers limited to 1 Mbit/s, it failed or
still ran after 120 s (`writer_stays_on_slow_link.py`).

**Cause.** The writer timed only its own paths to the replicas, and waited for two complete echoes over the slow one. The leader kept allocating chunks there.

**Fix.** A writer reports a frame that is a second late to the leader, which [measures the links](../link-checks.md), names the slow server in its reply, and avoids it for all clients.

**Test.** `SlowChainTest.UploadLeavesTheServer` for four faults and three positions, and `LinkCheckTest.UploadLeavesAServerThatReceivesSlowlyOnlyFromItsPeers`. On a busy machine, the slowest of the script's twelve uploads took 5.0 s, and 4.4 s with `peers`.

**Also.** The new requests changed the schedule of `UniformlySlowDisksCauseLittleRetransmission`, in which the writer's own check then sent 8 MiB of echoes to a replica that was only five times
slower than the others. That check now ends once a larger payload narrows the lag.
It also no longer waits for the slow echo: after 1.4 s it asks that server for its load. That covers a path that is slow only for this client, and a cluster in which the leader's witnesses are slow too (`ClientPathTest`).

`BusyDiskTest.StreamAddsNoChainWhileServersAreCongested` needs its streams to outlast a write, which they did for only 6 of 8 seeds, because some have two chains. They are now twice as long, and the assertions are unchanged.
