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

## Open

- At 30 ms, the first acknowledgement takes half a second, and the client's own credits make ten servers report congestion, which narrowed one `put` from 13 chains to 7.
- The last stripes of a stream cannot move to idle chains, so one slow chain delays the end.
- A client that its own 1 Gbit/s link limits still uses three chains, and buffers more than it needs.
