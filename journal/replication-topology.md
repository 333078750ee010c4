# Chain against client fan-out, and the frame size

## Problem

A frame reaches three replicas either along a chain or by three sends from the client. A chain adds two hops to every
acknowledgement. Fan-out triples the client's traffic. The frame size trades work per request against pipelining.

## Options

Commit 308d86d, which the next commit reverts: `bench/tradeoffs.sh designs`. The idle machine of `baseline.md`, loopback,
three interleaved rounds, 2 GiB on tmpfs so that the disk hides nothing. Cells are MB/s, then the median CPU s/GiB.

| Design | Write, 1 stream | Write, 16 | Read, 1 | Read, 16 | 64 KiB append p50 ms |
|---|---|---|---|---|---|
| Chain, 1 MiB frames (chosen) | 1,722, 1,647, 1,687; 5.82 | 2,266, 2,348, 2,484; 8.66 | 3,019, 3,554, 3,370; 1.59 | 6,446, 6,627, 6,672; 2.76 | 1.67, 1.29, 1.35 |
| Fan-out | 1,441, 1,461, 1,403; 5.23 | 2,087, 2,346, 2,134; 8.63 | | | 1.35, 1.18, 1.18 |
| 256 KiB frames | 994, 1,110, 1,159; 7.22 | 1,431, 1,402, 1,517; 8.95 | 1,974, 2,316, 2,392; 1.52 | 5,321, 5,194, 5,678; 2.86 | |
| 4 MiB frames | 1,612, 1,718, 1,529; 5.39 | 2,259, 2,245, 2,256; 8.78 | 3,114, 3,119, 3,143; 1.35 | 6,386, 6,870, 6,415; 3.29 | |
| Four read connections per server | | | 3,469, 3,457, 3,371; 1.38 | 6,437, 6,352, 7,073; 3.03 | |
| `SO_RCVLOWAT` of 1 MiB, not 256 KiB | 1,697, 1,663, 1,804; 5.58 | 2,178, 2,344, 2,408; 8.39 | 3,298, 3,328, 3,710; 1.43 | 7,057, 7,057, 6,598; 3.01 | |

**Fan-out** shortens an append by 0.2 ms on tmpfs and by 0.4 ms on the disk (1.82, 1.79, 1.88 against 1.95, 2.24, 2.33).
One stream loses 15% even on loopback, and on a real link the client could write at only a third of its bandwidth. The chain
stays. Fan-out for lone small frames only would keep the gain, but a later frame on the chain could overtake such a frame;
the last section has that design.

**Frames** of 256 KiB lose a third. 4 MiB gains no throughput, and saves 12% of the CPU time of one writer on the disk
(2.93, 2.93, 2.77 against 3.33, 3.12, 3.38 s/GiB). It would not fit the smallest chunk, and takes four times the memory per
waiting stream. Long reads do use 4 MiB; see `spinning-disks.md`.

I expected more connections to lift one reading stream, because the runtime then moves socket copies to other threads. They
did not, and I have no profile that shows the limit. Each server and the client still check all CRCs on one thread.

## Small chunks

With 1 MiB chunks, 16 writers reach 589, 716 and 557 MB/s on the disk, 58% of the median with 256 MiB chunks, at 12 CPU s/GiB
instead of 4.7. Every frame then also creates a file, syncs the directory, and is sealed by an index write, a sync, a rename
and another directory sync, on each replica. `replica-format.md` has the later redesign of the seal, and the checksum block size.

## Fan-out for lone small frames

A frame of up to 64 KiB now goes to all three replicas at once if the client has no other frame in flight, and the next frame
waits for it. On a link that limits the client, three sends take as long as three store-and-forward hops, and a busy client
keeps the chain. Alternating runs of `bench stream` on 16 cores of a shared machine (load average 93):

| | Chain | Fan-out |
|---|---|---|
| 64 KiB append p50, tmpfs, ms | 1.42, 1.30, 1.29 | 0.84, 0.88, 0.99 |
| The same on the disk, which other work kept busy | 3.24, 3.65, 3.36 | 3.34, 3.24, 3.09 |
| 4 KiB files written per s by 32 clients, tmpfs | 16,260, 16,213, 14,634 | 17,041, 16,870, 16,486 |

What remains of an append is two synced steps in series, the replicas and then the Paxos log. They cannot overlap, because
the log must never refer to bytes that three racks may not have.
