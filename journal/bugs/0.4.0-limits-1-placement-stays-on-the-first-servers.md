# After a restart, new chunks stayed on the first servers

**Found** by a model that tested the limits, after the run with 12,000 servers, in which appends waited for up to 55 s at a fifth of the capacity.

**Cause.** Five things concentrated the writes.

1. An active copyset was filled from the disks that were writable at its first use, and kept for 16 GiB.
2. With few writable disks no copyset is usable, and the fallback ignored both the load and the caller's condition: two sets for a server, or the spread of a stripe for its parity.
3. A writer keeps its open chunk until that is full.
4. Servers registered in the order of their indexes, which is rack by rack.
5. All writers that had waited allocated as soon as three racks had one writable disk each.

Even without a restart, 256 random sets give the busiest of 200 racks well over twice its share.

**Fix.** After an outage, all but a few allocations wait until most disks have returned, or for 4 s. When the writable disks have grown by a quarter, all sets are replaced, and the leader seals the open chunks beyond 1.5 times the share of a rack, or beyond the limit of a disk.
The sets are spread over the racks. The fallback compares several choices. A large cluster registers in a random order. [The decision](../placement-after-a-restart.md) has the options.

**Cost.** A writer whose chunk is sealed repeats its uncommitted frames on another one. If most disks do not return, a heavy load resumes 4 s later.

**Tests.** `SetsOfTheFirstRacksEndWhenTheOthersReturn`, `NoRackGetsTwiceItsShare`, `ServerIsInTwoSetsAtMostAlsoIfNoCopysetIsWritable`, `AllocationGateTest`, `WritersThatWaitForARestartDoNotAllUseTheFirstServers` and
`MassRestartTest.OpenChunksLeaveTheFirstRacksWhenTheOthersReturn`. The order of the registrations has no test. In one run of the original script the busiest of 20 racks got 5% of the replicas instead of 18 to 30%, and no append was refused.
