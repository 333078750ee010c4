# `..` missed a move during a withdrawn grant

**Found.** A model that tested the mount had its current directory in another team's tree, which moved it while the grant was withdrawn.

**Cause.** The list of directory changes covers only current grantors, and the mount advanced its version past the move.

**Fix.** A withdrawal makes the grantee's next list incomplete, so its mounts check all directories. After a new grant, the sweep recalls
the root's tree if that has newer changes.

**Test.** `DelegationRecallTest.DirectoryChangesAreIncompleteAfterAWithdrawal`. In `directory_move_is_missed_after_regrant.py`, `../name`
now fails with `EIO`.

**Cost and limits.** A directory that was in use during the withdrawal may have to be entered again.
