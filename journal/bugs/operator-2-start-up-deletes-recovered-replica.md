# Start-up deleted the intact one of two files of a chunk

**Found by** a model that tested the operator's procedures (`start_up_deletes_recovered_replica.py`,
`recovered_file_displaces_good_replica.py`), and independently by a model that tested the storage layer (storage-3).

**How it showed.** The manual's recovery copies a replica file to any disk. If that disk had a partial copy of the chunk, the
restart removed the intact file. In the other direction, a damaged file displaced a good replica.

**Cause.** Start-up took a second file for the remains of an interrupted repair, and kept the one with the higher placement index.

**Fix.** The other files are duplicates (`DuplicateSet`). They are sources of a repair in place and, if their stored checksums
yield the committed CRC, of other servers' fetches. They are removed with the replica, or once it has been read from the device
and has matched the committed CRC. After a start, each replica that has a duplicate is read at a tenth of the disk's bandwidth, so
that damage becomes a finding soon. `audit` lists every file.

**Rejected, without building them.** Reading both files at start-up would keep a disk out of service for as long as an operator's
copy of a whole disk takes to read. Reporting every chunk with two files as damaged would make false reports.

**Cost.** A file that a power cut leaves behind during a repair takes space until the next scrub of its chunk. A server that
returns to 0.2.0 deletes duplicates as before.

**Tests.** Four of the five `DuplicateTest` cases failed before the fix. The three scripts pass.
`PowerCutTest.RepairKeepsTheOldReplicaUntilTheNewOneIsDurable` assumed that start-up leaves one file; it now verifies the replica
before it checks that.
