# Pacing repairs at the chunkserver

## Problem

Repair traffic must stay under 25% of each link and disk in every one-second window, and must reach
at least 20% for the bound on repair time, also on a disk that clients saturate. All figures below
are simulated, from the scenarios of `PacingTest`.

## Options

1. **A token bucket alone** bounds when fetches start, not when their bytes arrive. When a paused
   source resumes, all pipelined fetches complete together. It fails the pause test and the disk cap test.
2. **A bucket and a few fetches in flight** bounds that burst, but the rate then collapses with
   latency: three 50 ms fetches sustain the rate only up to 150 ms. Not built.
3. **A bucket and a window (chosen).** A transfer also counts from its start until one second after
   its completion. Every transfer that overlaps a window is counted when the last of them starts, so
   the bound holds for any delay. The cost is a rate of at most cap / (1 + latency in seconds).

With option 3, a request for 4 MB/s whose source pauses for 2 s peaks at 4.07 MB in one second.

## Changes, each measured alone

| Change | Scenario | Before | After |
|---|---|---|---|
| 4 client operations instead of 16 on a slow disk during a repair | 150 MB/s source disk with 64 readers; 25 MB/s needed | 24.7 MB/s | 26.7 MB/s |
| The request's rate counts payload, not wire bytes | The same | 26.7 MB/s | 27.3 MB/s |
| | 9 MB/s, 1 MiB chunks, 30 ms syncs | 8.36 MB/s | 8.77 MB/s |
| | 9 MB/s, 24 MiB chunks | 8.49 MB/s | 8.91 MB/s |

Bypassing the client queue was expected to be enough for repair to get its share. It was not:
16 client reads ahead in the device add over 100 ms, which the window turns into lost rate.

Four requests for 9 MB/s each from one source with a 10 MB/s cap peak at 9.18 MB of payload and RPC
headers in one second. With pacing disabled, 25 MB arrive within one second.

## Not measured

Fetches of 50 ms are small at low rates, so the source reads up to 16 of them at once. The simulated
disk has no seeks, and the gain on a spinning disk is unknown.
