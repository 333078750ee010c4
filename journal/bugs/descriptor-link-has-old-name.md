# `/proc/PID/fd` has the old name of a renamed file

**Found.** It was documented. The link of an open file does not follow another client's rename.

**Cause.** The link reads only the dentry cache, and a lookup moves only the dentry of a directory.

**Not fixed.** A prototype queried the name of each open file every millisecond, in place of a recall. A probe then called `rename` on the mount, which answered without a mutation.

| 50 renames by another mount | `new` | `new (deleted)` | `old (deleted)` |
|---|---|---|---|
| Alone | 50 | 0 | 0 |
| Beside a loop of `stat` on the old name | 3 | 5 | 42 |

A negative lookup of the old name unlinks the dentry, [even after it has moved](mount-8-getcwd-after-rename.md). Unlike that of a directory, no lookup finds it again, so the link stays wrong until the file is closed, and no
complete fix exists. The prototype was withdrawn. To be right in the first case when the rename returns, every rename of an open file would also have to wait for the holders, each of which needs a lock
that its own rename can hold.

**Test.** `test_descriptor_link_follows_the_rename_of_another_client` is an expected failure.
