# The placement of new chunks prolonged a backlog of commits

**Found.** In the scale benchmark. While an empty master joined a group with 100 million files and 30,000 commits/s, clients had a p99 of 25 s and waited up to 63 s.

**Cause.** I suspected the snapshot transfer and the retained log. With 10 million files the backlog also formed, and it kept growing after the new master had joined. Half of the
leader's samples were in `PlacementPolicy`, and the open chunks grew by about 5,000 a second, to 250,000.

A writer needs an open chunk for each pending commit, so any delay turns commits into allocations. A placement repeated its search up to 32 times while the best copyset had an open
chunk, which is always the case with several open chunks on each disk. A delayed commit therefore cost the leader about ten times as much as a timely one, and the backlog sustained itself.

With parity, which the benchmark disables, each placement also scanned up to 16,384 active copysets that were at their write rate.

The longest wait had a second cause, in the load generator. Its busiest client reached the 4,096 open chunks of a session, and all its commits waited for one refused allocation until the masters
sealed its idle chunks after a minute. The client library releases what exceeds its pool of 256, so it does not stay at that limit. The generator now keeps 3,840 commits pending at most, and counts the
wait of the others as latency.

**Fix.** All placements together get 32,000 rounds a second, and each at least one. Up to 1,000 chunks a second, or 268 GB/s in full chunks, nothing changes. The active copysets at their write rate
are ordered by time and skipped, which changes no choice. With the limit on rounds, that lowered a placement at 30,000 a second from 63 to 9 µs with 12,000 disks, and from 59 to 12 µs with 43,200
(CPU time, one run each on a busy machine, whose noise was up to a factor of two).

With the corrected generator and 5 million files on a machine without idle cores, one run each completed 10,900 commits/s before and 19,600 after, of 30,000 offered. The share of placement in
the leader's loop fell from about 50% to 15%. At 18,000 commits/s there, two runs each gave a p99 of 0.06 and 23 s before, and 0.16 and 9 s after, so a leader that lacks CPU time still builds a backlog.

On an idle machine with 30 million files, one run of f03f4310 served all 30,000 commits/s during a join of 62 s, with a p50 of 45 ms, a p99 of 357 ms and a maximum of 1.8 s. The leader's loop was 99% busy, which
includes polling. The run with 100 million files was not repeated, and the corrected generator was not run there without the fix.

**Test.** `ActiveCopysetsTest.BurstOfAllocationsShortensTheSearchUntilItEnds`.
