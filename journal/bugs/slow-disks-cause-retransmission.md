# Uniformly slow disks made a writer send bytes again

**Found by** a model that ran `SlowWriteTest.UniformlySlowDisksCauseLittleRetransmission` with other seeds than that of CI.

**How it showed.** With disks at a thirtieth of their speed, 14 of 192 seeds sent 1.32 to 1.76 times the bytes of the files. The test allows 1.3. Every write succeeded.

**Causes.** A server extends its stall timeout by 32 times the expected duration of a running bulk write. The expected wait of a spinning disk falls to zero once the modelled time has passed, so the
extension vanished exactly when it was needed, and a write of 1.2 s counted as a stall. Each writer on that disk then sent its unsynced frames to another.

A writer that leaves a slow disk sends one more frame to sync the others. But a burst in progress ignored that limit, and its later frames were abandoned in flight.

**Fix.** The extension counts the running operations however old they are, and a burst ends at the limit.

| 400 seeds | Above 1.3 | Above 1.1 | Worst |
|---|---|---|---|
| Before | 20 | 81 | 1.76 |
| With the first fix | 0 | 20 | 1.21 |
| With both | 0 | 0 | At most 1.02 |

**Wrong guess.** An earlier analysis took 1.2 s for the intended rule, and so saw no fix but a longer timeout for every write.

**Cost.** A writer leaves a spinning disk that hangs in a bulk write after up to 2.8 s instead of 1.2 s, as for other disks and for those with a queue. Small writes are unaffected.

**Test.** `SlowDiskScheduleTest.UniformlySlowDisksCauseLittleRetransmission` requires 1.1 of 32 seeds. Without either fix, some of them exceed that.
