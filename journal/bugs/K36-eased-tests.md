# Tests that were eased after failing

**Found by** a model that [reviewed changed tests](../reviews.md).

**Scrubbing during a repair: fixed.** Both cases of `ScrubPacingTest` allowed 4 and 21 MiB instead of none, and `ScrubYieldsToARepairAndKeepsItsDeadline` passed only for some
seeds. Two of the three survivors can copy to each other, which leaves the third without a task. It then scrubbed, and a batch cannot be recalled when its task starts.
A disk now also yields while it is the source of a waiting repair. The two cases require zero again. Of seeds 1 to 16, the three tests failed for 4 to 6 each without the
fix, and for none with it. The cost is that more disks use the allowed lag of 7.5% of the period during a repair, also during a paused one.

**The testbed's priority and core count: not restored.** Both are preconditions of the measurement: a node stands for its own machine, and the load that saturates the
links needs about seven cores. Beside other work, copies without any client took 1.13 times their nominal time at the default priority, and 1.02 times at the testbed's
(2% and 0% idle CPU). I found no change to the system that removes a wait for the CPU.

A later attempt gave the load the nodes' priority, which on an idle machine equals the original test. At a load average of 70 to 170, the repair on saturated FIFO links
then missed its bound in 3 of 5 runs, by 0.12 to 0.63 s. The unchanged test passed 4 of 4 runs, which alternated with four of those. So the advantage over the load matters on a busy machine,
and the change was not adopted. Whether it matters on an idle one is not known.

**`StalledCopyTest.StalledSourceIsReplaced`: not restored.** Its first limit allowed one fetch timeout, and was raised by a second. A fetch that times out is repeated if the source has replied meanwhile.
The first limit holds for the test's seed, but failed for 16 of 30 seeds. No promise names either limit.

**`stat` under overload: [not restored](K36-stat-overload-test.md).** The [pinned seeds](K36-pinned-seeds.md) are replaced.
