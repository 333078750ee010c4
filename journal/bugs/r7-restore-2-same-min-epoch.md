# Two restores with the same `--min-restore-epoch` shared an epoch

**Found by** a model that tested the restore fixes. A master with its disk of the first, unaccepted restore joined the group of the second, and stopped or froze it.

**Cause.** The offset that the clock adds to a future epoch was not added to the value of the option.

**Fix.** The value, minus one, counts as the previous epoch, so the new one is up to 3599 above it.

**Limits.** Two restores still share an epoch if their times differ by whole hours to the second, or if both precede the value by at most a minute.
The later one has the lower epoch if a full hour of Unix time starts between them.

**Test.** `RestoresWithTheSameMinEpochGetDifferentEpochs` failed before the fix. Two tests that expected the epoch to equal the option now read or compute it.
