# The independent audit

[audit-results-0.1.0.md](audit-results-0.1.0.md) describes the audit and has the final results of 0.1.0. This entry records the runs and what they found.

## Runs

Local runs used a shared 32-core virtual machine. In A to C, a probe saw scheduling delays of at most 0.04 s.

| Run | Commit | Seed | Duration | Load average | Operations; writes in bursts | Result |
|---|---|---|---|---|---|---|
| A | `36027ff` | 1 | 30 min | 20 to 85 | 180,843; 309,500 | 17 checks pass, `failover_time` fails |
| B | `b4b0ad3` | 1 | 30 min | 14 to 59 | 207,525; 389,000 | 17 checks pass, `documented_errors` fails |
| C | `1053536` | 1 | 4 min | 10 to 31 | 28,926; 41,500 | All 18 pass |
| 400 racks of real machines | `87c875c` | | 5.5 min | 1 to 6 | 16,815; 15,900 | 13 pass, `linearizability` fails, 4 not run |
| D | `a90e617` | 2 | 4 min | 123 to 189 | 14,504; 41,500 | All 18 pass |
| 20 racks of real machines | `da395c8` | | 170 s | | 15,387; 41,000 | 14 pass, 4 not run |
| 400 racks of real machines | `da395c8` | | 190 s | | 13,375; 41,000 | 14 pass, 4 not run |
| E | `23ff8e8` | 3 | 30 min | 16 to 197 | 160,577; 369,500 | All 18 pass |
| 100 racks of real machines | `920f543` | | 160 s | | 14,250; 41,000 | 14 pass, 4 not run |
| F | `9b94b19` | 4 | 30 min | 9 to 53 | 208,650; 389,500 | All 18 pass |

## Findings

**A leader that nobody could call was not replaced.** Run A had 13 cluster power cuts, 24 rack power cuts, 50 old or empty disks
and 53 partitions, but no drains. Its six violations, of up to 37 s, all had this cause. Since `1efd7a3` such a leader steps down.

**A waiting drain undid its cancellation.** In run B this left six of ten servers draining. The rest filled their 3 GiB images
after 21 minutes, and writes failed for lack of space, which the audit does not accept. The drains were cancelled by hand in
minute 28, which let a stalled repair finish within its limit. `test_waiting_drain_does_not_undo_cancellation` covers the fix.
Run E had 12 drains and no such error.

**The mount reported a `rename` as done without doing it,** twice in the first run on real machines, when another client renamed
the same file at that moment; see `real-machines.md`. `test_only_one_of_two_racing_renames_succeeds` covers the fix, and all three
later runs on real machines passed `linearizability`.

**Run E found nothing,** in its only attempt. Its longest interval without a namespace change was 14.3 s, including the power cuts
of the whole cluster. It precedes six changes of the source, from `47bee84` to `30eeb4b`. The audit calls neither `sendfile` nor
`mmap` on the mount; `reviews.md` has the stale read that a separate experiment found there.

**Run F found nothing either,** in its only attempt. It follows the changes to repair headroom, the backlog limiter and the mount.
Its longest interval without a namespace change was 15.1 s, including the power cuts of the whole cluster. The audit uses no
asynchronous I/O, so it had missed the faults in `mount-asynchronous-io.md`.

## Cases of the earlier runs

| Check | A | B | C | E |
|---|---|---|---|---|
| `durability` | 355,970 | 440,471 | 49,255 | 411,147 |
| `three_racks` | 96,480 | 112,917 | 19,947 | 73,132 |
| `read_integrity` | 72,902 | 83,090 | 11,794 | 63,945 |
| `append_visibility` | 17,721 | 20,969 | 2,876 | 15,860 |
| `linearizability` | 9,629 | 11,020 | 1,596 | 8,576 |
| `exactly_once` | 341,619 | 425,632 | 46,605 | 398,849 |
| `refusal_has_no_effect` | 174,900 | 210,542 | 27,297 | 97,472 |
| `failover_time` | **Fail**, 6 of 7,372 | 8,050 | 1,082 | 7,395 |
| `repair` | 113 | 101 | 19 | 106 |
| `scrub` | 12 | 11 | 1 | 11 |
| `no_false_death` | 1,437 | 1,578 | 210 | 1,542 |
| `no_hang` | 180,843 | 207,525 | 28,926 | 160,577 |
| `documented_errors` | 180,843 | **Fail**, 2700 of 207,525 | 28,926 | 160,577 |
| `no_crash` | 14 | 14 | 14 | 14 |
| `team_isolation` | 1,442 | 1,737 | 217 | 1,340 |
| `retention` | 1,518 | 1,699 | 242 | 1,335 |
| `quota` | 1,458 | 1,699 | 249 | 1,386 |
| `trash` | 1,405 | 1,548 | 260 | 1,225 |

