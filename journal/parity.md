# Parity above three copies

## Problem

Three copies in three racks lose a file in 17% of the simulated years of the reference fleet ([durability](durability.md)), because a power cut that destroys 1% of the
servers often includes a whole copyset. Narrower placement lowers that, but slows repair. A model of the same fleet gave these figures, none of which is measured on this code:

| Option | Loss a year | Rack repair, min | Extra space |
|---|---|---|---|
| Scatter width 60 | 16.8% | 224 | |
| Fixed copyset table of width 10 | 1.9% | 598 | |
| A fourth copy on a fixed disk | 0.2% | Not modelled | 33% |
| XOR 32+1 | 0.29% | 67 | 4.8% |
| **Reed-Solomon 64+2** | 0.05% | 67 | 5.7% |

The last two rows assume a width of 1,000 and few copysets for new chunks, which are not built yet.

## Decisions

The alternatives were rejected by calculation, and not built.

- **The leader drives encoding range by range.** One job for a stripe would read 16 GiB, which takes ten minutes at the 28 MB/s budget of a 1 Gbit/s link. Repair would have
  to wait for its rate, or cancel it and lose the work. A request of about a second needs no job table, cancellation or resumption. It costs one synced append for each
  parity member, and a failover still discards the stripe.
- **A rebuild is a repair task.** Decoding is the last source of a block, so only lost blocks cost 64 reads, and the CRC check, installation and adoption by a new leader
  are those of any copy. The logged rate is that of all members together. A new leader thus reserves too much on each source, but never too little on the destination.
- **The decoder has its own rate limiter.** A copy holds a permit for each piece that it waits for. Fetches under the same limiter could wait for those permits forever.
- **Slices of at most 64 KiB from all members at once.** Reading 4 MiB from one member after another would leave each source idle for 9 s, and it discards its read-ahead after 1 s.
  Holding all inputs of a slice, 4 MiB, also lets a spare member replace a failed one without repeating the other fetches.
- **Decoders are listed as replicas.** Clients need no change. A reply holds what was decoded in 250 ms, because 4 MiB would take 9 s and a client's call ends after 5 s.
- **Tokens omit the other members' CRCs.** They are signed but readable, and the CRC of a chunk of up to four bytes reveals it.
- **Narrow stripes are encoded after five minutes and merged later.** Almost all remaining risk is in chunks without parity. The first version merged in every pass, which
  encodes each chunk of a slow writer 16 times on average. Merges now have an allowance of two members for each new one.
- **Space comes before spread for crowded chunks.** Data that was written on three servers got one stripe for each chunk after a growth to nine: 200% overhead, never merged.
  Moving replicas before the encoding would need a second planner of moves, while the one for committed stripes exists. Such chunks now share a stripe first.
- **A degraded read is client traffic.** It first used the background caps of hosts and disks, but no leader reserved its rate on the rack uplinks. Asking the leader would
  make reads depend on it, and limit them to 0.4 MB/s. The decoder now signs a token for each member and reads like a client of the same team.
- **A reader asks for decoders before it reports a loss.** Listing them in every lookup would add kilobytes to each token, and hedged reads would use them.
- **A rebuild does not wait for the dead timeout.** With two absent members no read can be checked, so five minutes of waiting were five minutes of failed reads.
- **The leader counts pages, not chunks.** Scanning 150 million chunks in each pass takes about a minute of the event loop, and its result is too old for
  `wait-healthy --encoded`. A set of all chunks without parity would take over a gigabyte after an upgrade. Counts for pages of 512 slots take 12 MB.
- **Client load limits the number of jobs, not their rate.** A slow job reads 64 streams in pieces so small that seeks dominate.
- **A nearly full cluster removes stripes instead of replacing them.** A replacement takes space and 20 minutes before it frees any. Removing whenever the vacant
  bytes exceed the free space was rejected: a large purge in a cluster that is 80% full would strip most data of its parity for days.

## Cost to the main job

