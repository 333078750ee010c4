# A pending deletion made the leader list a whole disk

**Found** by a model that repeated the timed test of `tests/scale` on a busy machine. It listed 474,509 replicas, where 278,437 are allowed. Four runs of an earlier commit listed 101,328 to 300,377, so the test could fail by chance.

**Cause.** The expected digest of a disk presumed that each pending deletion has a file of its logged length. An orphan, or a copy whose destination has restarted, is logged without a length, and a deleted replica can be absent.
The digest then still differed after the differing ranges had been listed, and the whole listing followed. Which of these cases the test produced was not traced, but every such disk had a pending deletion.

**A wrong guess.** I suspected a seal or repair between the digest and its comparison. Four rounds instead of one changed nothing: each digest that differed once differed in all.

**Fix.** Every file that the chunk table lacks lies in a differing range. The second comparison now uses the files that those listings showed.

**Test.** The existing assertion, unchanged. Before the fix, 4 of 18 first listings exceeded it; after it, 15 runs listed at most 69,120 replicas. There is no deterministic test, because the ranges need a disk with 4,096 replicas.
