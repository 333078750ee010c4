# After a failed flush, other writers on the drive were acknowledged for lost writes

**Found by** a model that tested the core in the last round (`failed_flush_spares_other_writers.py`).

**How it showed.** One sync failed and discarded the drive's cache. Every upload exited 0, and a replica of another upload had a
hole.

**Cause.** The kernel reports the error for one file, and only the writer of that file stopped.

**Fix.** The device counts failed syncs. A writer or copy that began before one fails at its next sync, and the seal of such a
replica reads it back.

**A second case.** That fix left a race: a sync that overlapped the failing one could report its success first, and its bytes were
acknowledged with two intact replicas. A successful sync now counts only after every flush that was running at its end has ended
without an error. The writer waits without its slot of the disk queue, so its next writes and syncs continue. The syncs of the
identity file and of the disk's root directory were not counted as flushes, and now are.

**Cost.** One failed sync ends every open chunk and running copy on its disk. An acknowledgement waits for the slowest overlapping
sync of its disk. In three alternating runs of `chunkserver_benchmark` with 16 streams of 4 KiB appends, on a heavily loaded machine, the median
latency was 4.4 to 6.7 ms with that wait and 4.6 to 6.0 ms without. `spinning_disk_benchmark` simulated the same rates for 10 and 50 writers.
Appends of 64 KiB beside 16 bulk writers on one virtual disk had a median latency of 40 ms (30 to 57) with the wait and 45 ms (27 to 125) without,
in eight alternating runs on that machine. The noise hides any cost; an idle machine may show one.

**Tests.** Three `FailedFlushTest` cases failed before the first fix, and `SyncThatOverlapsAFailingOneIsNotAcknowledged` before the
second. The script passes with four failed flushes.
