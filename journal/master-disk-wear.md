# Wear of the masters' disks

**Problem.** At 6,000 commits/s each master wrote 2.7 to 5 TB a day. A record is padded to 4 KiB and written over 4 KiB of zeros, and a
snapshot followed when the padded log reached an eighth of the state. Each record thus cost 40 KiB, and a fast disk wrote one for
almost every commit.

| Option | Result |
|---|---|
| Recycle segments instead of zeroing them | Not built: 0.1.0 takes old records after the tail for damage |
| Records of 512 bytes | Not built: a new format, and flash still writes a page |
| A snapshot at a quarter of the state | Not built: it doubles the replay and the memory of the log |
| Only payload counts eightfold; padding may reach the size of the snapshot | **Chosen.** A small record costs 12 instead of 40 KiB (calculated) |
| Each master spaces its own writes | Dropped before measuring: a follower has one append pending, so a commit would wait twice |
| The leader releases concurrent proposals once a millisecond, after a burst of 2,048 | **Chosen.** At most 8.2 MB/s of small records (calculated) |

With both, a master wrote 10 MB/s, or 0.9 TB a day, in one run at a load average of 52. The calculated bound for a faster disk is about
1.2 TB. One sequential client is not delayed, so on a disk that syncs 3,000 times a second it could still cause 3 TB a day.

**Restart.** Three masters with half of the full size (75 million chunks) shared one 8-core machine. With 522 MB of log, 12% of the
snapshot, they served 25.8 s after a power cut, in one run. Their first start, without a log, had taken 29.2 s.

At full size, five masters on one idle 32-core machine and one disk served after **51.0 s** with 1.04 GB of log, 12% of the snapshot, in one run
(654d9d1). Their first start, without a log, had taken 56.1 s, probably because that virtual machine obtains memory at its first use. An earlier attempt
(07e3ada) reached its time limit, and did not report the time to serve apart from the reconciliation.

A log of small records can be as large as the snapshot. At a tenth of the size, three masters on one 8-core machine served after 6.4, 8.5 and 5.7 s with
such a log, and after 3.9, 4.5 and 2.9 s without (f6c4b6e). Extrapolated to the full size, it adds 26 to 39 s.
