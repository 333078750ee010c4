# Hung disks kept the write credits of their server

**Found by** a model that tested the core (`hung_disks_hold_all_write_credits.py`).

**How it showed.** With `chunkserver.memory_limit` at 128 MiB, most disks of one server hung during uploads. Long afterwards, every large
upload to its healthy disks still waited for a credit until it timed out.

**Cause.** A frame holds its credit until it is written or its writer stops. Only a seal stopped a writer, and a stalled disk refuses seals.
Each hung disk could keep half of what the others had left.

**Fix.** A request that gives up on its disk stops the replica's writer, since the client abandons the chunk after that error. A stopped
writer releases the credits of its queue and of its running write.

**Cost.** The buffers of a running write stay allocated until the kernel returns, and no longer count against the memory limit. By
reading, the disk's scheduler bounds them to about two bursts for each hung disk.

**Tests.** `WriteFlowTest.HungDisksLeaveTheCreditsToAHealthyOne` failed before the fix. The script and its control pass.
