# An unreadable, unacknowledged log record stopped the masters

**Found by** a model that tested the core (`unreadable_last_record_stops_masters.py`).

**How it showed.** A cluster-wide power cut left the sector that a majority of the masters was writing unreadable, which the manual allows. They all counted as
damaged, and elected no leader until `recover --allow-damage`.

**Cause.** With one write for each record, two histories leave the same disks. In one, three of five masters lose power while they write a record. In the other,
they sync and acknowledge it, and its sectors decay. No loader or election rule can resume after the first without silently losing the commit of the second.
A group of three wrote [a copy](leads-3-three-masters-lose-commits.md), but at the same time, so one power cut could destroy both.

**Fix.** Every group writes the copy, and syncs it before it writes the segment. The format and the loader are unchanged.

| Power cut | Copy | Segment | Result |
|---|---|---|---|
| During the first write | Any content | Ends before the record | Intact; the record was not acknowledged |
| During the second write | Valid | Any content | The record is restored |
| After both, and both decay | Unreadable | Unreadable | Damaged, as before |

A group of five now also restores a last record that has turned to zeros.

**Rejected.** Dropping an unreadable last block loses the commit of the second history. So does an acknowledgement between the two writes, within a shorter window.

**Cost.** A commit takes two consecutive syncs, and a group of more than three writes twice the bytes. These are three alternating 1 s runs of `paxos_benchmark`,
with all masters on one disk of a loaded machine.

| Masters | Median lone commit, before | After | Commits a second of 256 callers, before | After |
|---|---|---|---|---|
| 5 | 0.42 to 0.60 ms | 0.85 to 1.15 ms | 122,000 to 125,000 | 91,000 to 102,000 |
| 3 | 0.69 to 0.75 ms | 0.89 to 1.09 ms | 74,000 to 111,000 | 76,000 to 84,000 |

A start with an unreadable segment still waits a minute for the error to pass. The zeros that extend a segment have no copy. The fix assumes that the file system exposes
an extension only after its data is written; otherwise an unreadable block directly after the record counts as damage.

**Test.** `InterruptedAppendTest.UnreadableFirstWriteIsDropped` failed before the fix, with three and five masters. Its siblings cover the other two rows.
Two tests of `PaxosNodeTest` that count syncs now expect two for each record. `DamageThatTheSnapshotCoversLosesNoLaterRecord` lost its precondition of two
segments in the new schedule, and now selects a follower instead of the first master.
The expected failure of [one stream's share](K27-one-stream-share.md) passed by chance, and is no longer strict: eight start times gave 33 to 89%, with a limit of 70%.
