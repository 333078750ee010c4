# Repair retried the same unusable source

**Found by** a model that tested repair (`repair_retries_unusable_source.py`).

**How it showed.** A repair of 10 s took over 67 s, with five attempts from a server that was cut off from its peers.

**Cause.** Each failure schedules a deletion on its destination. That counted as a change of the chunk's disks, which erased the
history of failures. Nothing recorded the source.

**Fix.** The comparison ignores the attempt's own destination. The history names the source that was tried first; the next attempt
avoids it, or tries it last if it reads all sources.

**Cost.** One failed attempt for each affected chunk remains.

**Tests.** `RepairFailureTest.SecondAttemptUsesTheOtherSource` failed before the fix. Both modes of the script finish in 20 s.
