# Placement and registration after a restart

**Problem.** With 12,000 servers, a restart under load made appends wait for 55 s while most links were idle, and all servers were live only after 50 s.
[The first bug](bugs/0.4.0-limits-1-placement-stays-on-the-first-servers.md) and [the second](bugs/0.4.0-slow-registration-under-load.md) have the causes.

## The first servers

One run each on separate machines, with 450 servers, 320 writers at a quarter of the capacity, and everything down for 5 s, which the waits include:

| Version | Appends: p99; longest, s | The busiest rack afterwards, in shares of the new replicas |
|---|---|---|
| 0.4.0 | 27; 44 | |
| The start of this work | 12; 36 | 3.8 |
| Sets replaced and open chunks sealed on growth | 23; 43 | 3.5 |
| Also a delay of the allocations | 9.0; 10.4 | 1.3 |

In one run with 11,940 servers and 60,000 operations/s, the longest append took 17.6 s, of which 5 were the outage. **By the measure of the 55 s, that misses the required 15.** The busiest rack got 1.9 times its share of the
replicas during the restart, and 1.5 times afterwards. From the return of the power, the masters answered after 1.6 s, at most 41 servers were live until 4.7 s, appends resumed at 7 s, and the backlog filled some uplinks until 12 s.
The leader logged about 250 registrations a second in the first two seconds, and 1,300 later. Whether the start of 60 servers on two cores, their heartbeat interval or the leader caused that slow beginning was not traced.

**A wrong guess.** I expected the clients' backoff to spread their allocations over the registrations, and the seals to correct the rest, so I left the delay out. In fact about 1,900 chunks
went to one chain within a second. The leader sealed 1,166 of them, but their bytes were already queued for that chain. The seals are still needed when racks return minutes apart.

| Option | Judgment |
|---|---|
| Keep no set that was chosen while many disks were silent | A long outage of a zone would then end the active sets, and raise the risk of loss |
| Replace all sets when the writable disks have grown by a quarter | Chosen. The return of one rack changes nothing |
| Give chunks a small capacity or a lifetime while few disks are writable | Many small chunks in a long outage, and old clients ignore a lifetime |
| Seal the chunks of crowded racks continuously | It would not end where crowding is intended, as in the rack of the only writer |
| Seal them once for each growth | Chosen. In the order of their ids it kept the chunks in use and sealed only their spares, so the order is random |
| Delay allocations while the writable disks keep growing | Each further rack of a staged start would stall the running writers again |
| Delay them once after an outage, for 4 s at most | Chosen. Three placements for each writable rack pass, so a light load notices nothing |
| A hard limit of sets for each rack | Unequal zones can make it unsatisfiable. The best of up to 32 candidates is taken instead |

Modelled, each change by itself: without the replacement, a rack had 33 times its share after three of 100 racks had returned first. Without the spread over racks, it had 2.3 times with 200 racks and 3.1 with 400,
even without a restart. Both are now under 2 for 20 seeds. The modelled yearly loss was 0.0456% without that spread and 0.0458% with it.

## Registration

`bench/scale` restarted 3,000 modelled servers beside 15,000 operations/s of 500 sessions. The machine had a load average of 150 to 175, so the leader's loop had half a core, and was saturated.

| Change | Until all were reconciled, s | Clients' p99, ms |
|---|---|---|
| None, alternating with the next row | 17.1, 16.6 | 72, 65 |
| A fifth of each turn, 64 runs in a slice, 256 at once; not measured separately | 11.6, 10.6 | 165, 65 |
| The same, alternating with the next row | 9.0, 9.0 | 87, 65 |
| Also deferred walks in the order of the queue | 7.5, 7.6 | 72, 122 |

The last row took 3.6 s of the loop's CPU time, clients included, and runs with 12,000 servers starved on this machine. On separate machines, all 11,940 were live after 13 s instead of 50, in one run.
The remaining profile is flat: six steps of the queue, two log commands and a handshake for each server.

## Young clusters

A set kept its servers for 16 GiB, so a young cluster had few pairs of sources, and its short repair took twice the time of an even spread. A set now takes a sixteenth of the data of a mean disk, between 64 MiB and 16 GiB.
These figures are modelled, for 3,000 disks:

| Mean data of a disk, GiB | Largest set before; after, GiB | Disks beyond the rebalancer's old tolerance, before; after |
|---|---|---|
| 4 | 16; 0.75 | 735; 0 |
| 32 | 32; 5.3 | 1,851; 0 |
| 256 | 48; 35 | 271; 285 |
| 1,024 | 64; 64 | 1; 0 |

At the full count, one repair of 1.8 GB took 36 s where an even spread allows 31, of which 30 were the dead timeout. It had a fifth of the bytes of the earlier one, and a changed repair plan.

So the rebalancer did undo such placement. No disk deviated by more than seven sets, and the rebalancer now tolerates eight.

**Cost.** The durability model describes a filled fleet, and is unchanged. With sets of 16, 4, 1 and 0.25 GiB, its yearly rate of loss is 0.046, 0.10, 0.26 and 0.69%. The reference fleet
passes through those sizes in its first ten days, which adds about 0.002 percentage points once. A large cluster that stays nearly empty while it is written and purged keeps the higher rate.

## Not done

- A leader without CPU time still builds a backlog instead of refusing, and so do 16,384 unbatched clients. The time to find one lost replica on each of 43,200 disks was not measured again.
- The resolver still has four threads, and the leader still probes ten ports a second.
