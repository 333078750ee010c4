# Audit results of 0.1.0

This entry records the workload, the faults and the final runs of the audit of release 0.1.0. [audit.md](audit.md) has the earlier runs.

## Workload and faults

Ten clients with timeouts from 30 ms to 10 s use the library, the command line, S3 and a mount, on shared and separate
files. Another one sends bursts of 500 or 20,000 concurrent writes, and one pauses, kills and repeats transfers of 256 MiB.
Every request and result is recorded, and at the end
every file is read back. The seed fixes the random choices, but not the timing.

The cluster has five racks on loop-mounted ext4 images, 4 MiB chunks, a dead timeout of 10 s and a scrub period of at
most 60 s. Its faults overlap:

| Episode | Faults |
|---|---|
| Cluster power cut | One rack stays off. One master and one chunkserver return with an old or empty disk |
| Rack loss | During the repair, bits flip in 20 replicas and another node fails |
| Rack power cut | While a node of another rack has failed |
| Failover | The leader fails, then its successor |
| Disk replacement | The leader and a chunkserver get an old or empty disk while another master has failed |
| Node faults | Three nodes fail during a drain. The clocks of the leader and a chunkserver jump by up to 30 days |
| End of the run | One rack is destroyed. After the repair and the final reads, the power is cut and the disks are read offline |

A node fails by a kill, a pause or one of four kinds of partition. Library clients are also paused in the middle of an
operation, for longer than their session lasts. A second mount is paused or partitioned for up to 14 s. `test_audit_checks.py` shows that each check rejects a doctored record,
and `test_audit_run.py` runs the audit for a minute.

## Results

No check found a violation in these runs.

| Cluster | Commit | Duration | Operations | Writes in bursts | Checks |
|---|---|---|---|---|---|
| Local, 10 chunkservers | `9b94b19` | 30 min | 208,650 | 389,500 | All 18 pass |
| 20 racks of real machines, 600 chunkservers | `da395c8` | 170 s | 15,387 | 41,000 | 14 pass, 4 not run |
| 100 racks, 3,000 chunkservers | `920f543` | 160 s | 14,250 | 41,000 | 14 pass, 4 not run |
| 400 racks, 12,000 chunkservers | `da395c8` | 190 s | 13,375 | 41,000 | 14 pass, 4 not run |

The runs on real machines used `--config client.toml --expect-outage`. They went through a silent power cut of a rack, a partition
of the leader, bit flips, a power cut of everything with one rack left off, and a restart of everything. They did not check
`failover_time`, `three_racks`, `scrub`, `no_false_report` and `no_false_death`, which need the audit's own fault schedule or disks.

The local run used `--duration 30m --seed 4` on 10 cores of a shared 32-core virtual machine, at a load average of 9 to 53. It had
12 cluster power cuts, 22 rack power cuts, 12 rack losses, 48 old or empty disks, 58 kills, 84 pauses, 41 partitions, 22 clock jumps,
11 drains and 11 rounds of bit flips.

| Promise | Check | What must hold | Cases in the local run |
|---|---|---|---|
| Durability | `durability` | Every acknowledged file, append and directory exists at the end | 442,761 |
| Three racks | `three_racks` | `rackfs audit` finds each extent intact, with equal checksums, on the disks of three racks | 123,022 |
| Correct reads | `read_integrity` | Every byte that is read was sent by a client, also before an error | 83,843 |
| Fresh reads, atomic appends and snapshots | `append_visibility` | A read or snapshot is a prefix of the final file, with every earlier append and no later one | 20,902 |
| Linearizable namespace, atomic `put` and `write`, fresh open descriptors | `linearizability` | One sequential order explains all creates, replacements, renames, removals, snapshots, listings, writes and reads | 11,004 |
| Exactly once | `exactly_once` | A record appears once, at its returned offset. A retried create never finds its own result | 426,503 |
| Exit status 75, `IsRetryable` and S3 `503` mean no effect | `refusal_has_no_effect` | A refused write is never read or listed | 44,532 |
| Failover | `failover_time` | While a majority of the masters runs, a namespace change succeeds within 15 s of the previous one or of a master's fault | 7,954 |
| Repair | `repair` | Redundancy returns within 180 s of each episode, and `fsck --deep` finds nothing at the end | 105 |
| Scrubbing | `scrub` | Flipped bits are gone from the disk within two scrub periods without faults | 11 |
| No false death | `no_false_death` | Only a server with an injected fault is reported dead | 1,584 |
| True reports | `no_false_report` | While one rack after another is stopped, `status` claims no more redundancy than the running racks' disks hold | Not in that run |
| No hang | `no_hang` | Every operation ends within 40 s, four times the longest timeout | 208,650 |
| Retryable refusals | `documented_errors` | Every error is retryable or documented, and a valid key is never denied | 208,650 |
| No crash | `no_crash` | No server ends by itself, and every client process ends normally | 14 |
| Team isolation, revocation | `team_isolation` | Another team's key and a revoked key can neither read nor change a file | 1,772 |
| Retention | `retention` | A locked file cannot be changed or removed | 1,765 |
| Quota | `quota` | Acknowledged bytes stay within the quota | 1,774 |
| Trash | `trash` | `undelete` restores each removed file at the end | 1,604 |
