# A server that had lost its fence confirmed rolled-back masters

**Found by** a model that tested [the fix for formatted servers](formatted-server-confirms-by-its-name.md).

**How it showed.** At level 2, all masters returned with old disks and heard only a chunkserver whose `fence` file was deleted or zeroed.
`mkdir /new` succeeded, although `/new` was an acknowledged file.

**Cause.** Below level 3 a healthy server can lack a stamp, so a listed disk without one counts. The chunkserver reported a lost fence in the same way.

**Fix.** Every release creates `fence` when it formats a disk, so an absent file, or one without an intact sector, is a loss. The server records that in the
rewritten file until its next stamp, and reports an empty stamp instead of none. Such a report confirms no master. An intact stamp on another of its disks still counts.

**Cost.** As at level 3, masters that restart after all servers have lost their fences need `accept-restore`. The master and the chunkserver must both run this release.

**Test.** `test_server_with_a_lost_fence_confirms_no_master_at_level_2` failed before the fix.
