# After a killed `sync`, a path had content that the source never had there

**Found by** the audit, whose check was then weakened to accept it (N84), and reproduced by a model that checked the known issues.

**Cause.** A directory was renamed before its files were updated or deleted. Likewise, a file that had moved and grown received the new bytes at its old path.

**Fix.** A directory or file is renamed only if all its content is what the source has at the new path. Otherwise each file moves by itself, and one that has grown is published as a copy that shares the data.
Updating before the rename, the suggested fix, only moves the wrong content to the old path. The audit again requires a version of the same path.

**Cost.** A renamed directory with one changed file takes requests for each file. The prefix of a file that moved and grew goes to the trash.

**Test.** `test_failed_run_leaves_no_content_at_a_path_that_never_had_it`, and the audit's check `mirror`.
