# The first server of a returning zone received a copy of every chunk

**Found by** a model that reviewed the spread of chunks over a zone that returns with empty disks, which introduced it.

**How it showed.** A zone of three servers was replaced and then returned server by server. The first received all 24 chunks, of which it had held 8, although the other two still held theirs.

**Cause.** The spread over zones ignored every replaced replica, and moved a chunk as soon as one server of its missing zone was writable.

**Fix.** For `liveness.mass_silence_hold` after the writable zones have changed, a chunk waits if a dead server of a missing zone holds a good replica. A failed or drained disk does not count.

**Test.** `ZoneTest.FirstServerOfAReturningZoneReceivesCopiesOnlyIfTheOthersStayAway`. It replaces the expected failure, observes the same minute with a hold of 90 s instead of the
simulator's 20 s, and then requires the spread.

**Cost.** If the other servers never return, those chunks stay in two zones for 30 more minutes, and a new leader starts that wait again.
