# A suspended `put -r --overwrite` replaces the files of a later upload

**Found by** a model that tested the clients. It stopped an upload, stored a newer tree at the same path, and continued the first. Four of six files returned to their old content.

**Cause.** The upload of each file looked up the file to replace only when its own turn came.

**Fix.** Before its first transfer, the command records the ids of the existing files in `OriginalFiles`, and each publication expects that id or no file.
Symbolic links use the same code, and so also get the condition `absent_since_version`, which they lacked.

**Test.** `test_upload_keeps_the_files_of_a_later_one`.

**Cost.** With `--overwrite` and an existing destination, the first transfer waits for one query for each entry. An existing file takes about 20 bytes.

**Second fix.** A path that others created and removed again before its turn was recreated. The upload of a new file now also asks the trash, whose paths are exact, for a deletion since the start of the copy
(`test_upload_does_not_recreate_a_removed_file`). That costs one more query for each new file with `--overwrite` or `--update`. Asking only after a refusal, and then repeating the upload, was built and dropped:
the same error means that a later upload has taken over the staging file, which the repetition would take back.

**Open.** A purge, a rename or the removal of a directory above leaves no trash entry at the path: `tree_upload_does_not_recreate_a_purged_file`.

**Failed attempt.** Every new file got the `absent_since_version` of the first lookup of the copy. That passed the test, but the removal history has only the CRC32C of a path:
the removal of an unrelated path, chosen to have the same CRC32C, ended an upload with status 1 and four of five files. After 65,536 removals by the team during a copy,
one new file in 65,536 would fail by chance, so most uploads of a larger tree would. A fix needs wider keys in the replicated history, which still omits older removals.
