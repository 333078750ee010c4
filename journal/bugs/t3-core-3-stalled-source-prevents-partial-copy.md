# A stalled source prevented the partial copy of a last replica

**Found by** a model that tested the core (`hung_disk_prevents_partial_copy.py`).

**How it showed.** One replica was on a disk that had stalled for good, one was lost, and the third had a flipped bit. Its intact blocks stayed on that one disk, beside three idle racks.

**Cause.** A stalled disk never counts as failed, so it was a source of every attempt. A source that does not answer may have the missing block, so each attempt ended as a transient failure,
and none stored a partial copy.

**Fix.** Every second attempt omits the sources that have kept failing for so long that they are evacuated. The other attempts still ask them, and the end of an evacuation ends the backoff.

**Test.** `RepairFailureTest.StalledSourceDoesNotPreventPartialCopies`.

**Not covered.** The partial copies start only with the evacuation, after twice the dead timeout. Compaction still counts the stalled replica as good, and so moves no file out of the chunk.
