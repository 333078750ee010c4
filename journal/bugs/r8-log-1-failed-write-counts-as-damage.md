# Masters that restarted on a full disk marked their logs as damaged

**Found by** a model that tested the log (`full_disk_restart_damages_masters.py`).

**How it showed.** The masters restarted while their XFS file systems were full. They elected no leader, even with free space and after another restart.

**Cause.** A record's copy overwrote allocated blocks, but the extension of its segment got ENOSPC. At the next start the loader wrote the copy to the segment,
and took any failure of that write for damage, which the next record made durable. Groups of five had been affected since they [write copies](t8-core-1-unreadable-last-record.md).
A sync that failed for a minute, and a read-only file system, also counted as damage.

**Fix.** The loader retries each write or sync for a minute of its own, and then fails the start with the cause. It opens a segment for writing only to restore a record.
After ENOSPC it removes an incomplete snapshot and then the log's reserve, which otherwise only a started master would release.

**Rejected.** Dropping the copy can lose an acknowledged record. So can replaying it only in memory, because the next appends overwrite the copies.

**Cost.** A master whose open segment stays unwritable exits instead of fetching its state from a peer, and the recovery commands refuse its directory. The operator
must repair the disk, copy the directory to another one, or replace the master. The systemd unit restarts a master whose disk was full for more than a minute.
[A later fix](unwritable-log-sector-blocks-the-start.md) removed this cost for an unwritable sector.

**Test.** The seven cases of `LoaderWriteFailureTest` failed before the fix. The script passes with three and five masters.
`LoneCommitTakesTwoSyncsAndOneRoundTrip` now also counts the syncs, since its time limit admits a third.
