# Wide transfers

## Problem

One client with 10 Gbit/s on 40 reference servers wrote 200 to 264 MB/s and read 305 to 487, while the disks were 15% busy. Constants caused it: three chains
for a stream, one on the mount, four segments that shared 112 MiB, and a read-ahead of 48 MiB, which never left the three disks of a 256 MiB extent.

## How wide

A transfer cannot see whether its own link, the servers or other clients limit it. I considered hill climbing (double the width, keep it if the rate rises), but a
write burst takes 150 ms to be acknowledged and syncs make single samples noisy, so the search would outlast a file of a few GiB. It was not built. Instead each reply
names the server's configured bandwidth, and the width is a function of the present rate:

- **Reads:** rate / (0.5 × path rate).
- **Writes:** rate / (0.7 × path rate). Unless a credit reported congestion in the last 2 s, up to three more, but at most twice as many.

While paths deliver more than that fraction, the width grows geometrically. At the client's link or on a busy cluster they deliver less, and it shrinks. There is no state to go stale.
The path rate is the configured one, or 3 MiB per round trip if that is lower, or the best measured one on flash, where the configuration is often too low.
The rate is sampled like that of BBR, as the bytes that all requests delivered during one request, so it needs no time constant and ignores idle time.

## Steps

**Simulated**, with `spinning_disk_benchmark 1 SEED wide-put|wide-stream 3000`: 40 reference servers and 3,000 MiB. MB/s of seeds 1 to 4; each row includes the earlier ones.

| Step | `put` | Stream |
|---|---|---|
| Width from the rate alone, about 17 chains | 561 to 697 | 581 to 825 |
| The allocation avoids the disks of the client's other chains | 557 to 629 | 772 to 844 |
| At most 12 chains, and a first burst of 1 MiB that opens the send window sooner | 691 to 732 | 794 to 863 |
| Wide memory is taken before the base memory, 11 chains | 888 to 971 | |
| The limit follows from the number of disks | 861 to 945 | 634 to 848 |
| The same without the short first burst | 813 to 887 | 769 to 884 |
| With it, and a full chunk ends its stripe | | 835 to 960; 960 to 1,000 for 8,000 MiB |

- Two chains through one spinning disk are slower than one, and a stream commits in order, so one shared disk stalls its window. The masters' load counts did not prevent that.
- I blamed the slow `put` on shared disks too. A trace showed disjoint chains at 39 MB/s: their writers waited for the base memory while the wide memory was free.
- When a chunk filled, the rest of its stripe and another whole stripe went to the most loaded chain.
- No gain: smoothing the rate over a round (within the spread of the seeds), avoiding the disks of chunks that are full but still draining (745 to 904 for 8,000 MiB),
  and a segment window of 96 instead of 64 MiB (897 to 933; 48 MiB gave 940 to 997, because no other worker can take over buffered bytes). It is 56 MiB.

The same files are read at 1,007 to 1,024 MB/s after `put`, and 1,121 to 1,134 after a stream. The simulated link carries 1,250.

## Finer extents against deeper buffers

A sequential writer must hold one stripe for each chain. Simulated as above:

| Stripes | Window | Write | Extents | Masters' memory |
|---|---|---|---|---|
| 8 MiB | About 270 MiB | 758 to 789 | 257 to 290 | 6.4 kB |
| 8 MiB | 880 MiB | 968 to 996 | 322 to 328 | 7.4 kB |
| 32 MiB | About 270 MiB | 582 to 607 | 93 to 94 | 2.7 kB |
| **32 MiB and more** | **880 MiB** | 835 to 960 | 87 to 89 | 2.6 kB |
| `put`, in segments | 56 MiB for each chain | 861 to 945 | 22 to 24 | 1.3 kB |

