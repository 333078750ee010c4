# An S3 delete removed a directory that was made after it

**Found by** a model that tested the clients. During a batch delete, `mkdir` recreated a directory that the delete had removed. It was gone after the response, in 10 of 10 runs.

**Cause.** The masters remove emptied parents together with the object, but the gateway then pruned the same paths again, as older levels require.

**Fix.** From level 3 on, the gateway prunes only a directory whose own key the request deletes.

**Test.** `test_delete_keeps_a_later_directory`.

**Cost.** A query for the feature level replaces the lookups of the parents. Below level 3 it is one more query.

**What remains.** Below level 3 the gateway must prune, and does so by path (`delete_at_level_2_keeps_a_later_directory`). Another client or the leader must
remove the emptied directory first. Looking up the id of every ancestor before the removal was not built: it multiplies the queries of a batch, and under masters of 0.2.0 an outdated id would
leave a directory listed permanently.
