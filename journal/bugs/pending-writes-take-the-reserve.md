# Queued writes took a disk's reserve, and compaction could not free a full cluster

**Found by** a model that ran the reproduction of a full cluster that must accept writes after a purge. It failed in one of 62 runs, on a machine without idle CPU.

**Cause.** Each second, a chunkserver replaced its count of free space with a sample of the file system, which lacks the frames that are still queued.
It then admitted as many bytes again. In the failed run, clients had stored three files of 256 KiB more than the reserve of 2 MiB allows. Compaction may use only
the upper half of the reserve: with a ballast file, it freed space from 1,600 KiB of free space on, and made no progress in 25 s with 1,500 KiB or less.
The logs of the failed run were not kept, so this cause is inferred from its file count.

**Fix.** Frames that are pending during a sample count as used until the next one. Heartbeats still report the sample, so placement is unchanged.

**Rejected without being built.** Subtracting all bytes that were admitted in the last second needs no tracking, but hides the space of a purge from the next writes.

**Test.** `DiskFaultTest.PendingWritesDoNotTakeTheReserve` failed before the fix. The reproduction stored 382 to 386 files in 60 runs before it, and 377 to 385 in 20 runs with it.

**Cost and limits.** A frame that is written but not yet acknowledged counts twice, so a nearly full disk can refuse writes early by the bytes in flight, for one second.
The unwritten part of a repair's copy is still missing from a sample.
