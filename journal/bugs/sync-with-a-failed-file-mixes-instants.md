# A `sync` in which a file fails leaves no instant (open)

**Found by** a model that reviewed the staged publication.

**How it shows.** A pack exceeds the quota, and the destination gets the new index without it. `sync` and `finish-sync` exit with 1 and say so, and the replaced files are in the trash.

**Failed attempt.** A prototype ended the run before its publication if any file could not be staged. `test_sync_with_a_failed_file_keeps_the_previous_instant` then passed, and
`test_failed_file_is_named_and_postpones_only_the_deletions` failed: one lost file of the source would keep all later changes from the second site, which the manual excludes, and which
[was a bug](0.4.0-mirror-8-one-file-stops-the-others.md). Publishing only the new files was rejected on paper, because the index files of restic are new ones too.

Both promises hold only if the destination keeps the previous instant beside the new files, as a snapshot that the quota would charge in full.
