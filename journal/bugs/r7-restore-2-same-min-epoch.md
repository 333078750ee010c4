# Two restores with the same `--min-restore-epoch` shared an epoch

**Found by** a model that tested the restore fixes. A master with its disk of the first, unaccepted restore joined the group of the second, and stopped or froze it.

**Cause.** The offset that the clock adds to a future epoch was not added to the value of the option.

**Fix.** The value, minus one, counts as the previous epoch, so the new one is up to a week above it. The first fix kept a period of an hour, whose wrap
ordered two attempts backwards with a probability of 1/60 for each minute between them.

**Limits.** Two restores still share an epoch if their times differ by whole weeks to the second, or if both precede the value by at most a minute.
The later one has the lower epoch if a full week of Unix time starts between them.

**Tests.** `RestoresWithTheSameMinEpochGetDifferentEpochs` and `RestoresWithTheSameMinEpochKeepTheirOrderAcrossAFullHour` failed before their fixes. Two tests that expected the epoch to equal the option now read or compute it.

**Second case,** found by a model that tested this fix. A value up to a minute ahead got no offset, so two restores still shared it, and an acknowledged file was lost when a
master of the first returned. Such a restore now waits until the clock reaches its epoch (`RestoresWithTheSameNearMinEpochGetIncreasingEpochs`). Two restores in one second,
or on hosts whose clocks differ by exactly the time between them, can still get the same epoch.
