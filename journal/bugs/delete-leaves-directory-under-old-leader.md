# Under a leader of 0.2.0 with upgraded followers, an S3 delete left a directory key

**Found by** a model that tested the S3 fixes. After concurrent puts and deletes of one key, its emptied parents stayed listed.

**Cause.** The gateway [prunes by path](r7-client-2-delete-leaves-directory-under-old-masters.md) if the masters ignore the id that a removal expects. It learned their release from a query,
which any master answers, but only the leader checks the id.

**Fix.** The query is gone. A leader before 0.3.0 sends no `history_version` with the reply to a mutation. The client counts such replies, and a delete prunes by path if the count has grown since its start.

**Test.** `test_delete_under_masters_of_0_2_0_prunes_the_parents_of_a_newer_object` failed before with upgraded followers.

**Cost.** None. From the code, one case remains: the old leader removes a newer object in a newer directory and stops before its reply, and an upgraded leader answers the repetition.
Asking the leader after the removal was rejected, because that would also miss every change of leader between the reply and the question.
