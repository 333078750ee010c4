# What the fixes of 0.3.0 cost

Release 0.2.0 and commit 9c02ee3 ran alternately, three times each, on an otherwise idle machine with 32 cores. Each run started a default local
cluster (`rackfs cluster up`), and ran `rackfs bench stream --size 1GiB` and `rackfs bench metadata`. Figures are the median (range).

| Operation | 0.2.0 | 9c02ee3 |
|---|---|---|
| One writer, MB/s | 1,079 (1,003–1,199) | 998 (842–1,197) |
| 16 writers, MB/s | 1,371 (1,188–1,399) | 1,220 (1,096–1,348) |
| One reader, MB/s | 2,971 (2,839–3,099) | 2,734 (2,709–3,087) |
| 16 readers, MB/s | 3,235 (3,162–3,429) | 3,057 (2,888–3,354) |
| Appends of 64 KiB a second | 571 (550–609) | 562 (518–590) |
| Range reads of 4 KiB a second | 1,671 (1,617–1,768) | 1,666 (1,625–1,666) |
| Small writes a second | 5,633 (5,576–5,677) | 5,296 (5,104–5,387) |
| Small reads a second | 35,646 (35,516–38,990) | 37,205 (29,707–37,769) |
| Creates a second | 16,853 (16,233–17,168) | 16,042 (15,899–16,743) |
| `stat` calls a second | 147,231 (130,878–150,359) | 140,398 (125,466–144,007) |
| 90% `stat`, 10% create, a second | 75,648 (74,993–76,892) | 76,554 (75,042–84,859) |

Small writes are 6% slower, which is the only difference with disjoint ranges. The medians of the streams are 5 to 11% lower. An earlier
comparison, with a933247, had `stat` 12% and the mix 23% slower than 0.2.0, whose own figures were then 162,776 and 90,995, so the variation between
machines is as large as these differences. Nothing was profiled.

Puts of 4 KiB through the gateway fell from 1,574 to 961 a second, as the median of nine runs on a machine with a load above 100. That predates
the fencing of absent keys.

## A later comparison

The same method, with commit cc707c7 and seven runs each:

| Operation | 0.2.0 | cc707c7 |
|---|---|---|
| One writer, MB/s | 857 (688–1,161) | 756 (716–1,243) |
| 16 writers, MB/s | 1,122 (1,025–1,380) | 1,154 (1,043–1,320) |
| One reader, MB/s | 2,812 (2,613–3,104) | 2,765 (2,530–3,106) |
| 16 readers, MB/s | 3,004 (2,613–3,556) | 3,238 (2,893–3,441) |
| Appends of 64 KiB a second | 582 (505–619) | 559 (474–632) |
| Range reads of 4 KiB a second | 1,793 (1,542–1,945) | 1,619 (1,263–1,887) |
| Small writes a second | 5,170 (4,998–6,054) | 4,842 (3,648–5,573) |
| Small reads a second | 32,407 (31,130–39,572) | 34,401 (21,704–38,711) |
| Creates a second | 16,704 (16,173–17,001) | 16,097 (15,570–16,877) |
| `stat` calls a second | 141,948 (132,560–147,898) | 126,268 (112,831–160,588) |
| 90% `stat`, 10% create, a second | 73,027 (62,481–84,235) | 70,560 (47,626–81,313) |

All ranges overlap. The medians of small writes, one writer and `stat` are 6%, 12% and 11% lower. Both versions became slower from run to run, and
the third run of cc707c7 waited 12 s for its host's CPUs. In three earlier runs of cc707c7 on a noisier machine, one had 29 small writes a second,
with a median latency of 1.08 s. These seven did not repeat that.

## With two syncs for each commit

The same method, with three runs each and commit 7b5585a, whose masters [sync each log record twice](bugs/t8-core-1-unreadable-last-record.md):

| Operation | 0.2.0 | 7b5585a |
|---|---|---|
| One writer, MB/s | 1,044 (1,031–1,159) | 969 (944–1,188) |
| 16 writers, MB/s | 1,140 (1,134–1,392) | 1,200 (1,165–1,384) |
| One reader, MB/s | 2,753 (2,719–3,102) | 2,899 (2,888–3,136) |
| 16 readers, MB/s | 2,972 (2,853–3,375) | 3,381 (3,092–3,484) |
| Appends of 64 KiB a second | 602 (589–609) | 483 (456–510) |
| Range reads of 4 KiB a second | 1,757 (1,638–1,789) | 1,675 (1,658–1,778) |
| Small writes a second | 5,522 (5,262–5,528) | 4,341 (4,282–4,412) |
| Small reads a second | 28,422 (26,598–35,889) | 35,574 (33,561–37,451) |
| Creates a second | 16,529 (16,120–16,814) | 14,560 (13,532–14,867) |
| `stat` calls a second | 138,637 (130,871–141,951) | 128,144 (123,576–146,529) |
| 90% `stat`, 10% create, a second | 73,620 (63,961–78,296) | 62,380 (59,897–67,390) |

Appends, small writes and creates each wait for a commit. They are 20%, 21% and 12% slower, with disjoint ranges; the other ranges overlap. In three runs of 1158a98,
creates were 13% and the mix 27% slower, both with disjoint ranges.

## The main job

Release 0.2.0 and commit e31aeb8 ran `bench/main_job/run.py . --file-mib 768 --degraded 520` alternately, three times each, with seed 1 on 32 idle cores.
No request failed, and the script reported no violation.

| Measure | 0.2.0 | e31aeb8 |
|---|---|---|
| Storing 32 files, MB/s | 451 (449–455) | 462 (460–486) |
| Scrubbing meanwhile, MB/s for each disk | 11.4 (10.8–11.4) | 8.3 (7.9–8.8) |
| Goodput during repair, MB/s | 518 (518–518) | 519 (519–520) |
| p99, ms | 874 (842–885) | 813 (788–822) |
| Longest wait, s | 1.5 (1.4–1.8) | 1.6 (1.4–1.6) |
| Repair time, s | 129 (128–129) | 125 (123–136) |
| Its bound, s | 138 (137–139) | 135 (131–142) |
| Repair's peak link share, % | 24.3 (24.3–24.4) | 24.1 (24.0–24.1) |
| Machine's CPU s/GiB during repair | 14.8 (14.5–14.9) | 15.0 (14.8–17.3) |

Only the scrub rate is worse beyond the ranges. Its cause was not examined; no scrub was overdue. An earlier series against f80e79f, before the second sync, showed the same.
The p99 of 0.2.0 was 824 ms in that series, so the lower p99 here is no gain.
