# `sync` followed a replaced source or a renamed destination

**Found by** a model that tested `sync`. After `mv current old; mv next current` during a run, it mirrored `old` under a later time, and emptied the mirror.

**Cause.** Each path was resolved once, and then addressed by id.

**Fix.** The source is resolved again after its instant, and the destination before the publication and at the end. A difference starts a new pass.

**Cost.** Up to three queries for each run.

**Tests.** `test_source_that_is_replaced_during_the_run_is_resolved_again`, `test_destination_that_is_renamed_during_the_run_is_created_again`.
