# An S3 delete removed a directory that was made after it

**Found by** a model that tested the clients. During a batch delete, `mkdir` recreated a directory that the delete had removed. It was gone after the response, in 10 of 10 runs.

**Cause.** The masters remove emptied parents together with the object, but the gateway then pruned the same paths again, as older levels require.

**Fix.** From level 3 on, the gateway prunes only a directory whose own key the request deletes.

**Test.** `test_delete_keeps_a_later_directory`.

**Cost.** A query for the feature level replaces the lookups of the parents. Below level 3 it is one more query.

**Below level 3** the gateway must prune. It now looks up the parent of each object or directory before it removes that, and prunes only the directory with that id. The removal
expects the child's id, which shows that the parent is the one that it emptied. `test_delete_below_level_3_keeps_a_later_directory` failed before at both levels.

An earlier design looked up every ancestor first, and was not built because it multiplies the queries of a batch. This one adds a query for each distinct parent.
A leader of 0.2.0 ignores ids, so it can remove a newer object in a newer directory. Under it the gateway therefore [prunes by path](r7-client-2-delete-leaves-directory-under-old-masters.md).
