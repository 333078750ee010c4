# Whole-cluster simulation: what it checks, and whether it can fail

## Problem

The promises concern combinations of faults that tests on real processes reach rarely and cannot
replay. The simulator runs the production code from a seed. Its first 1,200 seeds all passed, which
says nothing until it is shown to fail on broken code.

## Decisions

- **Linearizability by an offline search.** An online checker must keep every state that the pending
  operations allow, while an offline search knows their results and needs one witness. Only the
  offline search was built. Names are split into groups of at most 80 operations and 6 unresolved
  ones, which bounds it.
- **File contents are ranges of one random pool.** The model copies range lists and compares CRCs, and
  the simulated disks and streams share the pool's buffers.
- **Durability is audited, not only read back.** A missing sync loses data only if a power cut follows
  at once and the other two replicas are lost too. The audit reads the synced state of the disks at
  an acknowledgement, and caught both missing syncs in seed 1. Audits take about 10% of the CPU time.
- **Faults aim at short windows.** Operations take milliseconds and faults are seconds apart, so
  workers start operations just before a fault, and 40% of the faults wait for a disk operation of
  their server. The gain of each was not measured by itself.
- **One process per seed**, so that a failed assertion costs one seed. A seed takes 0.55 to 0.8 CPU
  seconds on a loaded machine, and 4.9 under ASan. The profile is flat (memmove 10%, page faults 13%,
  malloc and free about 17%). A larger malloc top pad made it slower (49 to 62 CPU seconds for 60
  seeds, one run each), and was dropped.

## Planted bugs

Each bug was planted alone, and seeds ran from 1 upward until the first failure, at most 400.

| Planted bug | First failing seed | Reported as |
|---|---|---|
| Chunkserver acknowledges before fsync | 1 | Committed bytes are not durable |
| Chunkserver skips the directory sync | 1 | Committed bytes are not durable |
| Chunkserver ignores a failed fsync | 3 | Committed bytes are not durable |
| Chunkserver accepts a frame without checking its CRC | 2 | Committed bytes are not durable |
| Repair does not sync its copy | 2 | Redundancy is not restored |
| Repair installs data that failed verification | 324 | Redundancy is not restored |
| Reader does not check block CRCs | 2 | Wrong bytes in a read |
| Paxos does not sync its log | 2 | Service did not return |
| Paxos commits on two of five | 4 | Master states differ |
| Recovery from any three masters | missed, then 4 | Master states differ |
| Recovery from three masters that look intact | missed, then 5 | A chunkserver has seen a newer state |
| No deduplication of retries | 2 | An append conflicts with itself |
| Queries skip the read index | 2 | Stale read |
| Unknown outcome reported as retryable | 3 | History is not linearizable |
| Commit to a sealed chunk is accepted | 2 | Failed assertion |
| Inventory digests always match | 88 | Replica remains after purge |
| One master's view declares a server dead | missed, then 104 | Live server was declared dead |

The three misses were gaps of the simulator. Only they were run again after these changes:

- Independent faults did not produce the sequence that the recovery quorum exists for: two masters
  miss a commit, and then restart together with the third acceptor on an old disk. That sequence is
  now a fault kind, and servers return at different times after a cluster-wide power cut.
- The check of death verdicts excused every server during any partition. It now samples which
  masters each server can reach.

## Failing seeds

