# A failback with `--overwrite` left a false conflict

**Found by** a model that audited the promises with random failovers.

**How it showed.** A directory was renamed alike at both sites. After a failback with `--overwrite`, the next change of one of its files was a conflict, although nobody had written the first site since.

**Cause.** The file was equal, so it got no origin, and its move still followed the last mirrored instant.

**Fix.** A failback with `--overwrite` gives such a file an origin. Without that option, the move remains someone else's.

**Test.** `test_equal_rename_at_both_sites_is_no_conflict_after_an_overwrite`. **Cost.** One update for each such file.
