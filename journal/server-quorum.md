# A server quorum confirms started masters

## Problem

A master cannot tell that its disk is old, and several old disks exceed what Paxos tolerates. The chunkservers are the only other witnesses: they store
the leader's *stamp* (history, epoch, ballot and applied index), and a stamp that the log cannot explain freezes the cluster. In 0.3.0 one server a second
received a stamp, and any one server confirmed a started master. These two sets need not intersect. Five known issues were variants of that, or of a stamp that could no
longer be compared, and in each the masters served a state without acknowledged changes. In a sixth, `accept-restore` silently gave up a later backup.

Each earlier fix had added a flag. Whether a master may serve was decided by `IsFrozen`, `IsFreezePending`, `IsRollbackPending`, `MayRestoreOtherBackup`,
`CheckHistoryIsConfirmed` and `IsConfirmationOutdated`.

## Decision

- Every reply to a heartbeat carries the stamp, once the leader has checked that server's own. The server syncs it at most once a second, to its disks in turn.
- Masters change nothing until a *server quorum* has reported without a conflict and has stored the current epoch. One rule thus covers a start, `accept-restore`,
  and a failover between the two, and nothing about it is stored on the masters.
- `backup` returns once a quorum has stored its time, and `accept-restore` compares that time with the restored state.
- From level 4 the state keeps which process appended each log entry, for the last 65,536 changes of the leader.
- One `RestoreState` is computed from the log and from what the master has observed. It replaces the flags.

## The quorum

Waiting for all but two racks fails at 12,000 machines, where many racks always have a server down. One server in each rack does not intersect the servers with a stamp. A plain majority does not
survive the loss of a rack that has most servers. Two definitions remained. The table has the number of further servers, chosen in the worst way, that can stay down after a power cut and the loss of a rack.
The counts come from enumerating all cases.

| Racks × servers | A majority in each of a majority of the racks | Each rack's servers share one vote |
|---|---|---|
| 3 × 1, 3 × 2, 4 × 1 | 0 | 0 |
| 3 × 3, 5 × 1 | 1 | 1 |
| 4 × 2 | **0** | **1** |
| 4 × 3, 5 × 2 | 1 | 2 |
| 5 × 3 | 3 | 4 |
| 6 × 2 | 1 | 3 |

The first was built first (commit 4492c0eb). It leaves four racks of two servers waiting for an operator although three racks are writable, so the second replaced it.
In the first row the survivors are at most half of the servers, and the same fault can leave a disjoint set, so no intersecting quorums do better.

## What the first plan missed

1. **Deaths would have confirmed by a timer.** Dead servers do not vote, or a cluster that has lost racks one by one could never restart. But a rolled-back leader declared the silent
   servers dead, which made the one stale server a quorum after `liveness.dead_timeout`. A leader now declares no death until a quorum has reported, also while frozen.
2. **Restarting the masters one by one would have needed a quorum.** With half of the servers unreachable, a restarted master could win the next election and serve nothing,
   although its peers had lost nothing. A master now also accepts the confirmation of a running peer with the same history version. It still listens for the suspect timeout and needs
   one server with a stamp, so this path checks no less than 0.3.0 did.
3. **A stamp can destroy evidence.** The thread that answers heartbeats cannot compare a stamp with the log. Its reply would have overwritten a conflicting stamp with a lower ballot,
   and made a formatted server a witness. It sends stamps only to boots that the leader has checked, and only after the quorum has reported.
4. **A backup of the frozen cluster hid the later backup**, because its time is later still. From level 4 the freeze records the time of the last backup.
5. **Every disk synced every new stamp.** That was harmless while stamps were rare, but would be 36 syncs a second on a dense server. Each disk now syncs at once only a new leader.

A wrong guess: frozen masters seemed able to serve reads without hearing any chunkserver, since a frozen state is known to be old. But superseded masters freeze themselves, and after a restart
they answered clients again. Two existing tests caught it. Only a restore that awaits its acceptance serves reads without a witness.

## Cost

Simulated time until a `mkdir` succeeds, with five masters and five racks of two servers (`history_confirmation_test.cc`, one seed):

| Fault | Seconds |
|---|---|
| Power returns without one rack and one more server | 1.0 |
| The leader fails after every master has restarted, while four racks of chunkservers are down | 1.7 |
| The leader fails one second after `accept-restore --without-quorum` | 1.1 |

`backup` and `accept-restore` wait for a few heartbeats. The cost of one synced sector a second on spinning disks, and of the longer heartbeats at 12,000 servers, has not been measured.

## What remains impossible

If no quorum of the old state's servers has stored a stamp of the lost changes, the reachable disks can equal those of a healthy earlier cluster. Closing that gap would need chunkservers to sync every commit,
which makes them masters. A dead server that registers again votes even while the masters are unconfirmed, which changes the list that quorums are drawn from. Otherwise a cluster whose
servers had all been declared dead could not restart unattended.

## Found by a model that tested it on real processes

1. **A confirmation never lapsed.** A paused master resumed beside two or three old disks, confirmed them as a running peer, and the group acknowledged changes without a `mkdir` that a quorum had
   stored four seconds earlier. A kill instead of the pause was safe. "Has not restarted" was the wrong condition: the master must not have missed anything. Counting confirmed peers
   (two of four) was considered, but the paused master can lead, so its own confirmation has to end. It now ends after two seconds without a majority of the masters, and heartbeats from before
   that count toward no quorum. With three old disks and all chunkservers running, 3 of 10 runs acknowledged a change before, and none of 10 after.
2. **Deleting the periodic stamp request removed the protection during an upgrade**, because chunkservers of 0.3.0 ignore the stamp in a heartbeat reply. They also counted as having stored an epoch
   without evidence. Below level 4 the leader again sends such servers a request, and counts only the epoch that they report.
