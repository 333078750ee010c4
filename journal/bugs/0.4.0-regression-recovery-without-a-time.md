# A recovery without a time depended on the trash of other directories

**Found by** a model that tested the recovery of trees, before its release.

**Symptom.** After a key had moved a directory out of `PATH`, `undelete -r --oldest PATH` undid no rename and exited with 0, if the team had an older trash entry elsewhere.

**Cause.** Without `--deleted-after`, the first trash entry determines which files are originals. `WidenSelection()` passed the entries of the whole team.

**Fix.** It omits the entries before the first one that concerns `PATH`.

**Cost.** Without a time, a directory that was moved into `PATH` before that entry counts as part of it.

**Test.** `test_recovery_without_a_time_ignores_earlier_trash_of_other_directories`.