| Seed | Cause | Change | Unit test |
|---|---|---|---|
| 1409, 2374 | A disk that was slow at start-up stayed unused until the next start | The chunkserver adds it once it loads | `DiskThatWasStalledOrFailingAtStartUpIsAddedAfterRecovery` |
| 4443 | After a passing EIO, a repair's temporary file stayed until the next start | Removals are retried | `TemporaryFileOfAFailedRepairIsRemovedAfterTheDiskRecovers` |
| 7342 | An EIO that lasted 0.6 s at start-up made an intact master discard its state as damaged. With a lost rack and one empty disk, no leader was ever elected | A read error counts as damage only after a minute | `PassingReadErrorsDuringStartDoNotDiscardState` |
| 794 | Wrong check: a server whose start-up outlasted a slow-disk fault counted as live | Start-up counts as silence; a disk fault no longer does | `ServerWhoseStartUpOutlastsItsDiskFaultMayBeDeclaredDead` |
| 3027, 3749 | Wrong check: the probe after the faults spent its 100 attempts on immediate refusals, before a heartbeat reported the freed space | It retries for its whole minute, 100 ms apart | `WritesAreRefusedOnlyUntilTheMastersLearnOfFreedSpace` |
| 36093 | A command larger than `max_pending_bytes` was refused forever. That needs the simulator's limits of a few KiB: the setting is at least 8 MiB, and a command at most 4 MiB | A leader with no pending command admits any | `CommandAboveTheLimitIsAdmittedWhileNoneIsPending` |

Two more kinds of failure were wrong expectations of the workloads. They now accept a refusal for
lack of space while disks are full, and a streaming append that reports having stopped part-way.

The first version restarted servers after disk errors, as an operator would. That would have hidden
the two chunkserver bugs whenever the fault was an EIO, and was removed.

## The 20,000-seed run

Seeds 1 to 14,000 ran at commit 98e3089, and six failed: 7342, and five through the wrong probe
(3027, 3749, 4987, 9890, 10654). Seeds 14,001 to 20,000 ran at commit 40d2d66, after both fixes, and
none failed; they took 36 CPU minutes with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`. No seed of any run
found lost data or a wrong answer. Seeds 1 to 60 also passed under ASan and UBSan.

## The run after the performance work

27,750 consecutive seeds ran in 30 minutes on a shared 32-core machine. One failed, 36093, without losing data or giving a
wrong answer. Commit 927ad8f fixed it, and it is now a fixed seed of `make test`.

| Seeds | Commit | Default | `three-masters` | `rollback` | Failed |
|---|---|---|---|---|---|
| 30,001 to 34,250 | 23ff8e8 | 3,750 | 250 | 250 | 0 |
| 34,251 to 39,250 | 29d39ea | 5,000 | 0 | 0 | 1 |
| 39,251 to 57,750 | 30eeb4b | 17,500 | 500 | 500 | 0 |

## Not covered

Replacement of a master, restore from a backup, teams and quotas, overload, and the repair bandwidth
cap are outside the random scenarios. Stored data is damaged in one rack per seed, so the merging of
three damaged replicas has only a directed test. [reviews.md](reviews.md) judges the changed checks.

## Seeds of 0.2.0

| Seeds | Commit | Failures |
|---|---|---|
| 100001 to 105000 | 051d229 | 101407: a client's search for the leader never advanced. Fixed; see `many-clients.md` |
| 200001 to 205000 | 885faa6 | 200568: the simulated operator restarted a server for ever. Corrected; see `disk-health.md` |
| Those again, and 300001 to 305000 | 6775df9 | None |
| 400001 to 405000 | 2b227a2 | 403778, a fault of the workload that is corrected |
| 500001 to 505000 | a6e1749 | None |
| 500001 to 500500 of `three-masters`, `rollback` and `streams` | a6e1749 | 500394 of `streams`, a fault of the simulator that was corrected later |

`TransferWorkload::DownloadFile` scaled its thresholds to the current source, which can be far smaller than the stored file. In seed
403778 that divided a download into 117,229 segments of one byte. It advanced steadily, and 8,053 were left at the time limit. The
thresholds now follow the stored size, and the seed passes.

`rackfs_simulate --seed 500394 --variant streams` reports "service did not return". A slow-disk fault multiplies the latency of each operation
that starts during it, and `StopFaults` does not wait for those operations. A debugger showed that a fault of 81 ms with a factor of 1,000 turned
this variant's sync latency of 95 ms into 95 s, before a jitter of up to 1.5 times. That sync began at 22 s and was still running when the probe's
write timed out at 146 s. The cluster has three disks, so refusing the write was correct. The run ended before its final verification of the files.
The probe [now allows for that sync](bugs/K35-probe-during-slowed-sync.md).
