# One run without `--delete` disabled the check for a mistyped source

**Found by** a model that followed up the leads of other testers. The same command with `--delete` then moved the whole mirror to the trash.

**Cause.** Every successful run made its source the known one.

**Fix.** A run without `--delete` that would have failed `CheckMassDeletion()` stores the number of files that it found (`earlier_file_count`), and later deletions are compared with that.

The first fix stored only a flag. A model that tested it found that the mistyped source's own copies then diluted the ratio, and that one foreign file left the right source unconfirmed for good.

**Test.** `test_run_without_delete_does_not_confirm_a_mistyped_source`.
