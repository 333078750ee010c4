# Dropping and restoring copies

**Problem.** A cold chunk has one replica, and assessment, repair, drain, deletion and the reports all took one replica for an emergency. Removing the other two is the only
step in rackfs that lowers redundancy on purpose. The alternatives below were judged by reading, not built, unless they have a figure.

| Question | Options | Choice |
|---|---|---|
| What proves the kept replica | The encoder's reads; the last scrub; or reading it again | Reading all 18 members again. The encoder may have read another replica, and the backup that a reduction waits for can come a day later. It costs 1.5 disk bytes for each byte, and no network |
| The unit of `ReduceCopies` | One chunk; or a stripe, whole or not at all | The stripe, because spread is a property of all members. A partly valid command changes nothing |
| Members that keep three copies | Ignore them in the spread; or match them too | Match them. Otherwise six servers could take six single copies and all replicas of a seventh member |
| Where the wait for masters and backups is | In the deletion check; or before the reduction | Before. Pending deletions are unlisted and not repaired, and the wait can last days |
| How a restoration is recognized | A third state of the copy count; a set in the leader; or the length of the replica list | The list. Every other chunk lists three replicas even when they are lost, so it needs no state and survives a failover |
| How a new leader finds such chunks | A scan of the chunk table; or an index | An index of the chunks whose replica count differs from their copy count. The existing one holds only fourth replicas, so it would also have missed a single copy with two |
| The destination of a drained single copy | The substitutes of its copyset; or a disk that is reserved when it is queued | The reservation. With no kept replica, every chunk would have the same few substitutes, all of which its stripe may forbid. Each source has 32 usual destinations, which bounds the repair groups |
| A rebuild without a valid disk | Wait; or break the limits | Break them, and move the member later. After the loss of three of ten racks only 14 positions are left for 18 members, and reads fail until a rebuild |
| The report of a degraded stripe | As for standard chunks that only parity holds; or by margin | By margin. One dead server would otherwise print "at risk" for data that survives five more |

## Mistakes

- The survey counted a planned move as done, so a crowded stripe was reported as spread while its copy waited in the queue.
- The headline chose its promise by the cold bytes of the last survey. After a failover, and while all cold chunks were being restored, it claimed three racks for every chunk.
- An unused single copy that is held for a backup would have made the data "unavailable" while its server was silent.

A model's review of the reduction found three losses, none in the command itself:

- A replacement held only the unreferenced members of the old stripe. One that left it for the standard class and was then purged was missing from the latest backup's stripe.
- A drain took the best disk as a rebuild does. With one writable rack it put eight members there and reported that the source could be removed.
- The held parity of a replaced stripe cannot be rebuilt, and its loss was not reported.

## Safety rules

Each rule was disabled in turn:

| Disabled | Failed |
|---|---|
| A good replica of every member | `ReductionTest.NeedsAGoodReplicaOfEveryMember` |
| The spread | `ReductionTest.NeedsTheSpreadAlsoOfMembersThatKeepTheirCopies` |
| The commit on every master | `CopyReductionTest.WaitsForEveryMaster`, and a test of the log |
| The commit in a backup | `CopyReductionTest.LatestBackupSurvivesTheServersOfSixKeptReplicas`, and six more |
| Deletion only from a complete stripe | `CopyReductionTest.DeletionWaitsWhileTheStripeLacksAMember` |
| Reading the kept replicas | `CopyReductionTest.KeepsNoReplicaThatIsSilentlyDamaged` |
| Only the leader's use of their result | None: the read marks a damaged replica, and the log then refuses it |

## Left as it is

- A vacant member that was deleted before the reduction keeps three copies until its stripe is replaced.
- A restore repairs the chunks that were reduced since its backup to three copies, although their stripes protect them. Reducing them at once would delete replicas that another backup may need.