`bench/main_job/run.py --file-mib 512 --step-seconds 20` at 41e5dbb7 on the idle benchmark machine, alternating, three seeds. With parity, the load was 95% of that without, and
`parity.interval` was 10 s, so the stored files were a backlog throughout.

| | Offered MB/s, fault-free and degraded | p99 fault-free, ms | p99 degraded, ms | Repair, s | Its bound, s |
|---|---|---|---|---|---|
| Off | 750, 540 | 614–654 | 859–867 | 113–118 | 120–121 |
| On | 712, 513 | 527–592 | 792–818 | 111–118 | 119–122 |

The cap held in every run. One run with parity had 7 refusals in 15,009 requests, and two without had 2 and 3. One job ran, and committed nothing in the 170 s of a run: at 28 MB/s
a wide stripe takes over ten minutes. Background writes were 1 to 2 MB/s higher without faults, which fits that rate. [With more jobs it did not keep up](stripe-read-ahead.md) at that commit.

## Keeping up with writes

Simulated: 15 servers with links of 12.5 MB/s, and chunks of 1 MiB written at a tenth of the write limit. A stripe then takes about a minute, in which 360 chunks arrive.

| Variant | Chunks without parity after 300, 600 and 840 |
|---|---|
| A waiter holds exactly the rate that it needs to start | 276, 495, 539 |
| **It holds a third, and needs 30%** | 227, 347, 334 |

The first guess was too few jobs, or several jobs on one encoder. With links of 2 MB/s, seven jobs on random servers had a backlog of 542, and 15 jobs on the least busy
servers did no better on the faster links. A trace of the requests showed that parity copies waited for 360 s in total and ran for 85 s. A running job reserved everything but the held
rate, and the waiter needed more than that. Compaction starved behind a drain for the same reason.

## Yielding to repair

Two simulated rack repairs missed their bound once parity was on. In one, requests waited 15 s for sources that had lost power, and kept their rates: the repair ended 1.3 s after
its bound. With a silence timeout of 1 s for those fetches it ended 1.1 s before it. In the other, one healthy request ran when the concurrent copies were planned, which
lowered their rates for good. Requests of 16 KiB for each member instead of 64 KiB did not suffice. Encoding now pauses before a death is declared.

## Safety rules

Each rule was disabled in turn, and these tests failed:

| Disabled | Test |
|---|---|
| Verification by another server | `ParityTest.DoesNotCommitParityThatFinalDisksHaveDamaged` |
| The log's check that a replacement is complete | `StripeCommandsTest.ReplacementNeedsAllReferencedMembersAndTakesEffectAtItsCommit` |
| Holds for the latest backup | `ParitySpaceTest.BackupKeepsItsStripesAfterTheirReplacement` |
| The CRC check of a rebuilt member | `StripeReaderTest.DoesNotInstallMemberWithWrongCrc` |
| The extra member of a degraded read | `StripeReaderTest.DegradedReadReturnsOnlyCheckedBytes` |
| New ids for each attempt | `StripeCommandsTest.FaultOfAParityDiskAbortsTheStripeAndEachAttemptHasNewIds` |
| Lengths from the log | `StripeReaderTest.IgnoresStoredBytesAfterCommittedLength` and others |
| The Cauchy matrix | `ReedSolomonTest.ReproducesStoredParity` |

## Default-size chunks

One run on a busy machine, with ten servers at 500 MB/s in memory: 1.5 GiB in chunks of 128 and 256 MiB were encoded, read with three servers destroyed, and rebuilt. The peak
resident memory of a chunkserver was 32 MB after the upload, 68 MB after encoding and 82 MB after the rebuild.

With 200 chunkservers in 20 racks and 400 chunks of 1 MiB, parity took 7% and `status` promised eight servers. After the destruction of two racks and of two servers that held the
third copies of three chunks, every read succeeded, and full redundancy returned.

A first demo deleted the three replica files of a chunk and read it back without decoding anything, because the servers still had the files open. Tests now truncate or overwrite them.
