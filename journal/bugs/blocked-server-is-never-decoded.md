# The chunks of a server that drops large packets were never decoded (partly open)

**Found by** a model that tested the core.

**How it showed.** `status` named the server as slow or blocked. Its drain never ended beside cold data, and a standard chunk whose other two servers had died stayed with that replica, although its parity was intact.

**Cause.** Such a server is healthy, so its members were only copied, which failed for ever.

**Fix.** A member is also decoded once a repair or drain has failed to copy it, if all its good replicas are on slow disks. The copies continue beside the rebuild.

A model that tested this fix found that it omitted the members of retired stripes (`StripeReleaseTest.ReplacedStripeLetsAServerThatDropsLargePacketsBeDrained`).

**Rejected.** Decoding without a failed copy: a server that is only slow would cost k times the traffic.

**Tests.** `AbsentMemberTest.ServerThatDropsLargePacketsIsDrainedByDecoding` and `LastReplicaOnAServerThatDropsLargePacketsIsDecoded`.

**Cost.** A drain of a very slow server can read k members for a chunk that a later copy would have moved.

**Still open.** The tolerated failures of `status` count on that server (`status_counts_on_a_blocked_server`). A link check measures the rate zero for a blocked and for a slow link alike.
Omitting all slow servers would let two of them fail `wait-healthy`, although their replicas can be read.
