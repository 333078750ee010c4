# `audit` and `fsck --deep` missed damaged headers of open replicas

**Found by** a model that followed up other testers' leads (`audit_misses_damaged_last_header.py`).

**How it showed.** With a flip in the last header of all three open replicas, both commands reported nothing, and the file was
unreadable after a restart.

**Cause.** A scan takes a bad last header for the end of the file. The deep check found the damage, but its reply had no field for
it.

**Fix.** A power cut leaves each sector old or new, so the sector after the last record must be zeros, a header or the start of an
index. `audit` reports anything else. `fsck --deep` names a replica with a damaged header or index. It does not count the bytes as
lost, since they are still readable.

**What remains.** Without the committed length, `audit` cannot tell a zeroed last header from an append that a power cut
interrupted.

**Cost.** One more sector read for each open replica in an audit.

**Tests.** `OpenReplicaTest.DeepCheckAndAuditReportADamagedLastHeader` failed before the fix, and two further cases check that
there is no false alarm. The script passes.
