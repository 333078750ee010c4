# Last-Modified decreased at level 1 (partly fixed)

**Found.** The model that fixed [this](s3-3-last-modified.md) from level 2 on listed it. `put --overwrite` of a file from 2001 moved the date back to 2001.

**Cause.** Level 1 stores no time of a file that its writer cannot choose.

**Fix.** It does store when the replaced file entered the trash. If a file without a change time is no newer than its predecessor at that path, queries report that time.

| Rejected without being built | Why |
|---|---|
| The parent's modification time | Each new sibling would fail `If-Unmodified-Since`, and make `sync` copy the file again |
| An attribute that the leader adds | It would be visible, count against the limits of attributes, and miss renames |

**Test.** `test_replacement_at_level_1_does_not_decrease_last_modified`, for a put and a rename.

**Cost.** While the trash is not empty, a query of such a file builds its path and searches the trash once. That was not measured.

**What remains.** The date falls back once the predecessor leaves the trash (`purge_at_level_1_does_not_decrease_last_modified`). Nothing records a predecessor that was renamed
or deleted with its directory, or an earlier modification time that is set in place.

No complete fix exists. After the purge, the frozen state of the file equals that of one which never had a predecessor and must report its own time. A time in a master's
memory would be lost at its restart, and the date would decrease then.
