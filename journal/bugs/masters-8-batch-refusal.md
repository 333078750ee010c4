# A batch failed for the budget of another team

**Found.** A model that tested the masters wrote to its own directory and to a full one at once, and all requests failed
(`batch_is_refused_for_other_team.py`).

**Cause.** The leader could refuse only a whole batch.

**Fix.** It replaces a refused operation with one that fails in the log, and returns the real refusal. Omitting the request would be unsafe,
because a result tells the client that no earlier attempt will take effect.

**Test.** `FaultyClientTest.BudgetOfAnotherTeamFailsOnlyItsPartOfABatch`.

**Cost and limits.** A retry after a failover can see the placeholder's error, an invalid path.
**Final fix.** The placeholder carries the refusal, which level 4 records as the result (`FaultyClientTest.RetryOfARefusedPartOfABatchRepeatsTheRefusal`). It is a field beside the operation, so level 3
ignores it and the leader needs no branch for the level.
