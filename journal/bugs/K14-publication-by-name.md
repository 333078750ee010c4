# A download published the partial file of another one

**Found.** It was known from a review, and a model that tested the clients reproduced it: a `get` was held at its rename, its partial file
was deleted, and a repetition created another. The first one renamed that, and exited 0.

**Cause.** The check that the path still named the locked file, and the rename, were two steps.

**Fix.** The download links its partial file to a second name that contains its inode number, checks that this names its own file, and
renames that. Renaming the partial file away first was rejected, because it releases the name that excludes a repetition.

**Test.** `get_publishes_other_partial_file.py` passes. The window needs a tracer, so the suite has only the older test that replaces the
partial file earlier.

**Cost and limits.** One `link` and one `unlink` for each file. A file system without hard links keeps the window.