Memory is calculated from 56 bytes for a chunk and 20 for an extent. A stream of 0.3.0 had stripes of 32 MiB (2.6 kB), and its `put` one extent for each chunk (0.9 kB).
Stripes of 8 MiB would multiply the masters' memory by 2.5 or more, against a budget of a quarter, so deeper buffers won. The commit "Try stripes of 8 MiB in a shallow window" rebuilds the first row; it writes 618 to 768 MB/s in 351 to 356 extents.

The budget holds for streams, and for a large `put`: 10 GiB took 44 chunks and 54 extents, 17% more memory than 40 of each. A smaller file exceeds it by its partly filled chunk and two extents for each worker. It does not hold
for a mount that writes faster than one chain: that had one extent for each chunk and now has the stripes of a stream, up to 216 instead of 76 bytes for 256 MiB. Stripes of 128 MiB
would meet it, but eleven of them exceed the memory option. One record for a run of round-robin stripes would, at the price of a new extent format and of a fixed order of chains.

## Real processes

`bench/main_job/run.py . ceph --scenario wide --one-file-mib 3400` with d2f27fa9, on a host that other machines contended for. MB/s of two runs; a third exceeded the harness's 170 s, for an unknown reason.

| | Library | `put`; `get` | Pipe; `cat` of it | `cat` after `put` | Mount | S3, 16 parts of 64 MiB; one GET | Ceph |
|---|---|---|---|---|---|---|---|
| Write (goal 800) | 563, 611 | 459, 564 | 607, 624 | | 565, 573 | 600, 567 | 276, 294 |
| Read (goal 1,000) | 1,023, 1,035 | 984, 1,034 | 985, 960 | 855, 816 | 716, 778 | 748, 807 | 751, 796 |

With `--scenario distant`, three runs gave 213 to 380 for `put`, 216 to 442 for a pipe, 467 to 773 for `get`, and 299 to 610 for `cat`. The goal is 600.

Traces of single runs on a busy machine showed `put` at 1,000 to 1,180 MB/s for half of its time, and four causes of the difference. Each was changed after the table, and **none of those changes has been timed**
on an idle machine. In the simulator they gave 884 to 989 for a stream and 930 to 947 for `put`.

| Cause | Change |
|---|---|
| A new segment started while the previous one drained, so 13 chains shared 40 disks, some at 40 MB/s | A closing writer still counts, and a pooled chunk that shares a disk with a stream is released |
| A source on tmpfs is read twice, which took 1.1 of 5.2 s | Four threads share the second pass |
| At 30 ms, two chains with the same first server shared a connection half of the time | A chain takes the least used of four connections |
| A read-ahead of one second barely reached the next extent | Two seconds for a wide read |

On 20 servers with 100 Mbit/s, a pipe writes 4.6 links instead of 2.4 (goal 5), and `cat` reads 13 instead of 1.8 (one run before, four after, on a busy machine).

## Second round

I traced each frame of single transfers on the emulated hardware, on a machine with a load average of 10 to 60. The MB/s below are such single runs, and serve only as diagnosis.

