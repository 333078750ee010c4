# `accept-restore` called the latest backup an older one

**Found by** a model that tested the fix of the order of backups.

**How it showed.** A backup was taken during a freeze, and the freeze was accepted. The restore of that backup then needed `--discard-later-backup`.

**Cause.** A frozen state is compared by its last backup before the freeze. After the acceptance, the stamps name the backup from during the freeze.

**Fix.** A stamp that names the state's own last backup, by log index and time, names no later one.

**Test.** `HistoryConfirmationTest.LastBackupNeedsNoOptionIfItWasTakenDuringAnAcceptedFreeze`. The original script passes in both modes.
