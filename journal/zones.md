# Zones, and one redundancy policy

**Problem.** Placement compared only racks. With three of ten racks down, a model's test found seven of ten files of 128 chunks unreadable. The rule
"three replicas in three racks" was also written out in about twenty files, each of which zones and the cold class would have had to change.

**The policy.** `CopySpread` holds the racks and zones of some replicas, and `RedundancyPolicy` judges it. It came first, and no existing test changed for it.
`kReplicaCount` remains where it is the size of a record or a write chain, and where the counts of a status are decoded. The leader still applies the standard policy to every chunk,
since none has another copy count.

| Question | Options | Choice |
|---|---|---|
| Is a zone a requirement? | Treat it as the rack is treated; or prefer it | Prefer it. As a requirement, one zone of three would stop all writes. Only a new chunk within a single zone is refused |
| An outage | Extend the hold for mass silence; or defer the deaths, as maintenance does | Defer them. The hold stops the repair of every disk in the other zones too, which is tolerable for 30 minutes but not for a day. The overdue state already copies last replicas |
| When is a zone down? | A share of its servers; or of its racks | Racks, and at least two. By servers, the loss of one large rack could wait a day and break the bound on a rack's repair |
| The return | End the deferral at once; or after a delay | After 30 minutes. Otherwise the first racks to return end the outage, and all others are dead at that moment, because they have been silent for hours |
| Chunks in too few zones | A state of the assessment; or a scan that requests moves | The scan. The assessment would depend on the set of writable zones, and each change of that set would walk every disk. The scan needs at least 38 minutes for 150 million chunks (calculated), and tells `status` only whether a whole cycle was clean |

**A loop that the design had at first.** A trim keeps the most zones. The rebalancer could have copied a replica out of a full zone, and the trim would have removed that copy
again without end. The rebalancer now makes no move that loses a zone.

**The delay of the return across a failover.** It was in the leader's memory at first, so a new leader declared the remaining servers dead at once. Logging it would need a command,
although it affects only liveness. Deriving it on every master fails for the likeliest successor, a master that restarts with the zone, and lets one partitioned follower defer deaths.
So only a leader finds a zone down, and the masters pass the age of that finding on in their liveness views.

**Open.** The log does not check zones. The repair
benchmarks have not been run with zones.