| Trace | Cause | Change | Effect |
|---|---|---|---|
| Some chains acknowledged 8 MiB every 137 ms instead of every 72 | A scrub read of 64 ms followed each burst, because the disk counted as idle in between | A spinning disk is idle only four seek times after a bulk transfer | `put` 621 to 675 before, 726 to 744 after |
| A stream committed 32, 32, 0, 128, 0 and 871 MiB in steps of 0.2 s | It assigned its whole window at once, so the first or a slow chain held several early stripes | A stripe is assigned when a chain has room, and stripes fill 0.4 of the window instead of 2/3 | Simulated 884 to 989 before, 1,007 to 1,041 after |
| Eleven chains only after 1 s; ten disks after 0.6 s | The width doubled in each round | It grows fourfold for the first 256 MiB | `cat` 920 and 926 without, 983 and 1,011 with |
| A stream had 13 chains instead of 11, two of them on shared disks, and wrote 648 instead of 943 | After a dip of its rate it opened new chunks beside those that it had just dropped | It returns to those | Simulated, 9 chunks instead of 12 |
| The library's window was only 60% full | The load program generated each record after the previous write had returned | It generates it meanwhile, as for Ceph. This changes the benchmark, not the library | Not timed alone |
| The last 4 MiB left 0.2 s late | A flush left the partial burst to the committer | It sends it | Not timed alone |
| A pipe delivered only 600 MB/s | Its reader waited for the event loop after each MiB | Eight pending writes | 433 and 490 before, 717 and 741 after; reversed in two other pairs |
| Chains on 100 Mbit/s carried 10.5 of 12.5 MB/s | Credits of 1 MiB were not prefetched, since the rule assumed 8 MiB | The rule uses the granted length | A pipe on 20 servers writes 5.4 links instead of 4.6 |
| On dense servers a stream narrowed from 20 chains to 11 during a repair | Chains delivered 0.4 of the configured rate | A credit names the 65% that a repair leaves | With the equivalent threshold, 729 instead of 583, and `put` 970 instead of 829 |
| 30 ms away, the client's own credits looked like congestion | A chain queued 32 MiB for the round trip of the server's link, on a connection that carries 3 | The queue follows the rate of a path | Not timed alone |
| 30 ms away, `put` ended with one chain at 8 to 25 MB/s | `ss` showed a congestion window of a tenth of the others', after a spurious retransmission or an early end of the slow start. CUBIC then needs many seconds | `StragglerDetector`; segments buffer less on flash and are divided down to 16 MiB | Three of 14 runs without it had 259 to 348. Four with it had 498 to 580, and four without 478 to 633, at a load average of 140. Simulated, 3.3 s instead of 4.8 |

- A copy through a private pipe takes the kernel's lock out of the copy. Between two test programs it gave 3.8 instead of 2.4 GB/s for output, and 2.7 instead of 2.0 for input, with `tee`.
  At 1 GB/s the difference is within the noise, so only output, which can be faster, uses it.
- No gain: a chain window of 32 MiB (on an idle machine 584 and 735, against 761 and 607), a segment window of 80 MiB (622 and 708, against 742 and 713), and a sync after eight bursts (548 against 712).
  `tcp_reordering = 100` did not prevent the slow connections.
- Letting a read start extents 1.35 or 1.7 times as far ahead as its memory gained nothing (`cat` 839 to 949, against 877 to 983).
- Twelve chains on 40 disks help `put` (simulated 997 against 965), but gave a stream 490 to 712, because its next chunks then share disks. Only `put` uses them.
- The faster start first applied to every read. On full links it tripled the longest pause, so it now needs first pieces at 0.3 of a path.
- I saw one hang in `Close()`. It was my setup: the load program had newer headers than its library. The run that once exceeded 170 s had waited 1,686 s for its host's CPUs, and no transfer stalled in over 150 since.

### What limits the goals

MB/s in steps of 0.4 s, for 3,100 MiB on an idle machine, before the last changes of the table:

| Transfer | Steps | Limit |
|---|---|---|
| Library write, 761 | 150 660 940 940 940 960 1,050 940 940 520 50 | The load program, in this run. Otherwise eleven disjoint chains at 90 to 100 MB/s: by calculation, a disk gives 25% to a running scrub batch, and 12% of the rest to syncs. The first acknowledgement and the last sync cost 0.9 s |
| Library read, 1,051 | 530 1,170 1,110 1,160 1,150 1,170 1,170 710 | The link, after 0.25 s for the lookup, the connections and the first seeks |
| `cat` after `put`, 923 | 450 1,100 1,150 1,140 1,080 1,140 1,180 700 190 | Also the last extent of 256 MiB, which has three disks and starts at most 816 MiB ahead |

By extrapolation, a write of 1,080 MB/s needs more than 40 disks, and a read of 1,130 a file of over 8 GB. The machine also spent 21 CPU seconds on each written GiB, or 16 of its 32 cores at 800 MB/s.
At 30 ms, `put` reaches 1,000 to 1,250 MB/s in its middle, after 1.3 s of round trips and slow starts.

### The masters' memory

