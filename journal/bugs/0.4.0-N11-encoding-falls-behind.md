# Encoding fell behind on the reference fleet

**Found by** the durability simulation, and a model that reviewed the design.

**How it showed.** The fleet encoded 11 to 15 GB/s, less than the replacement of stripes with deleted members needs. The published risk omitted those, and the pauses for repairs.

**Cause.** A constant limited the jobs to 1,024, each sent a request every 0.6 s through the leader, and any waiting repair paused all of them.

**Fix.** The [limits follow the uplinks](../encoding-concurrency.md), requests grow with the number of jobs, and encoding yields only the resources for which repairs wait.

**Cost.** Where clients load only the uplinks, more jobs run beside them. In one simulation their p99 rose from 246 to 324 ms.

**Test.** `EncodingLimitsTest`, and `EncodingProgressTest.EncodingAdvancesWhileRepairsWaitForOtherServers`, which failed before the fix. `EncodingLeavesTheSourcesOfWaitingRepairsAlone` covers the precedence of repair.

**Open.** The yearly rate of a loss still exceeds 0.1% while writes exceed about 6 GB/s.
