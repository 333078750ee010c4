# Under masters of 0.2.0, concurrent puts and deletes left a directory key

**Found by** a model that tested the client fixes. After 1,500 rounds of puts and deletes of one key, two keys that ended in `/` stayed listed.

**Cause.** The gateway had begun to [prune by id](t5-clients-2-delete-prunes-later-directory.md). Those masters ignore the id that a removal expects, so it can empty a newer directory, and their leader prunes nothing.

**Fix.** If a directory is missing or has another id, the gateway looks up an absent path. Masters that report no namespace version are of an earlier release, and it then prunes by path again.
[A later fix](delete-leaves-directory-under-old-leader.md) replaced that lookup.

**Test.** `test_delete_under_masters_of_0_2_0_prunes_the_parents_of_a_newer_object` failed before.

**Cost.** One more query in that case. Under such masters a delete can again remove a new empty directory that replaces the one that it emptied.

**Why no fix is possible.** The released leader removes whatever has the path when the request arrives, and a request can be delayed after any check of the gateway.
So a gateway that removes can remove a newer entry, and one that does not leaves a key that nobody put.
The expected failure `test_delete_keeps_a_later_directory_after_a_failover_from_0_2_0` shows that removal if an upgraded leader takes over during the delete.
