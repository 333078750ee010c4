# Choosing replicas and copysets by expected wait

## Problem

With Zipf-skewed teams, a few open chunks receive most appends and keep their three disks for 256 MiB. Readers ranked replicas by
the queue length in an earlier reply, up to 10 s old, and did not probe at all if the best replica was in their rack. The leader
compared two copysets by one sample of the queue lengths, mixed with their fullness. So some disks queued while others idled.

## Options

| Option | Verdict |
|---|---|
| Put the disk's expected wait in read replies | Not built: a client that reads a disk once a second always has an old value |
| Put it in the reply of `ProbeLink`, which slow reads already send (chosen) | One round trip, and only when reads take 20 ms or more |
| Compare more than two copysets by the existing cost | Not built: an empty disk would get that many times its share |
| Repeat the choice of two, up to four times, only while the winner has a disk with a mean wait above 10 ms (chosen) | An idle cluster places as before |
| Prefer copysets with a disk in the writer's rack | One busy client rack would fill first. [Built later](oversubscribed-uplinks.md), with a limit of 1% on that excess |

A remote read is charged twice the difference between the client's mean remote and local latencies. That is about zero while disks
limit, and grows when uplinks do.

## Measurements

The disk scheduler arrived within minutes of this change, and **I did not measure this change by itself**. Together, on a busy
machine with 15 emulated disks and 256 MiB files, the disks were 50 to 64% busy at 500 MB/s and 74 to 89% at 700 MB/s, with a p99
of 0.47 and 0.92 s (one run of 15 s each). In the placement test, a disk with a 200 ms wait gets 62 of 1,000 chunks instead of
about 500. My first limit for that test, 2 of 1,000, overlooked that half of that small cluster's copysets contain the disk.
