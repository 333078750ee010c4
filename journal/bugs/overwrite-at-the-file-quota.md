# An overwrite was refused at the file quota

**Found by** a model that tested the clients, as a lead. `put --overwrite` of 10 MiB from a pipe failed with "the request adds 1" for a team at its file quota, although it adds no file.

**Cause.** An upload that takes more than one commit needs a staging file, which counted as a file. Large local files and S3 puts take the same path.

**Fix.** From level 3, a staging file whose target exists is charged like a part: only its bytes count. The publication checks the difference, so it is refused if the target is gone and the quota is full.

**Test.** `test_overwrite_from_a_pipe_succeeds_at_the_file_quota` and `QuotaChargeTest.StagedReplacementCountsAsAFileOnlyIfItAddsOne`.

**Limits.** The charge is replicated state, so levels 1 and 2 keep the refusal. The bytes of an upload still need quota beside the file that it replaces.