## Runs of 0.2.0

Commit 885faa6 passed all 20 checks in 30 minutes, with 167,572 operations. The write path, the disk scheduler, silence detection, the masters' flow
control and the mount changed afterwards, so a model that wrote none of the code checked a6e1749, built with `-O1`, on 8-core virtual machines.

`--duration 30m --seed 5` passed all 20 checks, with 189,276 operations and 389,500 writes in bursts, at a load average of 5 to 24. An earlier start
was stopped unchecked after 90 s, because the machine lacked the S3 client. The run had 12 cluster power cuts, 23 rack power cuts, 12 rack losses,
46 old or empty disks, 53 kills, 73 pauses, 53 partitions, 22 clock jumps, 11 drains, 12 rounds of bit flips and 203 faults of a mount. Its longest
interval without a namespace change was 15.3 s, including the power cuts of the whole cluster.

| Check | Cases | Check | Cases |
|---|---|---|---|
| `durability` | 437,494 | `no_false_death` | 1,597 |
| `three_racks` | 98,826 | `no_false_report` | 4 |
| `read_integrity` | 77,179 | `no_hang` | 189,276 |
| `append_visibility` | 19,344 | `documented_errors` | 189,276 |
| `linearizability` | 9,730 | `no_crash` | 16 |
| `exactly_once` | 423,212 | `team_isolation` | 1,416 |
| `refusal_has_no_effect` | 61,065 | `retention` | 1,501 |
| `failover_time` | 7,275 | `quota` | 1,549 |
| `repair` | 107 | `trash` | 1,476 |
| `scrub` | 12 | `transfers` | 122 |

### Other checks of a6e1749

