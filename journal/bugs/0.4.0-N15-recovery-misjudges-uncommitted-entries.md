# `recover` applied a refused request, or discarded an acknowledged one

**Found by** the project's simulation (N15, whose test was then eased: N79), and by a model that tested the known bugs on real processes (N9).

**How it showed.** After the loss of most masters, a rename that a later leader had refused took effect. In the other case, a `mkdir` that the survivor had acknowledged and stored was missing.

**Cause.** A new leader answered before any chunkserver had its stamp, and a later stamp condemned the survivor's whole suffix.

**Fix.** A leader delays the refusals that an earlier attempt could contradict until its ballot is recorded, and its stamp names the proposers of the earlier entries. [The decision](../uncommitted-suffix.md) has the options and the cost.

**A lead that was not reproduced.** A model that tested the change lost the last acknowledged `mkdir` in 1 of 35 recoveries from a killed leader, although a log file had its bytes. The followers can complete a commit before the leader's own write, and the first record
of a segment counts only once the manifest names it. That survivor would thus never have stored the entry. The first version of the simulated test, which cut the power directly after the acknowledgement, failed for 2 of 20 seeds, probably for the same reason.

A second reading of the code found no other cause. `recover` replays every valid record of the open segment and of the two tail copies, and keeps the whole suffix unless a chunkserver has seen a later ballot.
A record is thus left out only if the process died between the first write to a new segment and the manifest's. The master had not counted that record as durable, so the case is that of the manual: the last leader can lack the last changes.

**Tests.** `UnchosenCommitTest.RecoveryAppliesNoRefusedRequest` has its original timing again. `LeaderThatNoChunkserverHasRecordedRefusesNoRepeatedRequest` and `RecoveryKeepsAChosenSuffixAfterLaterLeaders` are new.
The original script's mode `refused` requires a refusal while no chunkserver runs, which is the answer that the fix withholds, so it ends with an error of its harness.
