# Popular files

## Problem

64 readers of the same 256 MiB got 765 MB/s from 40 servers whose links carry 4,780. Only the servers with a replica took part, and each read its disk once for every reader.
A crowd also took the links that a repair needed.

## Options

| Option | Verdict |
|---|---|
| A cache on the servers with a replica | Kept, but alone it is limited by their links |
| The leader adds replicas on disk, and removes them later | Not built. Under the 25% cap one copy of 256 MiB takes 9 s, longer than the whole read should. It also needs logged state, and rules that keep those replicas from counting as redundancy |
| Readers fetch from each other | Not built. Clients accept no connections, and are not trusted |
| Other servers cache 1 MiB segments in memory, chosen by file id and offset (chosen) | Starts within a round trip. The replicas send the file about once, and each of 40 servers holds 6 MiB of it. No state on the masters |

The masters sign the replicas into the token. If the client named them, it could make a server connect to any address.

## What each step changed

Simulated with `popular_file_benchmark`: 40 reference servers, a new file, one seed.

| Step | 64 readers of 256 MiB, MB/s | Disk reads for each byte of the file |
|---|---|---|
| No cache | 845 | 65 |
| Cache servers; a block is popular from its third reader | 2,604 | 6.9 |
| The whole chunk is then popular, and the client remembers the file | 3,430 | 1.2 |
| The same without pacing the cache servers | 1,643 | 1.2 |

With popularity for each block, the first two readers of each replica were never redirected, and kept those links full. Pacing was meant to protect other traffic, but also doubles
the crowd's own rate: without it, the fetch of a segment waits on the replica's link behind that server's own replies.

500 readers of 32 MiB got 3,021 MB/s, and the longest wait was 2.9 s.

On 15 servers at a fifth of the speed, with 1 MiB chunks, a rack repair ended 0.4 s before its bound of about 7 s without readers. Beside 64 readers it ended 0.2 s after it, and 6.2 s
without the cache; beside 200, 0.8 and 15 s. At a fortieth of the speed, where one segment takes a third of a second, the cache did not help the repair at all.

## A crowd far beyond the cluster

160 readers on those 15 slow servers made the first design collapse. Every segment spread to every server, the fetches saturated the replicas and timed out,
and readers took that for failed cache servers and went back to the replicas.

| Change | Crowd, in links | Longest wait | Reader of another file, in links |
|---|---|---|---|
| None | 4.1 | 12.3 s | 0.23 |
| A server that is busy with other segments makes fewer copies; a timeout is an overload | 8.2 | 6.8 s | 0.11 |
| Fetches may take half of a replica's link | 8.7 | 6.1 s | 0.27 |
| Other traffic is left twice its rate, not 1.5 times | 8.6 | 6.3 s | 0.37 |

With these and wider reads, 64 readers get 3,640 MB/s, and 500 get 2,965 with a longest wait of 3.3 s.

## Pauses on full links

32 readers of four files on 20 servers with 100 Mbit/s, of which a rack falls silent after 5 s. **Simulated** longest pause of 8 to 24 schedules; each row includes the earlier ones that were kept.

| Change | Pause, s | Verdict |
|---|---|---|
| None | 3.5 to 5.6 | |
| Every read widens fourfold at its start | 8.8 to 14.9 | A popular file stays narrow: 3.2 to 6.9 |
| A failover has its own connection and takes the least loaded replica | 3.6 to 6.5 | Kept. The first piece had waited behind eight later ones, for up to 9.9 s in a run with 16 files, and now 4.3 |
| A fetch continues while its bytes arrive, and passes over a silent replica | 3.8 to 6.5 | Kept. Without the first, some schedules had 11.6 |
| The reader hedges to another copy after 2 s | 2.8 to 5.8 | Removed. It cost 6% of the rate, and delayed a repair. Repeated hedges collapsed once, for 39 s |
| A replica refuses a fetch that has queued for 1.5 s | Unchanged | Kept. It ended that collapse, in which replicas sent segments that nobody waited for |
| Silent servers keep their position in the list | 3.3 to 6.7 | Removed |
| A server with other traffic and a queue of 1 s redirects its first copies, except during a repair | 2.8 to 5.1 | Kept. Servers with a replica had a quarter of the others' rate, but as many segments |

One of the last 24 schedules exceeded 5 s. On real processes, two runs paused for 3.8 and 4.5 s.
A later sweep over the five racks and six times from 4 to 6.5 s gave 2.7 to 5.6 s, with a median of 3.5, and two of 30 above 5 s. The worst is an expected-failure test.

## Real processes

With 200 MiB on 40 reference servers and a load average of 50 to 67, two crowds of 64 readers got 3,458 and 3,626 MB/s, and waited at most 1 s for data. 500 readers got 3,844 MB/s,
none failed, and the longest wait was 5.8 s. The copies in memory thus suffice, and replicas on disk were not built.

## What limits 64 readers

