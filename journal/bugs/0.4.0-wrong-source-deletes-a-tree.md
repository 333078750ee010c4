# `put --delete` and `get --delete` accepted any wrong source with a file

**Found by** a model that tried the bug reports of other tools.

**How it showed.** A mistyped source moved the whole destination to the trash, or with `get` removed it for good.

**Cause.** A tree copy has no record of its source, and refused only an empty one.

**Fix.** The paths serve as that record. A copy is refused if it would delete ten or more files and over half of all, and the destination has less than a tenth of the source's paths. A copy without `--delete` supplies them, so no option overrides the check.

**Test.** `test_unrelated_source_deletes_only_after_a_copy_without_the_option` and `MassDeletionTest`.

**Cost.** A tree whose paths have all changed needs two runs.

**Still open.** A smaller deletion looks like the rotation of a directory: `test_wrong_source_deletes_no_small_directory`.

**Failed attempt.** Without the minimum of ten files, that test passed, and ordinary tests of `--delete` failed, as would every job that mirrors a directory with one dated dump.
The two cases have the same trees, so only a record of the source could tell them apart, which a local destination cannot hold without a further file.
