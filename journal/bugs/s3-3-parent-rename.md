# Last-Modified ignored the rename of a parent

**Found.** The model that [changed the source of that date](s3-3-last-modified.md) listed the case. After a directory with an older file was
renamed into place, `If-Modified-Since` gave 304 for other content.

**Cause.** The date was the file's own change time. That of a directory cannot serve, because it advances with every sibling.

**Fix.** From level 3, a directory records when it was last linked together with entries, by a rename, an undeletion or a snapshot. A file's
metadata includes the latest such time of its ancestors, and the gateway reports the later of the two.

**Test.** `test_rename_of_a_parent_directory_advances_last_modified` and `RemovalTest.FileReportsTheLastMoveOfAnAncestor`.

**Cost and limits.** Each returned entry walks its ancestors. The objects of a snapshot have the date of that snapshot.
