# After a restore, `drain` called a dead server with the only replica safe to remove

**Found by** a model that tested the operator's tools (`drain_of_dead_server_ignores_moved_replicas.py`).

**How it showed.** The replicas had moved since the backup, and the one server that still had them was down. Its drain ended at once.

**Cause.** [The unknown content of a dead server](operator-3-drain-ignores-unlisted-replicas.md) did not block, because outside a restore the masters
know every disk that can hold a replica.

**Fix.** In a cluster that has accepted a restore, an unavailable disk blocks `drain` and `remove-server` while any chunk has no replica on a live
server.

**Cost.** The state does not record whether a dead disk was listed in this epoch, so the rule also applies long after the restore. Purging the lost
files ends the wait.

**Test.** `RestoreDataTest.DeadServerIsNotRemovableWhileARestoredChunkIsLost` failed before the fix. The script passes in both modes.
