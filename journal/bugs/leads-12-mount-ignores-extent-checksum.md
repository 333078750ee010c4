# The mount ignored a failed extent checksum

**Found.** A model that followed up earlier leads replaced all replicas with those of another cluster. `cat` failed, but the mount returned
the foreign bytes.

**Cause.** After any error of its stream, `ReadCursor` repeated the read as a range read, which verified only blocks.

**Fix.** A `DataLoss` of a stream of the current version fails the read.

**Test.** `test_sequential_read_reports_a_wrong_extent_checksum`.

**Failed attempts.** This alone did not make `mount_ignores_extent_checksum.py` pass: its file has one extent, and the mount's stream starts
inside it. It passes since range reads compare the committed checksum too.
