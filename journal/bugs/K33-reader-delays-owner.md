# A reader can delay the owner (open)

**Found.** A review saw that a mount with only a read grant delays the owner's write or directory rename by 1.8 s if it confirms no recall.

**Cause.** The reader's kernel answers cached reads, mapped pages and path lookups without asking the mount. The owner's reply therefore waits
until the reader has dropped them, or its delegation has lapsed.

**Not fixed.** The first two options were judged by reading. The third was built and withdrawn.

| Option | Why not |
|---|---|
| Do not wait for a holder without write access | It would serve old bytes after an acknowledged write |
| Give such a holder no delegation | Its mount could keep no page or directory entry, so it could not map or execute a file |
| A shorter lifetime for it | See below. Mounts of 0.2.0 rely on the long one too, so any reader could still ask for that |

A build with a quarter of the lifetime, validity and poll delay ran beside the normal one, once, each with eight read-only mounts at a load of 55 on 32 cores:

| Lifetime | Delay of an append by a stopped mount | Leader's CPU time in 30 idle seconds | Lapses in five pauses of the leader of 0.3 s |
|---|---|---|---|
| 1.8 s | 1.52 s | 0.52 s | 0 |
| 0.45 s | 0.45 s | 0.94 s | 40 of 40 |

It meets the test's 0.5 s, but a brief stall of the leader then drops the pages of every such mount and pauses the programs that run from it. No lifetime
removes the delay: a reader that cannot be reached must either delay the write or serve old bytes.

The owner can end the delays by withdrawing the grant.

**Test.** `test_team_with_a_read_grant_does_not_delay_the_owner`, an expected failure.
