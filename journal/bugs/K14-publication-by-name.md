# A download published the partial file of another one

**Found.** It was known from a review, and a model that tested the clients reproduced it: a `get` was held at its rename, its partial file
was deleted, and a repetition created another. The first one renamed that, and exited 0.

**Cause.** The check that the path still named the locked file, and the rename, were two steps.

**Fix.** The download links its partial file to a second name that contains its inode number, checks that this names its own file, and
renames that. Renaming the partial file away first was rejected, because it releases the name that excludes a repetition.

Without hard links, the download moves its file to a second name that all downloads share but none writes to, and checks it there. A
repetition replaces the file under that name, which fences a suspended download.

**Test.** `test_suspended_download_does_not_publish_the_partial_file_of_another` and
`test_suspended_download_without_links_does_not_replace_its_repetition` hold the rename with strace.

**Cost and limits.** One `link` and one `unlink` for each file. Without hard links, one more rename and sync, and a download that is killed
just after its last rename leaves the sticky bit on the complete file.

The race with a file that appears at the destination has [its own entry](get-replaces-newer-file.md).
