# `audit` and `fsck --deep` missed damaged headers of open replicas

**Found by** a model that followed up other testers' leads (`audit_misses_damaged_last_header.py`).

**How it showed.** With a flip in the last header of all three open replicas, both commands reported nothing, and the file was
unreadable after a restart.

**Cause.** A scan takes a bad last header for the end of the file. The deep check found the damage, but its reply had no field for
it.

**Fix.** A power cut leaves each sector old or new, so the sector after the last record must be zeros, a header or the start of an
index. `audit` reports anything else. `fsck --deep` names a replica with a damaged header or index. It does not count the bytes as
lost, since they are still readable.

**A second fix.** `audit` still accepted a zeroed last header, and `fsck --deep` exited 0 with the headers of all three replicas
damaged, although a restart would have made the record unreadable.

- A deep check now counts the bytes of a record as damaged if its header is damaged and the file has no stored index. That is what
  the next process would find.
- `audit` reports any data that follows a zero sector after the last record. It reads three times, because a running server may be
  appending. An append that a power cut has interrupted can leave the same bytes. The file alone cannot distinguish the two, and a
  replica that cannot be verified must not count as good.

**A third fix.** A zeroed record of under 4 KiB left only zeros, like those that a writer put ahead of small appends, and this file claimed that
no check could find it. The writer now fills with `0xff`, which every release skips and a seal removes, so `audit` reports zeros after the last record.

It still accepts them where an earlier release may have written them: up to the end of the file, after more than 32 KiB of records, in a chunk that was allocated below level 3.
No check of the file can close that: it equals, byte for byte, an intact file of 0.2.0 with one record less and its padding, and `audit` has only the disk.
A truncation between two records leaves no trace either, so `audit` says that it has not checked the length of open replicas.

**Cost.** `audit` reads up to one more frame for each open replica, and can fail on a disk after a power cut until its replicas are sealed.

**Tests.** In `OpenReplicaTest`, `DeepCheckAndAuditReportADamagedLastHeader` failed before the first fix, and
`DeepCheckCountsARecordWithoutAHeaderAsDamaged` and `AuditReportsDataAfterAZeroedLastHeader` before the second, and
`AuditReportsAZeroedLastRecordOfOneSector` before the third. Three further cases check
that there is no false alarm.
