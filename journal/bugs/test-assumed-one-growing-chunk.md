# A test assumed that a file stays in one chunk

**Found by** a model that repeated the cluster tests: `test_new_backup_frees_a_purged_chunk_that_grew_after_the_restored_state` failed once in 30 runs.

**How it showed.** It did not fail again in 210 runs, 120 of them on one core. With random pauses of its processes, of 0.1 to 3 s, it failed in 12 of 32, always with six replicas instead of three.

**Cause.** After a stall, the writer continues in a new chunk. No chunk has then grown between the two backups, and the second one belongs to the lost history, which is rightly kept. The output of the first failure was not kept, so this is its likely cause.

**Fix.** The preparation is repeated until the file has one chunk. The assertions are unchanged.
