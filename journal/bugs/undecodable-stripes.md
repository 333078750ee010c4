# An undecodable stripe counted as protection, and blocked a drain

**Found.** After a loss beyond the promise, `status` and `fsck` counted the surviving members of a stripe that lacked three as having parity. If too few servers
remained to encode, that stripe also kept `drain` and `wait-healthy` waiting after its unavailable files had been purged.

**Cause.** Both reports asked only whether a chunk is in a committed stripe. The stripe was removed only if the disks confirmed that its members were gone, which a dead server never does.

**Fix.** The census counts a page again when a stripe of it becomes undecodable or decodable, and a lookup with details examines the stripe. A stripe that lacks too many members on dead servers is
removed once no file depends on it.

**Rejected.** Subtracting the undecodable stripes in each `status` would take seconds after the loss of a third of a large fleet.

**Still open.** While the lost files exist, the other members get no new parity, because a chunk is in one standard stripe. Replacing the stripe would delete the parity with which one returning member restores the two others,
and a retired stripe lasts only until the next backup. A second committed stripe for a chunk needs another index and snapshot format, and was not built.
