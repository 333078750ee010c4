# `recover` applied a refused request, or discarded an acknowledged one

**Found by** the project's simulation (N15, whose test was then eased: N79), and by a model that tested the known bugs on real processes (N9).

**How it showed.** After the loss of most masters, a rename that a later leader had refused took effect. In the other case, a `mkdir` that the survivor had acknowledged and stored was missing.

**Cause.** A new leader answered before any chunkserver had its stamp, and a later stamp condemned the survivor's whole suffix.

**Fix.** A leader delays the refusals that an earlier attempt could contradict until its ballot is recorded, and its stamp names the proposers of the earlier entries. [The decision](../uncommitted-suffix.md) has the options and the cost.

**Tests.** `UnchosenCommitTest.RecoveryAppliesNoRefusedRequest` has its original timing again. `LeaderThatNoChunkserverHasRecordedRefusesNoRepeatedRequest` and `RecoveryKeepsAChosenSuffixAfterLaterLeaders` are new.
The original script's mode `refused` requires a refusal while no chunkserver runs, which is the answer that the fix withholds, so it ends with an error of its harness.
