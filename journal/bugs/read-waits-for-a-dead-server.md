# A read seemed to wait for a dead server (not reproduced)

**Found by** a model that tested 0.4.0, once and without a script. A block was damaged on all live replicas, and the read asked the third server for 60 s.

**Cause.** Probably none: until `liveness.dead_timeout`, 5 minutes by default, a stopped server is only suspect. It may return with the intact block, so a read waits for its timeout.

**Fix.** None. Once the server was dead, `cat`, `get`, `get -r` and `checksum` failed within 0.5 s on real processes, and so did a simulated read whose stripe could not be decoded.

**Test.** `DeadSourceTest.UndecodableDamageFailsWithoutWaitingForADeadServer` and `ExtentReaderTest.BlockThatIsDamagedOnAllLiveServersFailsWithoutWaitingForADeadOne`.
