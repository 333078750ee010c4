# One flipped bit discarded most of a short repair (partly open)

**Found by** a model that tested the [cancellation for a last replica](last-replica-waits-for-short-repair.md), which introduced it. No release has it.

**How it showed.** One of four racks was lost, and one source replica had a flipped bit. The repair took 50 to 55 s against a bound of 44.9 s, which includes the additional copy (B7).

**Cause.** The damage made a last replica, which cancelled all copies of the plan. They were first attempts, so they kept no prefix.

**Fix.** A cancelled copy keeps its prefix, like a third attempt. The same case then took 39.0, 42.0 and 44.0 s.

**Test.** `InterruptedCopyTest.CancelledFirstAttemptIsContinued` failed before the fix.

**Remains.** The leader does not prefer the disk with the prefix. A copy that restarts on another destination, or on a chunkserver of an earlier release, still starts at the first byte.
Where the destination's disk limits the repair, [reading the prefix back](kept-prefix-installed-unread.md) takes about as long as writing it. Only the first case was measured: with six simulated racks and a bit flipped at 90% of a source, the repair took 1.04 times its bound, and 0.66 times without the flip.
Later, 7 of 12 seeds took 1.00 to 1.07 times the bound, and the others 0.83 to 0.88 times. The expected failure, `test_short_repair_with_a_damaged_source_meets_the_bound`, had passed for its one seed, and now takes the worst of eight.
