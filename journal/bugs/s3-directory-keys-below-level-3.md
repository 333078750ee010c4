# Below level 3, listings showed the directories of a deleted key

**Found.** The model that fixed [this](s3-11-phantom-directories.md) at level 3 listed it. At levels 1 and 2, listings and `HEAD` showed `a/` and `a/b/` during
100 deletes of `a/b/object`.

**Cause.** The frozen log cannot remove a file and its empty parents in one command.

**Fix.** The logged removal keeps the flag `removes_empty_parents`, which changes no replicated state below level 3. Each master notes the parent that it has
emptied, and tree listings omit such directories until they change. The gateway removes them as before. If it has not after 5 to 10 s, the leader does.

| Rejected without being built | Why |
|---|---|
| Remove the parent recursively | `undelete` would not find the object by its path |
| Mark the parent with an attribute | Older gateways and level 3 would then keep it |
| Let the leader log both removals at once | A master can answer a query between two commands |
| Refuse listings meanwhile | `aws s3 rm --recursive` lists while it deletes |

**Test.** `OlderLevelTest.EmptiedParentsAreUnlistedAtOnceAndRemovedByTheLeader` and `test_listing_has_only_keys_that_were_put`.

**Measured.** With the leader paused repeatedly, eight clients made 1,500 puts and deletes at each level beside a listing loop, with no wrong answer. After a gateway was killed in a batch delete,
the leader removed about 590 directories in 11 s. A batch delete of 1,000 keys in as many directories took 2.0 to 5.0 s in three runs, and 3.0 to 3.8 s before, at a load of 80.

**What remains.** A master of an earlier release shows the directories (`listing_by_masters_of_0_2_0_has_only_keys_that_were_put`), and so does one that loads a snapshot from
between the steps. After a gateway is killed, `DeleteBucket` can fail for those 10 s although the listing is empty.

A gateway cannot hide them in place of a released master: between the two commands, that master gives the same answers for an emptied directory as for one that `mkdir` has made,
which a listing must show.
