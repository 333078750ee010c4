# Hardware that nobody tuned for

## Problem

Flow control was tuned on one emulated disk and link. These runs look for a collapse, or a regression against 0.1.0, elsewhere.

## Early findings and wrong guesses

Single runs of development builds with `-O1`:

- At 9f765f7, 64 KiB appends beside streams had a p99 of 2 to 7 s and some failed, also where only links were full. One append
  waited 6.6 s at a silent rack loss beside idle disks, where 0.1.0 needed 0.6 to 1.9 s. On flash, one reader had 456 MB/s against
  802, and one writer 159 against 237.
- Clients 30 ms away seemed to collapse at 70 MB/s. The benchmark's delay line was saturated, and the round trip was 400 ms. It now
  uses eight processes.
- One stream seemed to read a real disk at half the rate of 0.1.0. The gap disappeared with the release flags.
- With a seek time of zero, the disk model looped forever between two adjacent requests.
