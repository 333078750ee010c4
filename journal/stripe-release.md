# One rule for leaving a stripe

**Problem.** Four rules decided whether a stripe may go: three healthy disks, two healthy racks, three racks that were not declared dead, and, in the log for a standard stripe, none.
None asked what would protect the members afterwards, and none counted the holds of a backup. A model that reviewed the design of 0.4.0 found that, and testers showed six losses from it.

**Decision.** A live member leaves a stripe only with three copies on healthy disks and, if a file references it, an intact stripe of the other class. The leader applies that at every level,
in one file through which all such commands pass. From level 5 on, the command names the healthy disks, and the log repeats the check.

| Option | Verdict |
|---|---|
| Pass freed parity through the deletion check | Rejected. The stripe's record is gone by then, so the parity could not decode anything |
| Name the unhealthy disks, which are fewer | Rejected. A disk that the leader knows nothing about would count as healthy |
| Check the spread of the other stripe in the log | Not built. It needs the leader's matching of members to disks. The log checks that the stripe is committed |
| Regroup through a standard stripe | Rejected. It lowers the tolerance from six servers to three |
| Regroup only whole stripes | Rejected. Three stripes with 8 of 12 members would stay at 1.75 times their data, and RS(12,6) could never become RS(10,8) when three zones are named |
| Keep a chunk in two cold stripes for a while | Rejected. Every index, rebuild and read assumes one |
| Encode all new stripes, and commit them in one command | Chosen. One job encodes them in turn, because jobs that wait for each other could take all slots. It makes at most four, so stripes with 10 of 12 members are narrowed instead |
| Replace in the reserve of full disks | Not built. The default reserve is one chunk |

**Two removals without a replacement remain,** and both need the three copies. One ends a vacancy after 88 days, because purged data must be gone after 90. The other frees 32 chunks, or one replica for each disk,
when full disks refuse all writes, because a purge would otherwise never make room.

**Wrong guess.** That a cluster which accepts writes can also encode. With five of twelve servers writable, it had no shape for new stripes, and a purge freed nothing. Replacements now run without one.

**Costs.**
- The last members of a cold stripe keep six parity chunks, so one chunk takes seven times its size until new chunks or a regrouping fill the stripe.
- A return to the standard class keeps the cold parity until the standard parity is committed.
- A purged member of a replaced cold stripe keeps its space until the next backup.
- A stripe on which a lost file depends stays, so its other members have no parity until that file is removed.
