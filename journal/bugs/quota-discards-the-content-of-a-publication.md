# A lack of quota discarded the content that `finish-sync` needed

**Found by** a model that mirrored random changes under a tight quota.

**How it showed.** `sync` failed for the quota while it published, although that fitted both instants. `finish-sync` then found the staged content discarded, even with a higher quota.

**Cause.** Files grew before others had shrunk. A refusal for the quota discarded the staging file, which is right only while no journal names it.

**Fix.** The files that shrink are published first. Content that a journal may name stays.

**Tests.** `test_files_shrink_before_others_grow` and `test_publication_that_exceeds_the_quota_can_be_finished`.

**Cost.** The content of a file that exceeds the quota stays charged until the publication succeeds or a later run has superseded it.

A publication could also [need a file from the trash](finish-sync-needs-a-trashed-base.md).

**Regression.** A model that tested this fix found that the kept content failed the next run for the quota although the source had shrunk.
A run whose staging fails beside an earlier journal now discards the obsolete content and starts over (`test_content_of_a_stopped_publication_does_not_fail_the_next_run`). It names the files that failed the first time too.
