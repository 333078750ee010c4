# A slow disk blocked the drain of another server

**Found by** a model that tested the core (`slow_disk_blocks_drain_of_other_server.py`).

**How it showed.** With another replica of a 40 MiB chunk on a disk of 2 MB/s, `drain` never ended.

**Cause.** The verification before a trim had a fixed timeout, and started again at offset 0.

**Fix.** Each timeout divides the rate of the next verification by four, up to three times. With halving, the script took 81 s. The timeout follows the rate, and the slow task leaves the shares of the two healthy
disks to other tasks. The count [outlasts a period in which the disk is suspect](t2-core-7-slow-last-replica.md); without that, the script still failed.

**Test.** `SlowReplicaTest.SlowDiskDoesNotBlockTheDrainOfAnother` failed before the fix.

**Limits.** The drain first waits for several timeouts, and does not name the slow disk.
