# One run without `--delete` disabled the check for a mistyped source

**Found by** a model that followed up the leads of other testers. The same command with `--delete` then moved the whole mirror to the trash.

**Cause.** Every successful run made its source the known one.

**Fix.** `MirrorState::is_source_confirmed` is set only by a run that has passed `CheckMassDeletion()` with its deletions, or would have.

**Test.** `test_run_without_delete_does_not_confirm_a_mistyped_source`.
