# A backup replaced a symbolic link and left its target stale

**Found.** A model that tested the operator's tools read it in the code. A backup to a link to the previous backup succeeded.

**Cause.** The new file is renamed onto the path. The target kept the previous state, whose chunks the new backup stopped protecting.

**Fix.** The command refuses a link. Following it was rejected: the manual writes backups to `/var/tmp`, where any user can create one.

**Test.** `test_backup_refuses_a_symbolic_link`.

**Cost.** A script must name the target. Links among the parent directories still work.
