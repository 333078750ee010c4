# A rebuild went to a host that was configured with a tenth of the bandwidth

**Found by** a model that tested background work. With two such hosts among 30, the rebuilds after a rack loss took 152 s against a bound of 35 s. 0.4.0 took 160 s.

**Cause.** Once the fast hosts were busy, the idle slow one had the most free rate, and a task's rate was compared only with its own narrowest resource.

**Fix.** As for copies, a much slower destination is used only if its task ends before the waiting ones do. If only slow ones keep the spread of a cold stripe, the member crowds a rack and is moved later, which costs a k-th of a rebuild.

**Options.** Never using slow hosts would waste half of a fleet with two generations of links in a long repair.

**Test.** `RebuildRateTest.RebuildWaitsForAFastHostInsteadOfUsingAnIdleSlowOne`.

**Limit.** The sources are still chosen by their free rates. Each supplies a k-th of the bytes, so only one that is over k times slower delays the task.
