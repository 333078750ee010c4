# A grantee's `fsck` succeeded without checking the owner's uploads or trash

**Found by** a model that read the code (uploads), and the model that fixed it (trash).

**How it showed.** While the owner had an unfinished upload, a grantee's `fsck /owner` exited with 0 and reported `is_complete`. Its `fsck /` also omitted the owner's trash.

**Cause.** The masters hide uploads from grantees, and the command took the shorter list for a complete one. For a team, the trash of `/` is only its own, although the root lists its grantors too.

**Fix.** The first query of the check tells whether a grantor of the path has a hidden upload. If so, `is_complete` is false and the exit status is 1. `fsck /` lists the trash of each grantor.

**Rejected without being built.** Considering only the uploads below the path would let a grantee probe their names. Failing every check by a grantee would make the command useless to it.

**Tests.** `test_check_by_a_grantee_is_incomplete_beside_a_hidden_upload` and `test_check_of_the_root_covers_the_trash_of_a_grantor` failed before the fix.

**Cost.** A grantee learns whether the owner has any upload, and its check then exits with 1 for every path of that owner. Masters before 0.3.0 cannot tell, so under them it always does.
`lost_files` has the result for the readable files. A check needs one more query, and that of `/` two for each grantor.
