# A lossy server delays uploads (open)

**Found by** a model that tested the [link checks](../link-checks.md). Beside a server that lost 20% of its packets, an upload took 10 s longer, and `status` named no server.

**Cause.** A check takes the fastest of its echoes. At 100 Mbit/s a measured echo has 16 KiB, which with segmentation offload is a few packets, and often passes without a loss. A check that does find the server needs over 3 s.

**Tried,** on real processes and a loaded machine. The loss began anew for each upload, and the table has those that it delayed. Without it they took 0.6 to 2.3 s.

| Links | Check | Uploads, s | `status` named the server |
|---|---|---|---|
| 1 Gbit/s, no offload; CUBIC and BBR | Unchanged | 3.4 to 7.1 | 24 of 24 |
| 100 Mbit/s, no offload, CUBIC | Unchanged | 4.9 to 10.0 | 8 of 8 |
| 100 Mbit/s, offload, BBR | Unchanged | 5.5 to 13.5 | 3 of 7 |
| | The rate of all echoes together | 5.4 to 23.0 | 8 of 10 |
| | That, and at least 64 KiB | 4.9 to 10.1 | 8 of 8 |

The last row still misses the 5 s, and quadruples the traffic of a check on slow links, which [no cap covers](link-measurements-use-the-class-of-repair.md). It was not adopted.

**Test.** The expected failure `lossy_server_delays_uploads`.
