# A log of small synced appends could not be read from busy disks

**Found by** a model that tested the storage layer (`small_appends_unreadable_on_busy_disk.py`).

**How it showed.** `cat` of 10,000 lines of 16 bytes returned nothing in 60 s while eight streams read other files.

**Cause.** Each append takes a sector, so one request needed about 150 disk reads, each queued separately. The call expired, and
the retry started again.

**Fix.** A disk read covers up to 4 MiB of such records, and a request that has taken 500 ms returns the blocks that it has.
Clients already continue after a prefix.

**What remains.** Repair and scrubbing still account for such replicas by their logical bytes, so they can take more of a disk's
time than their share.

**Cost.** A running read of tiny records holds up to 4 MiB instead of about 256 KiB.

**Tests.** `OpenReplicaTest.ReadOfTinyRecordsOnASlowDiskReturnsAPrefix` failed before the fix. The script reads the file in 4.9 s
under that load.
