# The partial copy of a killed `sync` filled the quota

**Found by** a model that tested `sync`. The source had replaced the file, and every later run failed.

**Cause.** Partial copies were discarded only after a success.

**Fix.** A run first discards those that its plan does not use, unless they belong to a publication that can still be finished.

**Test.** `test_obsolete_partial_copy_is_discarded_before_the_copies`.
