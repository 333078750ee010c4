# The repair of a rack left a replaced stripe of the latest backup crowded

**Found by** a model that ran random purges, drains, outages, losses and full disks after a backup, and measured the backup's stripes on the simulated disks.

**How it showed.** In 10 of 40 schedules, an unchanged file of the backup ended with one server or rack less than its class promises, although the lost rack had been replaced.

**Cause.** While a rack is missing, a repair may find no disk that suits both the current and the retired stripe. Only current stripes were spread again afterwards.

**Fix.** Ten times in each `parity.interval`, the leader examines the retired stripes that are needed, and moves one member of each crowded one to a disk that suits all its stripes.

**Test.** `BackupStripeTest.UnchangedFilesKeepTheirMargins` covers both classes, zones and level 4. Five of its six schedules failed before the fix, and all 40 passed after it.

**Cost.** One copy for each such member. `wait-healthy` does not wait for these moves.