The 23 timed tests passed in their only run, and so did 49 runs of external scripts that reproduce faults of 0.1.0's store and gateways. Four of those
scripts were adapted to 0.2.0. [simulation.md](simulation.md#seeds-of-020) has the seeds.

Of 14 runs of external scripts for transfers, six missed a target. No read failed or returned wrong bytes.

One miss is a repair of 2,021 MB beside 16 streams on five emulated spinning disks. It took 45 s, and the script allows 38 s, because it uses the
sequential 150 MB/s. The documented bound uses the rate with seeks, 122 MB/s, and is 45.6 s. So that bound held, by about 1%.

The other five ran on 20 chunkservers with 100 Mbit/s links. The two versions alternated on one machine, and the last column ran on another.

| Case | Target | a6e1749 | 0.1.0 | a6e1749 without `kMaxPieceLatency` |
|---|---|---|---|---|
| One piped `put`, in server links | 5 | 2.4, 2.4, 2.0 | 2.5, 1.6, 1.8 | 2.3, 2.3 |
| One `cat`, in server links | 8.5 | **1.8, 1.9, 1.8** | 2.6, 2.4, 2.2 | 2.5, 2.5 |
| Both with 400 ms queues | 5; 8.5 | 2.3; 1.8 | | |
| 48 readers of one file, % of the roofline | 35 | **19, 25, 23** | 26, 28, 26 | 31, 32 |
| Their longest gap, s | 5 | 9.2, 12.6, 10.6 | 32.8, 29.4, 25.5 | 21.7, 20.6 |
| Both with 400 ms queues | 35; 5 | 20; 10.6 | | |
| 32 readers, a silent rack, 400 ms queues: failed reads; longest gap, s | 0; 5 | 0; 9.7 | 9; 57.7, on another machine | |

These rate targets need a transfer to spread over more servers, which is not built. The bold figures are also regressions. Since dd3b262 a stream
shrinks its read-ahead after a piece that took over a second. A binary with that comparison disabled regains the rate, but doubles the longest gap.

## Promises

For 0.4.0, a model that wrote none of the product listed these from the brief and the manual, and added their checks. Another added [six for 0.5.0](#checks-of-050). The offline read uses
`tests/cluster/disk_decoder.py`, which shares no code with the product but is by the authors of the cold class.

| Promise | Check | Not checked by the audit |
|---|---|---|
| An acknowledged write is synced in three racks, and survives a rack, a power cut and an old disk | `durability`, `three_racks` | |
| A read is correct or an error, and sees every earlier write | `read_integrity`, `append_visibility`, `wide_files`, `transfers` | |
| Namespace operations are linearizable, apply once, and pause for at most 15 s | `linearizability`, `exactly_once`, `refusal_has_no_effect`, `failover_time` | |
| Redundancy returns, without false deaths; the scrub finds bit flips | `repair` (180 s), `no_false_death`, `scrub` | The 25% cap and the formula of the bound |
| Overload gives retryable refusals, never hangs | `no_hang`, `documented_errors`, `no_crash` | The latency of refusals; fairness |
| Reports claim no more than the disks hold | `no_false_report`, `no_reported_loss`, `storage_classes` | Metrics and alerts |
| Teams, revocations, quotas, retention locks and the trash hold | `team_isolation`, `quota`, `retention`, `trash` | Read-only snapshots, TLS, key rotation |
| Restricted keys do only what they may, and the recovery undoes an attack | `restricted_keys`, `key_recovery` | Mounts, `--expires`, attributes, a recovery to another time |
| Reads and writes continue without a zone, whose servers are not dead before `liveness.zone_timeout` | `zone_outage` | The end of that timeout; adding zones; `drain` of a zone |
| Data survives the loss of a zone | `durability` after all disks of a zone were erased | The moves that spread chunks over zones again |
| Encoded data survives the servers that `status` names | `parity_stripes`, `offline_read`, and `durability` after all replicas of a chunk were deleted | Eight servers, which needs 138 |
| No action of the masters lowers what a chunk survives, and `status` claims no more than the disks hold | `margins`, `reported_margins` | Dips that end between two backups, open chunks, the margin of a backup |
| One slow or blocked chunkserver fails no request, and `status` names it | `slow_server` | Delays below the timeout of 10 s; S3 and mounts; packet loss |
| A cold chunk survives six servers, or a zone or rack with a power cut and two disks | `cold_stripes`, `offline_read`, and `durability` after those faults | Codes other than RS(10,8) and RS(12,6); three racks |
| Every interface works on cold files, during conversions in both directions | All checks of content | Space, rates and the number of seeks |
| A standard file keeps three copies, and `wait-healthy --encoded` does not return early | `storage_classes` | The time that a conversion takes |
| Full disks lose nothing | All checks, with the disks of a zone or rack full | A cluster that is completely full |
| After a restore of the latest backup, the cluster is frozen but readable, and unchanged files are intact | `restore`; the final reads follow it | A restore under load or of an older backup; `recover` |
| A successful `sync` leaves one instant of the source, a failed one whole files, and the next one continues | `mirror` | Attributes, links, holes, empty directories, `--exclude` |
| `finish-sync` leaves an instant; a failback stops for conflicts, and the mirror resumes without a copy | `failback` | Locks; a failback after a restore |
| `sync` stops for a restored source | `restore` | |
| Upgrades lose nothing; 40 PB and 60,000 operations/s | | Everything; see `make test-upgrade` and docs/scale.md |

Faults beyond one zone or rack delete only the replica files of chunks that have parity. Erasing those disks would also destroy chunks that clients
have just written, which nothing promises to survive.

### Runs while the audit was extended

The machine had 32 cores and a load average of 25 to 269. "Pass" is the verdict after the correction of the check of `sync` below.
Seeds 101 to 103 had a cold rule on the whole team, so the final form of `storage_classes` does not apply to their records.

| Commit | Layout, masters | Seed | Minutes | Operations | Result |
|---|---|---|---|---|---|
| `91fa47cf` | `zones`, 5 | 101 | 2.5 | 3,593 | `transfers` fails for a signal, see below |
| `91fa47cf` | `zones`, 5 | 102; 104 | 8; 15 | 15,284; 63,640 | Pass |
| `91fa47cf` | `racks`, 5 | 103; 105; 106 | 8; 2; 5 | 18,230; 9,827; 22,306 | Pass |
| `a04aac98` | `zones`, 5 | 107 | 20 | 80,665 | `failover_time` fails once, with 16.3 s |
| `3b68d02a` | `zones`, 5 | 108 | 4 | 22,359 | `failover_time` fails once, with 18.4 s |
| `3b68d02a` | `zones`, 6 | 107 | 3 | 15,537 | Pass |

### Findings of 0.4.0

None was a loss or a wrong read.

**Five masters do not restart without a zone that has two of them.** Both failures of `failover_time` followed a power cut of the whole cluster, after which such a zone stayed down.
The restart rule needs four masters, which the manual for zones did not say. Earlier runs passed if the zone had one master or returned within 15 s. This is a known issue with an expected failure.
The layout now has six masters, with the same faults and limit, so the audit no longer covers five masters in zones.

**Stripes were not spread again for a day after disks were replaced.** In three runs, `wait-healthy --encoded` ended with "members of a stripe still share their servers", once after four idle minutes.
Chunks that still listed a dead replica were never moved. On ten servers, replacing one rack's disks lowered the promise of `status` from three servers to two; with
`liveness.dead_replica_retention = 6s` it did not. `849c01a0` fixes it.

**`status` claimed three zones for chunks in two,** after a zone was given up and returned with empty disks, because listed dead replicas counted. Reading the code of the previous find
showed this one, and the same setting removed it. `3db67328` fixes it.

### Wrong guesses

- The first check of `sync` required each file after a failed run to be a version of *its path*. It failed in four runs, because `sync` renames a directory before
  it updates or deletes the files in it. The manual promises whole files of several instants, so the check now accepts a whole version of any source file after a failed run.
  A successful run must still equal one state of the whole tree. The first check was right, and [is back](bugs/0.4.0-N23-content-at-a-path-that-never-had-it.md).
- With a cold rule on the whole team and `parity.interval = 3s`, short-lived files took the encoders' time, and only 35 to 107 MiB had one copy during the faults.
  With rules on the long-lived directories and 10 s, that is 150 to 440 MiB.
- In one run, a paused `put` ended with SIGHUP. The shell that had started the audit exited at about that time, but no other process of its group ended, so the sender is unknown.
  It did not recur under `setsid`.

## The final run of 0.4.0

On commit `8ae45caa`, `--duration 30m --seed 2027` passed all 29 checks in its only attempt, with 170,849 operations and 389,500 writes in bursts. It took 39 minutes at a load average of 41 to 149,
with the disk images in memory and `RACKFS_DISABLE_POLLING=1`. Its longest interval without a namespace change was 20.6 s, including the power cuts of the whole cluster.

| Faults | Count |
|---|---|
| Power cuts of the cluster; of a rack | 16; 10 |
| Zone outages; destroyed zones; lost racks | 5; 5; 6 |
| All replicas of a chunk deleted; cold chunks of six servers deleted | 10; 4 |
| Old or empty disks; full zones; rounds of bit flips | 20; 5; 5 |
| Kills; pauses; partitions; clock jumps; drains; faults of a mount | 18; 40; 31; 10; 5; 203 |

It committed 3,872 stripes, reduced 4,462 chunks to one copy and vacated 266 stripes. Servers decoded 1,049 MB for readers, and the offline reader decoded 15 chunks. Of 381 successful runs of `sync`, 346 overlapped a change.

Encoding did not keep up with these faults: 2 GiB were still without parity 15 s into the last conversion. `wait-healthy --encoded` did not finish in the 30 s that it gets after the restore,
so this run did not check that it returns no earlier than it should. The offline read covers a sample of 66 files; the checks of replicas and stripes cover all files of the final reads.

| Check | Cases | Check | Cases |
|---|---|---|---|
| `durability` | 430,982 | `retention` | 1,254 |
| `read_integrity` | 67,734 | `quota` | 1,261 |
| `append_visibility` | 16,558 | `trash` | 1,220 |
| `exactly_once` | 418,777 | `transfers` | 122 |
| `linearizability` | 8,520 | `no_false_report` | 3 |
| `refusal_has_no_effect` | 186,722 | `wide_files` | 7,811 |
| `failover_time` | 6,860 | `parity_stripes` | 224 |
| `repair` | 132 | `cold_stripes` | 2,167 |
| `three_racks` | 66,339 | `offline_read` | 66 |
| `scrub` | 5 | `storage_classes` | 62,336 |
| `no_false_death` | 1,583 | `zone_outage` | 532 |
| `no_hang` | 170,849 | `restore` | 29 |
| `documented_errors` | 170,849 | `mirror` | 8,648 |
| `no_crash` | 20 | `no_reported_loss` | 1,583 |
| `team_isolation` | 1,230 |  |  |

## Checks of 0.5.0

**Margins.** Each backup gives the replicas and stripes that the masters list. For every chunk that two consecutive backups use, the later one must survive each promised failure that the earlier one did.
A replica that a fault may have taken meanwhile counts only in the later one, even if it is gone, because the fault can follow the action. A first version omitted it from both, and blamed a replacement for a disk that was erased in the same interval.
A replica on a server that was silent throughout counts in neither. A good replica of both backups must have a file between them.
`status` is read between two listings of the disks, whose files must survive what it reports.

**Slow servers.** At 256 KiB/s a chunk takes 16 s, so a client that stays with the server exceeds its 10 s. The check excuses only a replacement that loses to another writer, and a refusal for overload during a burst.

**Recovery and failback** run in rounds beside all faults. A round stops if a change has an indefinite outcome, so one more of each must succeed after the faults.

### What they found

Against the servers of 0.4.0, `margins` fails for cold stripes that were removed before their members had other parity. `slow_server` fails for a read of 21.9 s, and for servers that `status` did not name.

On the code for 0.5.0, `failback` found a false conflict after a directory had been renamed alike at both sites. `aca7b50c` fixes it.

`no_hang` failed in four runs, each for a burst of 500 MiB that took 41 to 67 s while its writes kept completing. In the last, another burst and a transfer were stopped after 90 s.
Other work had raised the load average to over 210 on 32 cores, and none of this recurred below that. The limits stay, so the audit needs a machine that is not saturated; CI runs it among the timed tests.

| Commit | Layout | Seed | Duration | Load average | Result |
|---|---|---|---|---|---|
| `10235d74` | `zones` | 507 | 9.5 of 12 min | about 50 to 130 | Stopped for lack of space, before the final reads. No violation of the new checks that apply until then, including 1,519 cases of `slow_server` |
| `05a221c1` | `zones` | 508 | 4 min | 48 to 98 | 34 checks pass, with 24 recoveries and 25 failbacks; `slow_server` not run |
| `05a221c1` | `small` | 1 | 1 min | about 50 to 100 | Pass |

### Where the audit had been eased

| Row | Was | Now |
|---|---|---|
| N81 | Six masters in three zones instead of five | Stays. [No election rule](master-group-sizes.md) lets five restart without a zone that has two, so `init` refuses that layout, and `five_masters_restart_without_a_zone` is its expected failure |
| N84 | After a failed `sync`, a version of any source file | Restored with [the fix of N23](bugs/0.4.0-N23-content-at-a-path-that-never-had-it.md): a version of that path |
| N85 | 200 s for every `sync` | 90 s, and 200 s only at 1 MB/s |
| N95 | `wait-healthy --encoded` could time out after 30 s, which skipped the check of its result | It must succeed, and has 600 s |
| N95 | The simulator's `ReportChecker` never requires "unavailable" for a cold chunk | Stays. On real processes, `no_false_report` stops racks until cold chunks are unreadable, and requires that report |
| N126 | Five downloads of the mirror, and timeouts were not reported | Every attempt is recorded. A hang fails the check, and so does an error more than 15 s after a restart at the destination |
| N126 | 40 s for every operation | For the library and the command line, 5 s plus the client's own timeout: once for a change of the namespace, twice for such a command, and four times with data. S3, mounts and bursts keep 40 s, because each operation is several calls. N43 is still open, and has an expected failure |
| N126 | 180 s for a repair | Stays, and the report prints the longest wait. The bound needs the configured bandwidths and idle CPU. Here a rack's servers share one disk image behind FUSE, all racks share one disk, and further faults overlap the repair. `tests/testbed/test_repair_pacing.py` checks the bound on shaped links |

## The run for 0.5.0

`--duration 30m --seed 2028` on 6db969db had 230,512 operations. **30 checks passed and five failed.** No check of durability, content, linearizability, keys or mirrors failed.
A full CI run and 5,000 simulation seeds shared the machine, at a load average of 36 to 170. There was no time to repeat it on an idle one, and the explanations come from the times of the violations.

| Check | Violations | Likely explanation |
|---|---|---|
| `no_false_death`, `no_hang` | One; three commands of 5 to 13 s | All are within the two minutes after CI had started its tests, in which a server of one of those tests also stalled for 20 s |
| `documented_errors` | 1,676 | The four that were read are refusals for lack of space, from minute 24 on: only two racks were writable. Why the cluster filled was not traced |
| `margins` | 34 | Three of the four that were read lost their standard stripe after that, which is a known issue of a full cluster. The fourth is [a move](bugs/moves-lower-a-margin-by-one.md) |
| `slow_server` | One | A `put --overwrite` was refused because others may have created and removed its path. That is unrelated to the slow server |
