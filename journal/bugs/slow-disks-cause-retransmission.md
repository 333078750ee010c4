# Uniformly slow disks make a writer send bytes again (not changed)

**Found by** a model that ran `SlowWriteTest.UniformlySlowDisksCauseLittleRetransmission` with other seeds than that of CI.

**How it shows.** With disks at a thirtieth of their speed, 14 of 192 seeds sent 1.32 to 1.76 times the bytes of the files. The test allows 1.3. Every write succeeded.

**Cause.** In the two seeds that I traced, a disk completed no operation for 1.2 s, which is the rule for a stalled disk. Each writer on it then left its chunk and sent its unsynced frames to another.

**Not attempted.** A longer first timeout would delay every writer behind a disk that has really stalled. The seed of CI is fixed, but a change to the servers' messages gives it another schedule, and so can make the test fail.

**Test.** The expected failure `test_uniformly_slow_disks_cause_little_retransmission` applies the same limit to 96 seeds.
