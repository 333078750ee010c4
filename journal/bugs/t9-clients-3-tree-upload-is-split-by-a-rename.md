# `put -r` succeeds with its tree split between two directories

**Found by** a model that tested the clients. Another client renamed the destination during the upload. One file was under the new name and five under the old one, with exit status 0.

**Cause.** Files are published by path, and create their missing parents.

**Fix.** After its last file, a tree copy looks up each of its stored directories, and fails if the path has another id or, in an upload, is [absent](tree-upload-is-split-by-two-renames.md).
Paths relative to a directory id would avoid the split itself, but need feature level 2.

**Test.** `test_upload_does_not_split_its_tree`.

**Cost.** One query, and the memory of its path, for each directory.
