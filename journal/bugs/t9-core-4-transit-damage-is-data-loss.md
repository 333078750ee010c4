# Damage in transit is reported as data loss

**Found by** a model that tested the core, with `encryption = false` and a client link that altered every reply. `cat` failed with "no replica is intact" for three intact replicas.

**Cause.** The client returned `DataLoss` for a checksum mismatch in a reply, although the chunkservers of all releases verify each block before they send it.

**Fix.** The mismatch is `Unavailable`, as it already was in repair.

**Test.** `CorruptionOfEveryReplyIsRetryable`.

**Cost.** On such a link, a read retries until its timeout instead of failing after two rounds.
