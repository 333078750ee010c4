# An incremental `sync` succeeded although the destination was changed during the run

**Found by** a model that tested `sync`.

**Cause.** The final comparison ignored the changed paths of the destination that the source's partial tree lacked.

**Fix.** Such a path is looked up at the source and compared, unless it is an unchanged ancestor of the run's own changes. A difference starts a new pass. Starting one for every unknown path would never end beside a busy source.

**Test.** `test_foreign_change_of_another_path_during_the_run_is_noticed`.