A simulated `put` of 3,100 MiB has 23 extents in 15 chunks, or 1.3 kB, against 1.0 kB for 13 of each. Each chain leaves a partly filled chunk, so the excess is at most about 1.3 kB for a file of any size,
and can exceed a quarter below about 16 GiB. Avoiding it means finishing on one or two chains, which takes a second. The mount still has the extents of a stream.

### Slow links and few disks

On 20 servers with 100 Mbit/s, a pipe writes 5.5 links and `cat` reads 14.5, and 48 readers of one file get 64% of all links. On five emulated disks beside 16 streams, a repair of 2 GB took 46 s,
as with 0.3.0, on a loaded machine. Its bound is 44.5 s at the 122 MB/s of synced transfers, and 37 s at the sequential rate.

## Reads behind a pipe

`cat` had 945 MB/s where the library had 1,083. **Simulated**, 5,200 MiB that `put` wrote are read at 1,171 of 1,250 MB/s, so the protocol is no limit for an application that takes no time. The benchmark's pipe and verification
[take only about 1,800 MB/s](gateway-throughput.md#reads-the-benchmarks-consumer-was-a-limit). With such an application, the rate in steps of 0.25 s shows the limit:

    176 335 251 528 1673 1996 1199 301 1493 1656 1363 838 1056 1556 1908 843 742 855 1635    (2,000 MB/s)

An extent of 256 MiB comes from three disks at about 300 MB/s. The first one costs 0.85 s, and each later one stalls the stream unless it has started that long before. A window of 816 MiB is only 0.4 s of such an application's time.
The rows give the distance at which a piece starts, from the window W and the rest R of its extent. All buffer at most W. MB/s of four seeds at 1,800 MB/s:

| Distance | |
|---|---|
| W (before) | 1,095, 1,056, 1,092, 1,096 |
| 2 W | 996, 977, 967, 1,007 |
| W + 2 R | 1,050, 1,009, 1,043, 1,050 |
| 0.7 W + 2 R | 1,126, 1,103, 1,118, 1,129 |
| 0.5 W + 3.5 R | 1,132, 1,094, 1,138, 1,126 |
| 0.3 W + 3 R | 1,105, 1,084, 1,120, 1,102 |

I expected any longer distance to help, but distant pieces then take the link and the memory from the next ones. Twice the memory changed two runs at 1,500 MB/s by 0 and 2%. The code uses **0.5 W + 3 R** from a width of 20 on, and W below 10:

| Simulated, before: after | 5,200 MiB, two seeds | 3,100 MiB | 1,500 MiB |
|---|---|---|---|
| After `put`, at 1,800 MB/s | 1,095: 1,127; 1,056: 1,101 | 1,039: 1,055 | 910: 992 |
| After `put`, without a limit | 1,171: 1,144; 1,133: 1,141 | 1,082: 1,117 | |
| After a stream, at 1,800 MB/s | 1,189: 1,182; 1,188: 1,183 | 1,137: 1,139 | 1,036: 1,045 |
| `get` after `put` | 1,176: 1,187; 1,177: 1,180 | 1,208: 1,196 | 1,140: 1,132 |

Only shorter first extents would remove the remaining 0.85 s. `get` has four streams and the mount's file has stripes, so both are within 6% of the link in this simulation at 5,200 MiB. Their [measured misses](main-job-scenarios.md#single-transfers-of-f39eb8c9) have another cause.
The mount's follow the time for which the guest waited for its host's CPUs: 509, 818 and 1,005 MB/s at 563, 472 and 199 s. `get` had 950 to 1,063 in those runs, and also fills [new pages of one file](local-transfers.md#one-large-file).

[Single writes](single-writes.md) continues this entry.

## Open

- A stream 30 ms away needs more than its 880 MiB to ride out a slow connection.
- The last stripes of a stream are not divided among its idle chains, which costs about 0.15 s.
- A client that its own 1 Gbit/s link limits still uses three chains, and buffers more than it needs.
