# Repairs without a destination aborted compaction jobs

**Found by** a model that tested the core, by reading. Nobody has reproduced it with that trigger.

**Cause.** Compaction yields to waiting repairs. Those without a destination do not count, except once a second while the scheduler examines them. With more than 32 racks that
examination spans several turns of the event loop, and a job that started a request in between was discarded. A full cluster, where no repair has a destination, needs compaction most.

**Fix.** A job waits for up to a second, without reserving any rate, before it gives up.

**Test.** `CompactionPauseTest` fails without the fix. It pauses compaction through the background rate, not with 33 racks.