The benchmark's median of 2,257 MB/s misses 2,500. **Simulated**, three seeds get 3,649 to 3,705 with a longest wait under 1 s, and 500 readers of 32 MiB get 3,007 and wait at most 4.1 s.
The [measured runs](main-job-scenarios.md#single-transfers-of-f39eb8c9) fall with the time for which the guest waited for its host's CPUs: 2,533 and 2,706 at 39 and 91 s, 2,526 at 199, 2,257 at 472 and 1,716 at 563.

A profile of 32 `cat` commands on 15 servers with TLS and without emulated hardware had 1.9 CPU s for each GiB, half in the servers and half in the clients. The kernel took 63% of it, including 22% for clearing new pages, AES took 14%, and all of rackfs's own
code 10%. No change of the cache would therefore gain much.

A block remembers its readers for as long as each follows the last within two seconds. In two simulated series of consecutive reads of 1,500 MiB, a later reader got 327 and 371 MB/s instead of over 1,000.
A trace of one showed the narrow window of a popular file for 3 s. That was not changed.

## Oversubscribed uplinks

The cache of 0.4.0 took a server's equal share of the uplink as its link, and one redirect moved a whole file to the cache servers. `bench/popular_files.py` **simulates** eight racks of 40 servers
with 40 MB/s, with one seed for each cell. Each cell is *without the cache; before; after*. Admission and placement changed between the runs before and after, and the runs without the cache are the later ones.
The columns up to 10:1 precede the last change below.

| Workload | 1:1 | 3:1 | 10:1 | 40:1 |
|---|---|---|---|---|
| 4 whole reads, MB/s | 757; 757; 757 | 528; 292; 527 | 527; 156; **499** | 265; 64; 263 |
| 32 whole reads, MB/s | 227; 1,107; 1,086 | 192; 386; 1,130 | 198; 116; 798 | 150; 46; 237 |
| 128 whole reads, MB/s | 127; –; 605 | 122; –; 590 | 120; –; 569 | 121; –; 247 |
| Random in 96 MiB, p99 in ms | 203; 193; 193 | 193; 208; 202 | 194; 1,220; 198 | 423; 10,185; 292 |
| Random in one chunk of 16 MiB, beyond its replicas: p99 | 2,034; 513; 695 | 2,003; 967; 612 | 1,896; 3,299; 631 | 2,615; 11,675; 648 |
| The same: refused, % | 29; 3; 2 | 28; 7; 2 | 29; 72; 2 | 35; 87; 3 |
| Random in one chunk of 80 MiB, p99 | 381; –; 301 | 374; –; 298 | 386; –; 343 | 795; –; **1,039** |
| Random in 1 GiB after a shared header, p99 | 147; 200; 147 | 185; 394; 191 | 186; 2,514; 172 | 586; 15,161; 566 |
| Zipf over 32 files with 30% appends, p99 of reads | 170; 193; 190 | 170; 176; 177 | 204; 1,149; 211 | 550; 3,154; **753** |
| The same load on one large file, p99 | 165 | 128 | 132 | 628 |
| Zipf, only reads, p99 | 178; 193; 188 | 186; 283; 204 | 204; 1,632; 195 | 368; 8,363; 382 |
| The same load on one large file, p99 | 171 | 160 | 126 | 396 |

On separate machines with the brief's proportions, the p99 of shared files fell from 1.23 to 0.29 s, against 0.51 without the cache. With 12,000 servers at 40:1 it was 0.37 s, against 0.92. Each was one run, before the changes for the reference crowd below.

| Step, each with the earlier ones, at 40:1 | 32 whole reads, MB/s | p99 of the large file; of Zipf with appends, ms |
|---|---|---|
| 0.4.0 | 46 | 15,161; 3,154 |
| Limits from [the estimate](bandwidth-estimate.md); only repeated blocks count towards a redirect; a reader stays only with four hits in five | 139 | 1,177; 1,507 |
| Paced at the host's rate instead | 113 | 1,548; 666 |
| The threshold of a redirect is fixed, not estimated | 110 | 1,058; 589 |
| Consecutive segments go to different racks | 264 | 1,119 |
| *Rejected:* paced at the estimate whenever the uplink is 80% full | 212 | 1,100. One chunk of 80 MiB had 2,213 instead of 610 |
| Paced at it from 90%, but never below a quarter of the host link; a new request skips the replicas only for a redirected chunk | | 929 |

Those steps cost 64 readers on the reference hardware 14 to 21%, which the matrix did not show: the leading readers miss every segment, returned to the replicas, and filled the links that the fetches need.

| 64 readers of 256 MiB on 40 reference servers | MB/s |
|---|---|
| 0.4.0 | 3,649 |
| The steps above | 3,149; with other placements 2,885 to 3,010 |
| Only: redirected bytes count towards the threshold | 3,248 |
| Only: a load that others share counts as a hit | 3,432 |
| Both (kept) | 3,626; 3,546 and 3,566 with two other seeds |

The last change counts loading replies in a cache server's queue. See [the pauses on full links](bugs/K24-read-pauses-on-full-links.md).

**What stands in the way.** With eight racks at 40:1, the replicas of a few chunks already use most uplinks, so a redirect adds a fetch and gains little. Two p99 are then 31 and 37% above those without the cache,
at similar or lower medians. The longest wait of 32 whole reads is 3.4 s instead of 1.4, and beside 128 readers another file is read at 3 MB/s instead of 12, because the crowd now fills every uplink.
A replica would need the load of the other racks to know that. A shorter p99 than that of unshared files needs hits, and Zipf at 3:1 and 10:1 is 28 to 60% above it, with or without the cache: readers of one chunk collide on its three replicas.
