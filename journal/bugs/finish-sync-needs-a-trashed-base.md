# `finish-sync` needed a file that had left the trash

**Found by** a model that reviewed the fix for [discarded content](quota-discards-the-content-of-a-publication.md).

**How it showed.** A log was rotated. The run replaced `log`, and stopped before it created `log.1` from the old content. Once that had left the trash, `finish-sync` failed.

**Cause.** The journal named the replaced file as the base of the copy.

**Fix.** If the plan replaces, extends or deletes a base before the copy can be sure to exist, the staging file of the copy first receives the base's extents. The journal then needs only staging files.

**Wrong guess.** This had been rejected for charging the data twice. But the publication consumes the staging file, so the peak is that of the finished run. If the quota refuses the staging file all the same, the run uses the base as before.

**Tests.** `test_finish_sync_needs_no_base_from_the_trash`, `test_rotation_sends_only_new_bytes_within_a_tight_quota`.

**Cost.** About five more requests for each such file. No data moves.
