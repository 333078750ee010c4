# Below level 3, an S3 delete of a sibling failed `put -p --overwrite`

**Found by** a model that tested the client fixes. Deleting `dumps/monday` failed the upload of the new path `dumps/tuesday`.

**Cause.** The upload requires that its path [has stayed absent](t7-clients-3-overwrite-recreates-removed-path.md). Below level 3 the emptied parent is pruned by a removal of its own, which counted for all paths below it.

**Fix.** There, the leader's history omits the purge of an empty directory below the top level, as level 3 omits pruned parents. That history is not replicated, so the log computes the same.

**Test.** `OlderVersionTest.PathStaysAbsentWhenItsEmptiedParentIsPruned`.
