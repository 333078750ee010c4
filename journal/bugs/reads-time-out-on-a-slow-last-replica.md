# Reads timed out on a slow last replica

**Found by** a failure of `SalvageTest` under another schedule. A model that checked the known bugs showed it on real processes, with a disk that takes 2 s for each read.

**Cause.** The scheduler bounds repair by its modelled cost, so ten copies had up to twenty small reads in the device. The oldest exceeded the stall timeout, and the disk refused all client reads. An admitted read was abandoned after at most 20 s, and its repetition joined the end of the queue.

**Fix.** While a disk's latest read was over a second late, background reads run one at a time. A disk that still completes reads serves clients. The second attempt on the only good replica gets the client's whole timeout. With only the last two changes, one of two runs still failed. So did one of two in which an expired background read bypassed its turn.

**Test.** `SlowReplicaTest.LastReplicasAreReadWhileTheirDiskTakesTwoSecondsForEachRead`. The original script passed twice, and its slowest read took 24 s.
