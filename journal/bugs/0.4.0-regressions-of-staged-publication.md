# Staging everything first broke or slowed mirrors that 0.4.0 completed

**Found by** a model that tested the fixes of `sync`, before their release.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With equal quotas, no run succeeded after a large file grew and moved, or replaced a directory | The old and the new entry were charged together | The old file is appended to and renamed if the quota refuses the new one. Content that displaces any entry is staged as trash | `test_quota_that_fits_both_instants_suffices` |
| After the rotation of a `--no-purge` key, no run copied anything | The new key may not discard or take over the staging files of the old one | They are left to expire, and a taken name gets a suffix | `test_run_continues_after_the_rotation_of_a_no_purge_key` |
| A run that lasted longer than `staging.lifetime` sent its files three times | Finished staging files expired before the publication | `StagingKeeper` touches them | Only the tester's script, because a test would depend on timing |
| A later run copied small files over 20 times slower than the first | Each was written with its own frame, and published by a concatenation, of which the masters admit few at a time | `SmallFileWriter` batches them, and `PublishStagingFile` publishes them | Only the tester's script, for the same reason |

`finish-sync` also called a mirror complete that a killed run of 0.4.0 had left. A state of format 1 now counts as incomplete.

I first blamed the writes alone for the slow runs, but batching them left 4,000 files at 25 and 31 s. With both changes they took 1.4 s, beside 0.8 s for a first copy. These are single runs on a busy machine, for diagnosis.
