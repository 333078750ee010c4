# Readers tried several cache servers of a silent rack

**Found by** traces of the schedules in which [`SilentRackTest`](0.4.0-N83-tests-that-passed-for-one-schedule.md) exceeds 5 s. Its waits had been ascribed to queues.

**Cause.** In five of eight, one read chose two or three cache servers of the silent rack in turn, and needed a second to leave each. It did not know their racks.

**Fix.** The masters state the rack of each cache server, and a read skips the rack of the one that has just failed it. With masters of 0.4.0 it behaves as before.
With three racks of twelve servers, the longest wait fell from 4.3 s (2.3 to 5.4) to 2.0 s (1.4 to 3.0) over twelve schedules. All figures here are **simulated**.

**Test.** `PopularFileTest.ReadTriesOnlyOneCacheServerOfASilentRack`.

## The 5 s on full links are still missed

| Variant | Schedules | Above 5 s | Longest, s |
|---|---|---|---|
| Before | 60 | 8 | 6.6 |
| Before, with a read-ahead of 0.3 s for popular files; in two forms | 40 | 4 | 6.4 |
| **The fix** | 100 | 11 | 6.1 |
| Also fills at 80% of a replica's link, and later copies redirected from a queue of 1.5 s | 40 | 3 | 5.6 |
| That, with the short read-ahead | 40 | 2 | 6.0 |
| The fix, and a new lookup of the cache servers after a failure | 100 | 6 | 6.8 |
| That, with fills at 90% and the short read-ahead | 40 | 2 | 6.0 |

None of these differences is significant, and the earlier 20 schedules without a miss would occur by chance in a third of such series. The new lookup was not kept, because it can itself wait for a master of the silent rack.

The remaining waits are sums: 1.1 to 2.3 s to leave the first cache server, 0.9 s for the next to leave the silent replica, and 2 to 4 s in the queues of the two surviving replicas or of one full link.
The ordinary test therefore keeps its limit of 6 s.
