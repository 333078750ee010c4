# The concurrency of encoding

## Problem

A design review calculated that 1,024 jobs encode 14 GB/s on the reference fleet, that replacements alone need 1,390 jobs, and that repairs could pause encoding for most of the time.
A real leader with 12,000 modelled servers confirmed the first: 28 GB/s of fetches, which is 13.5 GB/s of encoding. It also showed what the review had missed. The 1,690 requests a second
took 30 to 40% of the event loop, so four times the jobs would not have fitted.

## Decisions

| Question | Chosen | Rejected, and not built |
|---|---|---|
| How many jobs | What the clients leave of the uplinks, divided by the measured full rate of a job. The old rule for seeks now looks at the servers only | Admit jobs until requests wait: it cannot leave room for clients, and requests start at 30% of their rate, so jobs would get three times as long |
| The leader's work | Requests grow with the number of jobs, from 256 KiB to 2 MiB of each member | Jobs that run on the chunkserver: they need a job table, cancellation and rates that change |
| Precedence of repair | The scheduler records the resources of waiting copies, and encoding leaves the rate of one more copy free there | Let repair plan over the rates of encoding: a logged task would then wait for requests of 5 s while its source idles |
| Waiting for a rate | One task examines all waiters in order, in slices | Wake the waiters of a resource when it is released: fractions and demands also change with time, so it needs the scan as well |
| Failover | The encoder reports the length and CRC of its parity. The verification proves all bytes, so no progress has to be logged | Checkpoints in the log. Dividing the encoding among servers, which would have to send their ranges to one disk |

Reservations of encoding counted toward the scheduler's limit of 8,192 tasks, and raised its least rate. With 6,000 jobs that would have slowed repair, so they no longer count.

## What each change gained

`run_scale.py` with `--parity 0 --encoding 1` ([command](../docs/scale.md#encoding)), on a machine with a load average of 35 to 70. The event loop is 24% busy while encoding pauses.

| | Jobs | Fetches, GB/s | Requests/s | Event loop |
|---|---|---|---|---|
| Before, one run | 1,024 | 26 to 28 | 1,560 to 1,690 | 51 to 64% |
| After, two runs | 6,000 | 98 to 108 | 730 to 800 | 34 to 48%, and 60 to 78% during and just after the start of the jobs |

During a rack repair, encoding fell to 17 to 21 GB/s of fetches, and 1,950 copies ran about 20 s after the deaths. **That repair has no control without encoding**: a second pair of runs, at a load average above 200,
lost its leader and gave no usable figure. At a load average of 70, the start of the 6,000 jobs took up to 75 s. No run lasted until a commit. The gain of the `RateQueue` was not measured by itself.

`durability_simulation --years 0`, **simulated**, two runs for each figure. "Before" is the new model with the old limit, a pause of 34 minutes for each repair, one verifier, and jobs that restart at a failover.
Each cell has the yearly rate of a loss, and the GB/s of new and of replaced data that were encoded.

| Writes, GB/s | 1.3 | 13 | 31 | 60 |
|---|---|---|---|---|
| Before, each server repaired once a year | 0.064%; 0.9 + 4 | 0.68%; 2.7 + 0 | 0.99%; 8 + 0 | 1.8%; 7 + 0 |
| Before, once in 50 years | 0.049%; 1.3 + 8 | 0.37%; 8.7 + 0 | 0.88%; 11 + 0 | |
| After, with one verifier | 0.049%; 1.3 + 19 | 0.21%; 13 + 19 | 0.52%; 31 + 15 | 1.2%; 39 + 0 |
| **After** | 0.045%; 1.3 + 19 | 0.17%; 13 + 19 | 0.57%; 31 + 14 | 1.2%; 39 + 0 |

With a failover every ten minutes, the old rules never commit a stripe, and the new ones give 0.046%. Replacements need 19 GB/s, so they had never kept up.
The model takes the limits from the leader's code, but its timing is copied, and it ignores the jobs whose members a repair needs.

| Simulated | Before | After |
|---|---|---|
| A rack repair that starts during an encoding, 40 seeds, links of 2 MB/s: mean time below the bound; seeds above the bound; above the cap | 1.39 s; 5; 2 | 1.38 s; 3; 0 |
| `parity_benchmark 200 --seconds 100 --uplink-factor 1`: jobs; the clients' p99 | 1; 246 ms | 5; **324 ms** |
| `parity_benchmark 0 --cold --chunk-mib 8 --file-mib 128`, MB/s | 69 | 69 |
| The same with `--uplink-factor 1` | 50 | 54 |

The misses of the first row are below 0.6 s where they were printed, and were not investigated. In the last row, the first version ran at most 1.9 jobs for each that the uplinks carry, and reached 45.
Without that limit it reached 50, and with a lower bound of 0.53 on the share of a request 54. That bound also ended a hang: a resumed job had got a share of almost zero.

## What stands in the way

- **60 GB/s.** Each byte crosses the uplinks twice, and parity adds 8%, so their 112 GB/s allow 54. Under the peak load the jobs get what clients leave, which is 39.
- **0.1% at a sustained 13 GB/s.** A set of three servers takes 15 MB/s, so 870 sets are being written at any time. They alone give 0.085%, even if encoding took no time.
- A job waits while a disk of its parity is the source of a waiting repair. The placement of parity does not avoid those.
- A failover still discards cold stripes, whose jobs take a fifth of the time.
- Three further findings of the review remain, all for the cold class. A survey of the full fleet takes 15 minutes by arithmetic. A rebuild starts only after a scan of all degraded stripes.
  `ChooseColdDisk` falls back to all disks without yielding. The limit of 4,096 chunks without parity is [gone](bugs/0.4.0-stripes-6-regrouping-removes-parity.md).
