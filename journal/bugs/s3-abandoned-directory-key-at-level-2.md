# At level 2, an abandoned S3 request for a key that ends in `/` undid a later one

**Found by** the model that fixed [the same fault at level 3](s3-16-absent-key.md). A gateway that was paused during a delete of `key/` removed the directory after its client had left and
put the key again, and a paused put revived a deleted key: 5 and 7 times in 200 tries.

**Cause.** The directory keeps its id, and below level 3 a change of its attributes advances no version. A gateway alone cannot fix that: after a put and a delete the replicated state
equals that before them, so no condition of the frozen log tells the two apart.

**Fix.** The version of a directory at level 2 is a log index, marked by its highest bit. Each master keeps the removals and attribute changes of directories outside the replicated state.
The leader waits until no pending removal or update concerns the directory, checks the version, and logs either the mutation without it or one that fails. A master that has loaded a snapshot
refuses older versions, and so does level 3. The raise to level 3 also refuses the versions of earlier lookups of absent keys, which [had been open](s3-abandoned-put-below-level-3.md).

**Test.** `test_abandoned_request_at_level_2_undoes_no_later_one`, `DirectoryVersionTest` and `OlderVersionTest`.

**Cost.** The memory for up to 65,536 more removals below level 3. Simultaneous puts of one such key repeat their attempts, as at level 3, and the creation of its directory is not batched.

**What remains.** Masters of earlier releases give no version and check none (`abandoned_request_under_masters_of_0_2_0_undoes_no_later_one`).
Their binaries cannot change, and the cause above shows that a gateway cannot make up for them.
