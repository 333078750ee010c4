# Spare chunks exhausted a team's quota after a rack loss

**Found** by a model that tested the limits. With 550 clients and a quota of 10 GiB, 8% of the appends failed for a minute with a final error, at 1% of the quota.

**Cause.** After a failure each client allocates three spare chunks. It kept them until the masters sealed them a minute later, and each counts as 256 MiB. A refused writer waited only for the chunks of its own client.

**Fix.** None of the three parts changes what the log computes, so all work at feature level 4.

- The leader grants one chunk at a time once a team has a quarter of its open chunks. This also protects clients of 0.4.0.
- A client releases an empty chunk after 5 s, and a partly used one after the 20 s beyond which it would not use it.
- If open chunks are most of the overhead, the refusal has a retry delay. The client then waits until its timeout, and fails retryably.

**Not chosen.** A retryable status from the masters: a client of 0.4.0 would repeat the allocation without noticing that its own writers have returned chunks. Charging an open chunk by its committed length: that leaves the uncommitted bytes on the disks unbounded.

**Cost.** A team that really has too many active writers gets its error after the timeout instead of at once.

**Tests.** `ChunkQuotaTest`. In one run of the original script on a busy machine, none of 21,301 appends failed. That team was at its limit even before the fault, because slow appends take a second chunk, and the longest append took 9.2 s.

**Remains.** The chunks that open writers keep are still limited for each client and not for the team, and only [mounts](0.4.0-clients-2-open-files-exhaust-the-quota.md#several-mounts-of-a-team) give them up during a shortage.
