# Repair exceeded 25% of a disk

**Found by** a model that [reviewed changed tests](../reviews.md): `BothEndsEnforceTheDiskCap` had been given a short seek time after it failed.

**How it showed.** In simulation, as the peak share of the disk's bandwidth in one second:

| Case | Before | Now |
|---|---|---|
| A copy to or from a disk of 8 MB/s | 26.6% | Under 25% |
| Repairs in place on that disk | 54% | Under 25% |
| A copy of appends of 100 bytes, from a disk of 4 MB/s | 205% | Under 25% |

**Cause.** The scheduler bounded only the mean, and a second holds whole transfers. The [read-back](storage-1-repair-in-place-unverified.md) of a repair in
place and of compaction ran as a scrub. A read was charged its payload, although each tiny append occupies a sector.

**Fix.** The scheduler also counts the bytes of the last second, and grants only the prefix of a transfer that fits. Waiting for the whole transfer
would leave 19.6% of that disk, which is too little for the bound. Each device read of a repair is scheduled with its real length, and so are both read-backs.

That made the reads of tiny appends slow enough to expire in the queue. So a read-ahead window is now bounded in sectors, and a fetch that expires
is repeated if its source has answered others meanwhile.

**The timed test of 1,000 corruptions** then failed again, with 24.8 s for a bound of 23.4 s, beside 17.6 s before the change (0% idle CPU). The leader
reserved the same rate on both disks, but the destination of a repair in place moves each byte three times, so the source's share stayed mostly unused. It
now reserves three times the rate there. The test took 18.1 s and, with a reader, 17.9 s, beside 17.7 s before the change (45% idle).

**Tests.** `PacingTest.BothEndsEnforceTheDiskCap` has its original form again. It, `DividedTransfersUseMostOfTheDiskCap`,
`ReadBackOfARepairInPlaceIsInsideTheDiskCap` and `PaddingOfTinyAppendsIsInsideTheDiskCap` failed before the fix. The share of compaction's read-back has no test.

**Cost.** A repair in place that the disk limits runs at a third of the rate of another copy. A chunk of tiny appends is copied at the rate of its sectors, which [the leader must allow for](r2-storage-4-tiny-appends-delay-repair.md).

**The indexes** were still read and written outside the share, so with chunks of 64 KiB and an empty cache a source reached 32.8%. Their bytes are now charged
afterwards, which delays the next transfers, and a small replica is opened with a read of 4 KiB instead of 32. A slot for each index was rejected by reasoning: a client's read
of that chunk would wait for it under the chunk's lock. In `IndexPacingTest` both ends peak at 24.1%; without the charge, three of its four cases fail, with up to 37.8%.

**Remains.** Opening, syncing and renaming a file, and the seek to its index, are not charged as time.
The time of a disk, as opposed to its bytes, can still exceed 25% of one second by one transfer, as the design allows.
