# A frozen cluster expired its trash

**Found by** a model that tested the operator's procedures (`frozen_cluster_expires_trash.py`).

**How it showed.** A file that had been undeleted after the backup left the restored trash while `undelete` was refused. `drain`,
`maintenance`, `background` and `remove-server` were accepted too.

**Cause.** Neither namespace maintenance nor these commands looked at the freeze.

**Fix.** The commands are refused. The leader proposes infinite lifetimes during the freeze and for one lifetime after it. Stopping only
during the freeze would expire the entry in the instant of the acceptance.

**Cost.** After a restore, trash, uploads and backup holds can keep their space for up to twice their lifetime. Below feature level 3, a restart of the masters makes the
suspension count from the restore instead of the acceptance.

**Test.** `RestoreTest.TrashOutlastsFreezeAndAcceptanceByItsLifetime` and `FrozenClusterRefusesAdministrativeChanges`.
